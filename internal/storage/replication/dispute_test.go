package replication_test

import (
	"errors"
	"testing"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestOfferSkipsABlockWhoseTriesHoldOtherValuesWithoutABan(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, testmesh.DefaultCap, 0)
		f.history = testmesh.NewLaterLedger(t, mesh.Signers, 100)
		f.checkOffer(confirmed, declined, confirmed)
		err := <-f.results
		testmesh.RequireError(t, err, replication.ErrRejected)
		testmesh.RequireEqual(t, "proof of forgery in "+err.Error(), errors.Is(err, content.ErrForged), false)
	})
}
