package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestNodeKeepsRecordsAfterCorruptPackHeader(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(2, 10, 100)
		nodes[0].Stop()
		nodes[1].Stop()
		path := filepath.Join(nodes[0].Config.DataDirectory, "records", "pack-1")
		data, err := os.ReadFile(path)
		testmesh.RequireNoError(t, err)
		data[0] ^= 1
		testmesh.RequireNoError(t, os.WriteFile(path, data, 0o600))
		nodes[0].Start()
		time.Sleep(time.Second)
		testmesh.RequireEqual(t, "copy counts", testmesh.CountCopies(nodes[:1], history.Records...), append([]int{0}, slices.Repeat([]int{1}, 9)...))
	})
}

func TestNodeKeepsRecordsAfterCorruptPackHeaderAndState(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(2, 10, 100)
		nodes[0].Stop()
		nodes[1].Stop()
		testmesh.RequireNoError(t, os.RemoveAll(filepath.Join(nodes[1].Config.DataDirectory, "records")))
		for _, name := range []string{"records/pack-1", "state.metadata"} {
			path := filepath.Join(nodes[0].Config.DataDirectory, name)
			data, err := os.ReadFile(path)
			testmesh.RequireNoError(t, err)
			data[0] ^= 1
			testmesh.RequireNoError(t, os.WriteFile(path, data, 0o600))
		}
		nodes[0].Start()
		time.Sleep(time.Minute)
		nodes[1].Start()
		time.Sleep(3 * time.Minute)
		testmesh.RequireEqual(t, "copy counts", testmesh.CountCopies(nodes, history.Records...), append([]int{0}, slices.Repeat([]int{2}, 9)...))
	})
}
