package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/node/slots"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestNodeThatIsShortOfItsMonthlyUploadKeepsNoSlotAndCachesNothing(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const limit = 100_000_000 // The clock starts on 1 January, when 12% of it is available.
		const blockCount = 2 * wire.SlotCount
		mesh.Config.TargetCopies = network.SavedCopies
		nodes := mesh.StartNodes(slots.MinNodeCount, func(config *node.Config) { config.MonthlyUpload = limit })
		history := testmesh.NewLedger(t, mesh.Signers, blockCount, blockCount, 100_000)
		held, later := history.Records[0], history.Records[wire.SlotCount]
		owners := slices.Concat(listOwners(nodes, held), listOwners(nodes, later))
		keeper := nodes[slices.IndexFunc(nodes, func(candidate *testmesh.Node) bool {
			return wire.GetNodeSlot(candidate.Position) == 0 && !slices.Contains(owners, candidate)
		})]
		isHeld := func(number uint64) bool {
			return countHolders(t, mesh, []*testmesh.Node{keeper}, content.KindBody, content.ByNumber(number)) == 1
		}
		time.Sleep(5 * time.Second)
		publishRecords(nodes, mesh.Signers.BuildState(t, history.Hashes[:1], nil), held)
		testmesh.WaitUntil(t, time.Minute, "the slot has block 0", func() bool { return isHeld(0) })

		// The reads ask for more than the available bytes.
		for range 300 {
			request := &wire.Get{Kind: content.KindBlock, Credit: 50_000}
			call, err := mesh.Requester.Endpoint.Start(keeper.Contact, request, 0, func(transport.Fragment) {})
			testmesh.RequireNoError(t, err)
			time.Sleep(50 * time.Millisecond)
			call.Close()
		}
		testmesh.RequireEqual(t, "slot start", keeper.FetchStatus().SlotStart, 0)

		_, before := mesh.GetLinkCounters(keeper.Address.Addr())
		publishRecords(nodes, history.State, later)
		time.Sleep(5 * time.Second)
		inviter := mesh.StartPeer(testmesh.Script{})
		invitation := &wire.Get{Hash: &history.Hashes[later.Number], CacheKey: &inviter.PublicKey}
		err := inviter.Endpoint.Exchange(t.Context(), keeper.Contact, invitation, new(wire.GetReply))
		testmesh.RequireNoError(t, err)
		time.Sleep(10 * time.Second)
		sent, received := mesh.GetLinkCounters(keeper.Address.Addr())
		if size := int(received.OfferedBytes - before.OfferedBytes); size >= len(later.Payload) {
			t.Errorf("the node has received %d bytes, expected fewer than the block's %d", size, len(later.Payload))
		}
		if allowed := uplink.ComputeMaxUsage(limit, time.Now()).SentBytes; sent.OfferedBytes > allowed {
			t.Errorf("%d bytes were sent, expected at most %d", sent.OfferedBytes, allowed)
		}
	})
}
