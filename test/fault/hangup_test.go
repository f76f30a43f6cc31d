//go:build linux

package fault

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// Only root can give the directory to another user. For others, the test checks the orderly exit.
func TestHangupDuringDrainLeavesFilesToTheirOwner(t *testing.T) {
	t.Parallel()
	m := createMesh(t, network.SavedCopies)
	m.startAndPublish(m.nodes)
	drained, ownerID := m.nodes[0], os.Geteuid()
	drained.stop()
	visitFiles := func(visit func(path string) error) {
		requireNoError(t, filepath.WalkDir(drained.directory, func(path string, _ fs.DirEntry, err error) error {
			requireNoError(t, err)
			return visit(path)
		}))
	}
	if ownerID == 0 {
		ownerID = 61234
		visitFiles(func(path string) error { return os.Lchown(path, ownerID, ownerID) })
	}
	// This stands for a file that the drain has replaced. The drain cannot finish, because 7 other nodes are too few.
	requireNoError(t, os.WriteFile(filepath.Join(drained.directory, "replaced"), nil, 0o600))
	process := drained.startCommand("drain", 0)
	drained.process = process
	drained.readStatus()
	drained.process = nil
	process.Signal(syscall.SIGHUP)
	if result := process.Wait(t); result.ExitCode != 1 {
		t.Errorf("the exit code is %d, expected 1:\n%s", result.ExitCode, result.Stderr)
	}
	visitFiles(func(path string) error {
		var info syscall.Stat_t
		if err := syscall.Lstat(path, &info); err != nil || int(info.Uid) != ownerID {
			t.Errorf("%s has owner %d and error %v, expected owner %d", path, info.Uid, err, ownerID)
		}
		return nil
	})
}

func TestDrainOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	m := createMesh(t, network.SavedCopies+1)
	m.startAndPublish(m.nodes)
	drained := m.nodes[0]
	drained.stop()
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	requireNoError(t, reader.Close())
	defer writer.Close()
	command := exec.CommandContext(t.Context(), harness.BuildExecutable(t, "nuvola"),
		"drain", "--network", m.getNetworkFile(), "--data-dir", drained.directory, "--listen", drained.Address.String())
	command.Stderr, command.Env = writer, append(os.Environ(), "HOME="+t.TempDir())
	requireNoError(t, command.Run())
}
