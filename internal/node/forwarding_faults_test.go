package node_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestConcurrentForwardRequestsCannotSpendTheMonthlyUpload(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const limit = 100_000_000 // The clock starts on 1 January, when 12% of it is available.
		recipients := mesh.StartNodes(8, nil)
		forwarder := mesh.StartNodes(1, func(config *node.Config) { config.MonthlyUpload = limit })[0]
		time.Sleep(10 * time.Second)
		history := testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, 4, 500_000)
		items := testmesh.NewItems(history.Records...)
		offerForwardable(t, mesh, forwarder, history, items)
		var requests sync.WaitGroup
		for _, recipient := range recipients {
			requests.Go(func() {
				_, _ = mesh.Requester.RequestForward(t.Context(), forwarder.Contact, recipient.Contact, items)
			})
		}
		requests.Wait()
		sent, _ := mesh.GetLinkCounters(forwarder.Address.Addr())
		allowed := uplink.ComputeMaxUsage(limit, time.Now()).SentBytes
		if sent.OfferedBytes < allowed/4 || sent.OfferedBytes > allowed*2/3 {
			t.Errorf("%d of %d bytes were sent, expected a quarter to two thirds", sent.OfferedBytes, allowed)
		}
	})
}

func newForwardReply(confirmation *wire.Confirmation, isOffered ...bool) *wire.ForwardReply {
	return &wire.ForwardReply{IsOffered: isOffered, Confirmation: confirmation}
}

func TestForwarderThatHasTheRecordCannotProveAMissingCopy(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		recipient := mesh.StartNodes(2, nil)[0]
		history := testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, 2, 1000)
		items := testmesh.NewItems(history.Records...)
		offerForwardable(t, mesh, recipient, history, items[:1])
		storedID, missingID := history.Records[0].ID(), history.Records[1].ID()
		challengeRecipient := func(nonce wire.Nonce, ids ...content.ID) *wire.Confirmation {
			confirmation := new(wire.Confirmation)
			challenge := &wire.Challenge{Nonce: nonce, IDs: ids}
			err := mesh.Requester.Endpoint.Exchange(t.Context(), recipient.Contact, challenge, confirmation)
			if err != nil {
				t.Error(err)
			}
			return confirmation
		}
		requestForward := func(buildReply func(wire.Nonce) *wire.ForwardReply) ([]bool, error) {
			liar := mesh.StartPeer(testmesh.Script{OnStream: func(request wire.Request, stream transport.Stream) {
				_ = wire.WriteMessage(stream, buildReply(request.(*wire.Forward).Nonce))
			}})
			return mesh.Requester.RequestForward(t.Context(), liar.Contact, recipient.Contact, items)
		}

		isConfirmed, err := requestForward(func(nonce wire.Nonce) *wire.ForwardReply {
			return newForwardReply(challengeRecipient(nonce, storedID, missingID), true, true)
		})
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "proofs of a stored and a withheld record", isConfirmed, []bool{true, false})

		for name, buildReply := range map[string]func(wire.Nonce) *wire.ForwardReply{
			"inserted proof": func(nonce wire.Nonce) *wire.ForwardReply {
				confirmation := challengeRecipient(nonce, storedID, missingID)
				canonical, _ := items[1].ReadCanonical()
				confirmation.Proofs[1] = canonical.ProveStorage(nonce, recipient.ID())
				return newForwardReply(confirmation, true, true)
			},
			"proof of another record": func(nonce wire.Nonce) *wire.ForwardReply {
				return newForwardReply(challengeRecipient(nonce, storedID), false, true)
			},
			"earlier nonce": func(wire.Nonce) *wire.ForwardReply {
				return newForwardReply(challengeRecipient(wire.Nonce{}, storedID), true, false)
			},
		} {
			t.Log(name)
			isConfirmed, err := requestForward(buildReply)
			testmesh.RequireError(t, err, record.ErrInvalidConfirmation)
			testmesh.RequireEqual(t, "any proof", slices.Contains(isConfirmed, true), false)
		}
	})
}
