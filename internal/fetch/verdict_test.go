package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestNotYetAvailableRequiresFreshCheckpointFromSeveralPeers(t *testing.T) {
	for name, test := range map[string]struct {
		witnessCount int
		age          time.Duration
		expected     error
	}{
		"fresh":             {3, 30 * time.Second, fetch.ErrNotYetAvailable},
		"stale":             {8, 47 * time.Second, fetch.ErrUnavailable},
		"too few witnesses": {2, 0, fetch.ErrUnavailable},
	} {
		for _, reference := range []content.Reference{content.ByNumber(2), content.ByHash(ledger.Hash{1})} {
			testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
				f := newFixture(t, mesh, 100)
				f.addSeeds(test.witnessCount, behavior{state: mesh.Signers.BuildState(t, f.history.Hashes, nil, ledger.Hash{1})})
				time.Sleep(test.age)
				f.requireFailure(reference, test.expected)
			})
		}
	}
}

func TestStaleCheckpointsDoNotHideCommittedBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		stale := mesh.Signers.BuildState(t, nil, nil)
		time.Sleep(time.Minute)
		f := newFixture(t, mesh, 100)
		f.addSeeds(12, behavior{state: stale})
		f.addSeeds(1, f.newHolder())
		f.requireBlock(wire.PurposeInteractive, time.Second)
		f.requireBans(0)
	})
}

// checkReplacedBlockIsIgnored lets replayerCount peers answer first, with the
// hour-old proof of a pending block that a reorganization has replaced.
func checkReplacedBlockIsIgnored(t *testing.T, replayerCount int) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f, replaced := newFixture(t, mesh, 100), testmesh.NewBlock(t, 0, 101)
		expired := mesh.Signers.BuildState(t, nil, []ledger.Hash{ledger.HashHeader(replaced.Header)})
		f.addSeeds(replayerCount, behavior{state: expired, held: record.FromBlock(0, replaced, nil)})
		time.Sleep(time.Hour)
		f.addSeeds(8, behavior{state: mesh.Signers.BuildState(t, nil, f.history.Hashes), held: f.history.Records[0], delay: 5 * time.Millisecond})
		testmesh.RequireEqual(t, "finality", f.requireBlock(wire.PurposeInteractive, time.Second).Finalized, false)
	})
}

func TestExpiredPendingProofIsIgnored(t *testing.T) {
	checkReplacedBlockIsIgnored(t, 2)
}

func TestPendingBlockIsServedOnlyByHashWhileSignersAreDown(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 100)
		f.addSeeds(8, behavior{state: mesh.Signers.BuildState(t, nil, f.history.Hashes), held: f.history.Records[0]})
		time.Sleep(time.Hour)
		start := time.Now()
		result, err := f.fetchBlock(content.ByHash(f.history.Hashes[0]), wire.PurposeInteractive)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "block, finality and lateness", []any{result.Block, result.Finalized, time.Since(start) > time.Second}, []any{f.history.Blocks[0], false, false})
		f.requireFailure(content.ByNumber(0), fetch.ErrUnavailable)
	})
}

func TestDenialsOfOwnersAreNoAbsence(t *testing.T) {
	for _, deadCount := range []int{0, 4, 8, 16} {
		testmesh.RunSubtest(t, fmt.Sprint(deadCount), func(t *testing.T, mesh *testmesh.Mesh) {
			f := newFixture(t, mesh, 100)
			absent := behavior{state: f.history.State, modifyReply: func(reply *wire.GetReply) { reply.Availability = wire.AvailabilityAbsent }}
			owners := append(f.startPeers(deadCount, behavior{}), f.startPeers(16-deadCount, absent)...)
			for range 3 {
				f.addReferrer(0, owners)
			}
			_, err := f.fetchBlock(content.ByHash(ledger.Hash{1}), wire.PurposeInteractive)
			testmesh.RequireEqual(t, "outcome", classifyOutcome(err), "timeout")
		})
	}
}

func TestForgedAbsenceProofBansItsSender(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 100)
		f.addSeeds(3, behavior{state: f.history.State, modifyReply: func(reply *wire.GetReply) {
			reply.Envelope.AbsenceProof = f.history.State.ProveAbsence(commitment.NewIndex(), ledger.Hash{1})
		}})
		holder := f.newHolder()
		holder.delay = 50 * time.Millisecond
		f.addSeeds(1, holder)
		_, err := f.fetchBlock(content.ByHash(f.history.Hashes[0]), wire.PurposeInteractive)
		testmesh.RequireNoError(t, err)
		f.requireBans(3)
	})
}

// After a pause of the ledger, even the newest pending block can have any age.
func TestUnplacedPendingBlockIsUnavailable(t *testing.T) {
	for _, number := range []uint64{7, 8, 9} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			f, hashes := newFixture(t, mesh, 100), commitmenttest.GenerateHashes(1, 15)
			state := mesh.Signers.BuildState(t, hashes[:5], hashes[5:10], hashes[10:]...)
			f.addSeeds(16, behavior{state: state, held: &record.Record{Number: number}, modifyReply: func(reply *wire.GetReply) {
				reply.Availability, reply.Envelope.Hash = wire.AvailabilityAbsent, hashes[number][:]
			}})
			f.requireFailure(content.ByHash(hashes[number]), fetch.ErrUnavailable)
			f.requireBans(0)
		})
	}
}

func TestFirstWitnessesCannotReviveReplacedBlock(t *testing.T) {
	checkReplacedBlockIsIgnored(t, 3)
}

func TestFirstWitnessesCannotRollBackCheckpoint(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		stale := mesh.Signers.BuildState(t, nil, nil)
		time.Sleep(time.Hour)
		f := newFixture(t, mesh, 100)
		f.addSeeds(3, behavior{state: stale})
		f.addSeeds(8, behavior{state: f.history.State, delay: 5 * time.Millisecond})
		checkpoint, err := f.fetcher.FetchCheckpoint(t.Context(), fetch.NewEndpointRoutes(mesh.Requester.Endpoint), 0)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "version", checkpoint.Version(), f.history.State.Version())
	})
}
