package slots_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestOwnersStartBlockIntoSlotThatCannotFindThem(t *testing.T) {
	// The block reaches the owners before or after the members learn of its checkpoint.
	for _, ownerDelay := range []time.Duration{0, 2 * gossipTime} {
		testmesh.RunSubtest(t, ownerDelay.String(), func(t *testing.T, mesh *testmesh.Mesh) {
			block, hash := newRecord(t, 100_000)
			m := startSlot(t, mesh, 8, block.ID().Position(), spreadBehavior(honest, 0))
			for _, isolated := range m.members {
				for _, owner := range m.owners {
					isolated.table.RecordFailure(owner.Contact, time.Now())
				}
			}
			m.announceState(hash)
			time.Sleep(ownerDelay)
			m.storeAtOwners(block)
			m.measureFillTimes(block, 3*time.Second)
		})
	}
}

func TestSlotNodeAnswersWalletOnceNewBlockArrives(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		// A smaller block can complete in the same instant as its first segment, and is then rightly reported as held.
		block, hash := newRecord(t, 300_000)
		m := startSlot(t, mesh, 1, block.ID().Position(), spreadBehavior(honest, 0))
		m.announceState(hash)
		time.Sleep(gossipTime)
		getAvailability := func() wire.Availability {
			var reply wire.GetReply
			request := &wire.Get{Kind: content.KindBody, Hash: &hash}
			wallet := mesh.StartPeer(testmesh.Script{}).Endpoint.WithCause(transport.CauseFirstWave)
			timeouts := []time.Duration{time.Second}
			err := wallet.ExchangeWithTimeouts(t.Context(), m.members[0].Contact, request, &reply, 3000, timeouts)
			testmesh.RequireNoError(t, err)
			return reply.Availability
		}
		testmesh.RequireEqual(t, "availability without a holder", getAvailability(), wire.AvailabilityUnknown)
		time.AfterFunc(testmesh.RoundTrip, func() { m.storeAtOwners(block) })
		testmesh.RequireEqual(t, "availability once the owners have it", getAvailability(), wire.AvailabilityPartial)
	})
}

// countOwnerInvitations overloads one owner with reads of the block hash, and returns all invitations that it has sent.
func (m *slotMesh) countOwnerInvitations(hash ledger.Hash) uint64 {
	owner := m.owners[0]
	for range 40 {
		request := &wire.Get{Kind: content.KindBlock, Hash: &hash, WaitMilliseconds: 1}
		_, err := m.StartPeer(testmesh.Script{}).Endpoint.StartMessage(owner.Contact, request, 3000, func([]byte) {})
		testmesh.RequireNoError(m.t, err)
	}
	time.Sleep(testmesh.RoundTrip)
	labels := transport.RequestLabels{Direction: "sent", Type: "Get", Cause: transport.CauseFill}
	return owner.Counters.GetRequestCounts()[labels]
}

func TestOwnerInvitesNoCacheWhileSlotFills(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		block, hash := newRecord(t, *blockSize)
		m := startSlot(t, mesh, 2, block.ID().Position(), spreadBehavior(honest, 0))
		m.announceState(hash)
		m.storeAtOwners(block)
		testmesh.RequireEqual(t, "invitations for a new block", m.countOwnerInvitations(hash), 0)
		time.Sleep(5 * time.Second)
		testmesh.RequireEqual(t, "presence of invitations 5 s later", m.countOwnerInvitations(hash) > 0, true)
	})
}

func TestOwnerInvitesNoCacheWhileSlotFillsWithLateBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		block, hash := newRecord(t, *blockSize)
		m := startSlot(t, mesh, 2, block.ID().Position(), spreadBehavior(honest, 0))
		m.announceState(hash)
		time.Sleep(3500 * time.Millisecond)
		m.storeAtOwners(block)
		testmesh.RequireEqual(t, "invitations 3.5 s after the checkpoint", m.countOwnerInvitations(hash), 0)
	})
}

func TestIdleSlotNodeAdmitsMoreCoincidingReadsThanOwner(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		block, hash := newRecord(t, 500_000)
		m := startSlot(t, mesh, 1, block.ID().Position(), spreadBehavior(honest, 0))
		m.announceState(hash)
		m.storeAtOwners(block)
		time.Sleep(time.Minute)
		countOffers := func(holder *member) (offerCount int) {
			replies := make(chan []byte, 5)
			for range cap(replies) {
				wallet, request := mesh.StartPeer(testmesh.Script{}).Endpoint, &wire.Get{Kind: content.KindBody, Hash: &hash}
				_, err := wallet.StartMessage(holder.Contact, request, 3000, func(data []byte) { replies <- data })
				testmesh.RequireNoError(t, err)
			}
			for range cap(replies) {
				var reply wire.GetReply
				testmesh.RequireNoError(t, wire.Decode(<-replies, &reply))
				if reply.Availability == wire.AvailabilityHeld {
					offerCount++
				}
			}
			return offerCount
		}
		testmesh.RequireEqual(t, "offers of an owner", countOffers(m.owners[0]), 2)
		testmesh.RequireEqual(t, "offers of a slot node", countOffers(m.members[0]), 3)
	})
}
