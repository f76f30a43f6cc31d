package node_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// offerForwardable places items on owner as a bridge does on a forwarder.
func offerForwardable(
	t *testing.T, mesh *testmesh.Mesh, owner *testmesh.Node, history *testmesh.Ledger, items []replication.Item,
) replication.Result {
	var qualified []replication.Item
	for _, item := range items {
		qualified = append(qualified, replication.QualifyItem(item, wire.OfferItem{IsForwardable: true}))
	}
	result, err := mesh.Requester.Offer(t.Context(), owner.Contact, history.State, qualified, true)
	testmesh.RequireNoError(t, err)
	return result
}

func TestNodeForwardsOnlyANewRecordOfItsSenderOnceToEachOwner(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		nodes := mesh.StartNodes(40, nil)
		time.Sleep(10 * time.Second)
		history := testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, 2, 100_000)
		items, position := testmesh.NewItems(history.Records...), history.Records[0].ID().Position()
		slices.SortFunc(nodes, func(a, b *testmesh.Node) int { return cmp.Compare(a.Position^position, b.Position^position) })
		forwarder := nodes[0]
		testmesh.RequireEqual(t, "CanForward", offerForwardable(t, mesh, forwarder, history, items[:1]).CanForward, true)

		requested := []replication.Item{items[1], items[0]}
		isConfirmed, err := mesh.Requester.RequestForward(t.Context(), forwarder.Contact, nodes[1].Contact, requested)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "proofs of a missing and a stored record", isConfirmed, []bool{false, true})

		requireRefusal := func(name string, requester *testmesh.Peer, asked *testmesh.Node, recipient wire.Contact) {
			t.Helper()
			_, err := requester.RequestForward(t.Context(), asked.Contact, recipient, items[:1])
			if !errors.Is(err, replication.ErrNotForwarded) {
				t.Errorf("%s: got error %v, expected %v", name, err, replication.ErrNotForwarded)
			}
		}
		stranger := mesh.StartPeer(testmesh.Script{OnStream: func(wire.Request, transport.Stream) {
			t.Error("the stranger got an offer")
		}})
		requireRefusal("repeated recipient", mesh.Requester, forwarder, nodes[1].Contact)
		requireRefusal("other sender", stranger, forwarder, nodes[2].Contact)
		requireRefusal("distant node", mesh.Requester, forwarder, nodes[len(nodes)-1].Contact)
		requireRefusal("unknown key", mesh.Requester, forwarder, stranger.Contact)
		relocated := wire.NewContact(nodes[2].PublicKey, stranger.Address)
		requireRefusal("owner's key at another address", mesh.Requester, forwarder, relocated)
		offerForwardable(t, mesh, nodes[1], history, items[:1])
		requireRefusal("record that was held", mesh.Requester, nodes[1], nodes[2].Contact)
		testmesh.RequireEqual(t, "copies", testmesh.CountCopies(nodes, history.Records[0]), []int{2})
	})
}

func TestRelayedConfirmationNeedsTheRecipientsKey(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(2, nil)
		time.Sleep(10 * time.Second)
		history := testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, 1, 1000)
		items := testmesh.NewItems(history.Records...)
		offerForwardable(t, mesh, nodes[0], history, items)
		// The liar relays the correct confirmation of another node.
		var liar *testmesh.Peer
		liar = mesh.StartPeer(testmesh.Script{OnStream: func(request wire.Request, stream transport.Stream) {
			reply := &wire.ForwardReply{IsOffered: []bool{true}, Confirmation: new(wire.Confirmation)}
			challenge := &wire.Challenge{Nonce: request.(*wire.Forward).Nonce, IDs: []content.ID{history.Records[0].ID()}}
			if err := liar.Endpoint.Exchange(t.Context(), nodes[0].Contact, challenge, reply.Confirmation); err != nil {
				t.Error(err)
			}
			_ = wire.WriteMessage(stream, reply)
		}})
		_, err := mesh.Requester.RequestForward(t.Context(), liar.Contact, nodes[1].Contact, items)
		testmesh.RequireError(t, err, record.ErrInvalidConfirmation)
	})
}

func TestNodeThatIsShortOfItsMonthlyUploadForwardsNothing(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const limit = 100_000_000 // The clock starts on 1 January, when 12% of it is available.
		nodes := mesh.StartNodes(4, func(config *node.Config) { config.MonthlyUpload = limit })
		time.Sleep(10 * time.Second)
		history := testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, 12, 500_000)
		items := testmesh.NewItems(history.Records...)
		offerForwardable(t, mesh, nodes[0], history, items)
		var err error
		for index := 0; index < 3*len(items) && err == nil; index++ {
			_, err = mesh.Requester.RequestForward(t.Context(), nodes[0].Contact, nodes[1+index%3].Contact, items[index/3:][:1])
		}
		testmesh.RequireError(t, err, replication.ErrNotForwarded)
		testmesh.RequireEqual(t, "CanForward", offerForwardable(t, mesh, nodes[0], history, items[:1]).CanForward, false)
		sent, _ := mesh.GetLinkCounters(nodes[0].Address.Addr())
		if allowed := uplink.ComputeMaxUsage(limit, time.Now()).SentBytes; sent.OfferedBytes > allowed*3/4 {
			t.Errorf("%d bytes were sent, expected a quarter of %d to remain", sent.OfferedBytes, allowed)
		}
	})
}
