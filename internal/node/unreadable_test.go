package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestUnopenableRecordVoidsNoOtherProof(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(2, 2, 100_000)
		challengeHolder := func() []replication.Outcome {
			result, err := replication.Challenge(t.Context(), mesh.Requester.Endpoint, nodes[0].Contact, testmesh.NewItems(history.Records...))
			testmesh.RequireNoError(t, err)
			return result.Outcomes
		}
		path, movedPath := filepath.Join(nodes[0].Config.DataDirectory, "records", history.Records[0].ID().String()), filepath.Join(t.TempDir(), "record")
		testmesh.RequireNoError(t, os.Rename(path, movedPath))
		testmesh.RequireNoError(t, os.Mkdir(path, 0o700)) // Unlike a file mode, this also stops root.
		epoch := nodes[0].FetchStatus().Epoch
		testmesh.RequireEqual(t, "outcomes", challengeHolder(), []replication.Outcome{replication.OutcomeDeclined, replication.OutcomeConfirmed})
		testmesh.RequireEqual(t, "change of the epoch", nodes[0].FetchStatus().Epoch != epoch, true)
		time.Sleep(2 * time.Minute)
		testmesh.RequireEqual(t, "copy counts", testmesh.CountCopies(nodes, history.Records...), []int{1, 2})

		testmesh.RequireNoError(t, os.Remove(path))
		testmesh.RequireNoError(t, os.Rename(movedPath, path))
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "outcomes", challengeHolder(), []replication.Outcome{replication.OutcomeConfirmed, replication.OutcomeConfirmed})
	})
}
