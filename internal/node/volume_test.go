package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestNodeRestartsOnLateVolume(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(2, 10, 100)
		nodes[0].Stop()
		nodes[1].Stop()
		testmesh.RequireNoError(t, os.RemoveAll(filepath.Join(nodes[1].Config.DataDirectory, "records")))
		mountPoint, volume := nodes[0].Config.DataDirectory, filepath.Join(t.TempDir(), "volume")
		testmesh.RequireNoError(t, os.Rename(mountPoint, volume))
		nodes[0].Start()
		time.Sleep(2500 * time.Millisecond)
		testmesh.RequireNoError(t, os.Rename(mountPoint, filepath.Join(t.TempDir(), "hidden")))
		testmesh.RequireNoError(t, os.Rename(volume, mountPoint))
		nodes[1].Start()
		time.Sleep(3 * time.Minute)
		testmesh.RequireEqual(t, "copy counts", testmesh.CountCopies(nodes, history.Records...), slices.Repeat([]int{2}, 10))
	})
}

func TestNodeRefillsRemovedRecordsDirectory(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(2, 10, 100)
		testmesh.RequireNoError(t, os.RemoveAll(filepath.Join(nodes[0].Config.DataDirectory, "records")))
		time.Sleep(3 * time.Minute)
		testmesh.RequireEqual(t, "copy counts", testmesh.CountCopies(nodes, history.Records...), slices.Repeat([]int{2}, 10))
	})
}

func TestNodeWaitsForCopyInProgress(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(2, 10, 100_000)
		nodes[1].Stop()
		directory, backup := filepath.Join(nodes[0].Config.DataDirectory, "records"), filepath.Join(t.TempDir(), "backup")
		testmesh.RequireNoError(t, os.Rename(directory, backup))
		testmesh.RequireNoError(t, os.Mkdir(directory, 0o700))
		files, err := os.ReadDir(backup)
		testmesh.RequireNoError(t, err)
		for _, file := range files {
			testmesh.RequireNoError(t, os.Link(filepath.Join(backup, file.Name()), filepath.Join(directory, file.Name())))
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "copy counts", testmesh.CountCopies(nodes[:1], history.Records...), slices.Repeat([]int{1}, 10))
	})
}
