package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shirou/gopsutil/v4/process"
)

const dataDirectoryFlag = "--data-dir"

// member is a running or paused process of a group.
type member struct {
	// directory is the group's directory in argv.
	directory string
	name      string
	pid       int
	argv      []string
}

// findMembers scans the operating system's process table for the processes of
// the group in directory, whoever started them.
func findMembers(directory string) ([]member, error) {
	pids, err := process.Pids()
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	var members []member
	for _, path := range listGroupPaths(directory) {
		for _, pid := range pids {
			if found, ok := inspectProcess(path, int(pid)); ok {
				members = append(members, found)
			}
		}
	}
	return members, nil
}

// listGroupPaths returns directory, and the path at which its group last started if it has been
// moved since. A group that is still at that path is the original of a copy, and keeps its processes.
func listGroupPaths(directory string) []string {
	manifest, err := LoadManifest(directory)
	if err != nil || len(manifest.Processes) == 0 {
		return []string{directory}
	}
	previous := filepath.Dir(filepath.Dir(manifest.Processes[0].DataDirectory))
	if _, err := os.Stat(filepath.Join(previous, settingsFileName)); previous == directory || !errors.Is(err, fs.ErrNotExist) {
		return []string{directory}
	}
	return []string{directory, previous}
}

// checkNotMoved returns an error if processes of the group in directory use its previous path.
func checkNotMoved(directory string) error {
	members, err := findMembers(directory)
	if index := slices.IndexFunc(members, func(found member) bool { return found.directory != directory }); index >= 0 {
		return fmt.Errorf("%s was moved from %s while its processes ran; stop them with the down command", directory, members[index].directory)
	}
	return err
}

func inspectProcess(directory string, pid int) (member, bool) {
	// An error means that the process has exited or belongs to another user.
	argv, _ := (&process.Process{Pid: int32(pid)}).CmdlineSlice()
	name, ok := matchArgv(directory, argv)
	return member{directory: directory, name: name, pid: pid, argv: argv}, ok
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

// resolveDirectory returns the one spelling of directory that argv uses. A deleted directory may still have processes.
func resolveDirectory(directory string) (string, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(absolute)
	if errors.Is(err, fs.ErrNotExist) {
		return absolute, nil
	}
	if err != nil {
		return "", fmt.Errorf("no devnet or fleet in %s: %w", directory, err)
	}
	return resolved, nil
}
