package fetch_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestSenderOfUnknownCheckpointFormatIsAvoidedForTwoMinutes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 100_000)
		unverifiable := f.newHolder()
		unverifiable.modifyReply = func(reply *wire.GetReply) { reply.Envelope.Checkpoint[0] = math.MaxUint8 }
		f.addSeeds(1, unverifiable)
		f.addSeeds(1, f.newHolder())
		isOffered := func() bool { return slices.Contains(f.ContactCache.FindClosest(f.seeds[0].Position, 2), f.seeds[0]) }
		f.ReportAnswer(f.seeds[0])
		testmesh.RequireEqual(t, "offered before the fetch", isOffered(), true)
		f.requireBlock(wire.PurposeBulk, time.Second)
		testmesh.RequireEqual(t, "ban", f.IsBanned(f.seeds[0]), false)
		for start := time.Now(); time.Since(start) < 119*time.Second; time.Sleep(time.Second) {
			if isOffered() {
				t.Fatalf("FindClosest returns the sender after %v, expected 2m", time.Since(start))
			}
		}
	})
}
