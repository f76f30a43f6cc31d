package fetch_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// A fetch of an old number continues by hash, which a node that was offline proves as unconfirmed.
func TestOutdatedHolderOfAnOldNumberIsNotBanned(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 100)
		f.history = testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, 1, 100)
		outdated, current := f.newHolder(), f.newHolder()
		outdated.state = mesh.Signers.BuildState(t, nil, nil, f.history.Hashes[0])
		proof, err := f.history.State.ProveBlock(0, current.held.TileProof)
		testmesh.RequireNoError(t, err)
		current.delay = 50 * time.Millisecond
		current.modifyReply = func(reply *wire.GetReply) { reply.Envelope.Proof = commitment.AppendHashes(nil, proof) }
		holders, resolver := append(f.startPeers(1, outdated), f.startPeers(1, current)...), current
		resolver.modifyReply = func(reply *wire.GetReply) {
			current.modifyReply(reply)
			reply.Availability, reply.Payload, reply.Contacts = wire.AvailabilityAbsent, nil, holders
		}
		f.addSeeds(1, resolver)
		testmesh.RequireEqual(t, "finalized", f.requireBlock(wire.PurposeInteractive, time.Second).Finalized, true)
		testmesh.RequireEqual(t, "ban of the outdated holder", f.IsBanned(holders[0]), false)
		f.requireBans(0)
	})
}

// A concurrent fetch sees the reorganization while the payload is in transit.
func TestBlockThatIsReplacedDuringItsTransferIsFetchedAgain(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newVerdictFixture(t, mesh)
		f.requireVerdict(f.openReorganizingRoute(
			peerGroup{Count: 3, Final: 5, Pending: 5, Unconfirmed: 5, ForkNumber: 9},
			peerGroup{Count: 3, Final: 5, Pending: 6, Unconfirmed: 5}), verdictCase{Request: "number 9", Outcome: "ok", Number: 9})
	})
}

// The reorganization arrives while the fetch reads the clock to judge its checkpoint's freshness.
func TestNewerCheckpointDoesNotValidateTheBlockThatItReplaces(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newVerdictFixture(t, mesh)
		route := f.openReorganizingRoute(
			peerGroup{Count: 3, Final: 5, Pending: 5, Unconfirmed: 5, ForkNumber: 9},
			peerGroup{Count: 3, Final: 5, Pending: 6, Unconfirmed: 5})
		reorganize := f.onStep
		var verifiedEvent atomic.Pointer[fetch.TraceEvent]
		var isVerified atomic.Bool
		f.onStep = func(event fetch.TraceEvent) {
			if event.Step == fetch.StepVerified && !isVerified.Swap(true) {
				verifiedEvent.Store(&event)
			}
		}
		f.fetcher.Now = func() time.Time {
			if event := verifiedEvent.Swap(nil); event != nil {
				reorganize(*event)
			}
			return time.Now()
		}
		f.requireVerdict(route, verdictCase{Request: "number 9", Outcome: "ok", Number: 9})
	})
}

// The reorganization keeps block 9, and only 2 of its 5 descendants.
func TestBlockThatLosesConfirmationsDuringItsTransferIsNotReturnedByNumber(t *testing.T) {
	for _, expected := range []verdictCase{
		{Request: "number 9", Outcome: "not_yet_available"},
		{Request: "number 9", Confirmations: new(uint64(3)), Outcome: "not_yet_available"},
		{Request: "number 10", Confirmations: new(uint64(3)), Outcome: "not_yet_available"},
		{Request: "number 9", Confirmations: new(uint64(2)), Outcome: "ok", Number: 9, Labels: &pieceLabels{true, 2}},
		{Request: "hash 9", Outcome: "ok", Number: 9, Labels: &pieceLabels{true, 2}},
		{Request: "latest", Outcome: "ok", Number: 6, Labels: &pieceLabels{false, 5}},
		{Request: "latest", Confirmations: new(uint64(3)), Outcome: "ok", Number: 8, Labels: &pieceLabels{true, 3}},
	} {
		testmesh.RunSubtest(t, expected.Request, func(t *testing.T, mesh *testmesh.Mesh) {
			f := newVerdictFixture(t, mesh)
			f.requireVerdict(f.openReorganizingRoute(
				peerGroup{Count: 3, Final: 5, Pending: 5, Unconfirmed: 5, HeldUnconfirmed: 5},
				peerGroup{Count: 3, Final: 5, Pending: 2, Unconfirmed: 5, HeldUnconfirmed: 5}), expected)
		})
	}
}

// openReorganizingRoute asks the peers of earlier. Before it returns its first block, the fetcher sees the checkpoint of later.
func (f *fixture) openReorganizingRoute(earlier, later peerGroup) fetch.Routes {
	route := f.openDatagramRoute([]peerGroup{earlier})
	reorganize := sync.OnceFunc(func() {
		f.seeds = nil
		_, err := f.fetcher.FetchCheckpoint(f.t.Context(), f.openDatagramRoute([]peerGroup{later}), 0)
		testmesh.RequireNoError(f.t, err)
	})
	f.onStep = func(event fetch.TraceEvent) {
		if event.Step == fetch.StepVerified {
			reorganize()
		}
	}
	return route
}
