package devnet

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shirou/gopsutil/v4/process"
)

const dataDirectoryFlag = "--data-dir"

// member is a running or paused process of a group.
type member struct {
	name string
	pid  int
	argv []string
}

// findMembers scans the operating system's process table for the processes of
// the group in directory, whoever started them.
func findMembers(directory string) ([]member, error) {
	pids, err := process.Pids()
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	var members []member
	for _, pid := range pids {
		if found, ok := inspectProcess(directory, int(pid)); ok {
			members = append(members, found)
		}
	}
	return members, nil
}

func inspectProcess(directory string, pid int) (member, bool) {
	// An error means that the process has exited or belongs to another user.
	argv, _ := (&process.Process{Pid: int32(pid)}).CmdlineSlice()
	name, ok := matchArgv(directory, argv)
	return member{name: name, pid: pid, argv: argv}, ok
}

// matchArgv returns the name of the process if argv runs a role's command on a
// data directory that the group in directory keeps for that role.
func matchArgv(directory string, argv []string) (name string, ok bool) {
	index := slices.Index(argv, dataDirectoryFlag)
	if index < 2 || index == len(argv)-1 {
		return "", false
	}
	dataDirectory := filepath.Clean(argv[index+1])
	name = filepath.Base(dataDirectory)
	return name, strings.HasPrefix(name, argv[1]+"-") && dataDirectory == getDataDirectory(directory, name)
}

func getDataDirectory(directory, name string) string {
	return filepath.Join(directory, dataDirectoryName, name)
}

// FindRunning returns the current process ID of each running or paused process
// of the group in directory, by Process.Name.
func FindRunning(directory string) (map[string]int, error) {
	directory, err := resolveDirectory(directory)
	if err != nil {
		return nil, err
	}
	members, err := findMembers(directory)
	pids := make(map[string]int, len(members))
	for _, found := range members {
		pids[found.name] = found.pid
	}
	return pids, err
}

// resolveDirectory returns the one spelling of directory that argv uses.
func resolveDirectory(directory string) (string, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(absolute)
	if err != nil {
		return "", fmt.Errorf("no devnet or fleet in %s: %w", directory, err)
	}
	return resolved, nil
}
