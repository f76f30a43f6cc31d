package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestInflatedSizeIsAvoidedForTwoMinutes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 100_000)
		liar, honest := f.newSizeForger(ledger.MaxPieceSize), f.startPeers(1, f.newHolder())
		liar.modifyReply = func(reply *wire.GetReply) { reply.Contacts = honest }
		f.addSeeds(1, liar)
		f.requireBlock(wire.PurposeBulk, time.Second)
		for start := time.Now(); time.Since(start) < 119*time.Second; time.Sleep(time.Second) {
			if slices.Contains(f.ContactCache.FindClosest(f.seeds[0].Position, 2), f.seeds[0]) {
				t.Fatalf("FindClosest returns the forger after %v, expected 2m", time.Since(start))
			}
		}
	})
}
