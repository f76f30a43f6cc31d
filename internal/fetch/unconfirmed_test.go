package fetch_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/wire"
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

func TestNumberWhoseBlockIsReplacedDuringTheFetchIsNotYetAvailable(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newVerdictFixture(t, mesh)
		f.addPeerGroup(peerGroup{Count: 3, Final: 5, Unconfirmed: 2, HeldUnconfirmed: 2})
		route := func(request fetch.Request) (*fetch.Result, error) {
			if request.Key.Reference == content.ByHash(f.history.Hashes[6]) {
				return nil, errors.Join(fetch.ErrUnavailable, fetch.ErrNotFound)
			}
			return f.fetcher.Fetch(t.Context(), mesh.Requester.Endpoint, request)
		}
		_, err := f.fetcher.FetchWithConfirmations(route, fetch.Request{Key: content.Key{Kind: content.KindBlock, Reference: content.ByNumber(6)}}, 0)
		testmesh.RequireError(t, err, fetch.ErrNotYetAvailable)
		latest, err := f.fetcher.FetchWithConfirmations(route, fetch.Request{Key: content.Key{Kind: content.KindBlock, Reference: content.Latest()}}, 0)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "latest number", latest.Number, 5)
	})
}

// A concurrent fetch sees the reorganization while the payload is in transit.
func TestBlockThatIsReplacedDuringItsTransferIsFetchedAgain(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newVerdictFixture(t, mesh)
		route := f.openDatagramRoute([]peerGroup{{Count: 3, Final: 5, Pending: 5, Unconfirmed: 5, ForkNumber: 9}})
		reorganize := sync.OnceFunc(func() {
			f.seeds = nil
			_, err := f.fetcher.FetchCheckpoint(f.openDatagramRoute([]peerGroup{{Count: 3, Final: 5, Pending: 6, Unconfirmed: 5}}), 0)
			testmesh.RequireNoError(t, err)
		})
		f.requireVerdict(func(request fetch.Request) (*fetch.Result, error) {
			defer reorganize()
			return route(request)
		}, verdictCase{Request: "number 9", Outcome: "ok", Number: 9})
	})
}
