package node_test

import (
	"net/netip"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestDisputedOfferBansItsSenderOnceTheBlockVerifies(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const forger, upgraded, honest = "203.0.113.1", "203.0.113.2", "203.0.113.3"
		receiver := mesh.StartNodes(2, nil)[0]
		history := testmesh.NewLaterLedger(t, mesh.Signers, 100)
		isAnswered := func(host string, offered ...*record.Record) bool {
			sender := mesh.StartPeerAt(netip.MustParseAddr(host), testmesh.Script{})
			_, err := sender.Offer(t.Context(), receiver.Contact, history.State, testmesh.NewItems(offered...), true)
			return err == nil
		}
		forged := *history.Records[0]
		forged.Payload = history.Records[2].Payload
		isAnswered(forger, &forged)
		isAnswered(upgraded, history.Records[testmesh.RehashedNumber])
		testmesh.RequireEqual(t, "answer to the forger before the proof", isAnswered(forger), true)
		testmesh.RequireEqual(t, "answer to the honest sender",
			isAnswered(honest, history.Records[0], history.Records[2]), true)
		testmesh.RequireEqual(t, "answer to the forger", isAnswered(forger), false)
		testmesh.RequireEqual(t, "answer to the sender of a later fork", isAnswered(upgraded), true)
	})
}
