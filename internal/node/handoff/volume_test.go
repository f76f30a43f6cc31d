package handoff_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestDrainFailsWhileRecordsAreUnmounted(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(network.SavedCopies+1, 3, 100)
		nodes[0].Stop()
		directory, volume := filepath.Join(nodes[0].Config.DataDirectory, "records"), filepath.Join(t.TempDir(), "volume")
		testmesh.RequireNoError(t, os.Rename(directory, volume))
		testmesh.RequireNoError(t, os.Mkdir(directory, 0o700))
		if err := drainNodes(t, nodes[:1], 0); err == nil || !strings.Contains(err.Error(), "mount their volume") {
			t.Fatalf("error is %v, expected a request to mount the volume", err)
		}
		testmesh.RequireNoError(t, os.Remove(directory))
		testmesh.RequireNoError(t, os.Rename(volume, directory))
		for range 2 { // The second drain finds no record either.
			testmesh.RequireNoError(t, drainNodes(t, nodes[:1], 0))
		}
	})
}

func TestDrainThatIsKilledAfterItsHandOffCanBeRepeated(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(network.SavedCopies+1, 3, 100)
		nodes[0].Stop()
		directory, result := nodes[0].Config.DataDirectory, make(chan error, 1)
		go func() { result <- drainNodes(t, nodes[:1], 0) }()
		testmesh.WaitUntil(t, 5*time.Minute, "the records are handed off", func() bool {
			files, err := os.ReadDir(filepath.Join(directory, "records"))
			return err == nil && len(files) == 0
		})
		time.Sleep(3 * time.Second)
		// A kill would leave the marker as it is now.
		markerPath := filepath.Join(directory, "has-records.metadata")
		marker, err := os.ReadFile(markerPath)
		testmesh.RequireNoError(t, err)
		testmesh.RequireNoError(t, <-result)
		testmesh.RequireNoError(t, os.WriteFile(markerPath, marker, 0o600))
		testmesh.RequireNoError(t, drainNodes(t, nodes[:1], 0))
	})
}
