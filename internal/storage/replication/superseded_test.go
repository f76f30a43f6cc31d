package replication_test

import (
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestPublishedBlockThatNewerStateLacksIsRetried(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, testmesh.DefaultCap, 1)
		older := mesh.Signers.BuildState(t, nil, f.history.Hashes[:1])
		f.history.State = mesh.Signers.BuildState(t, nil, nil)
		f.offerItems(true, nil)
		f.history.State = older
		f.checkOffer(retry)
	})
}
