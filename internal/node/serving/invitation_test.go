package serving_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestUnvalidatedInvitationIsNotAmplified(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		invited, _ := startLimitedHolder(t, mesh, 100)
		source := mesh.StartPeer(testmesh.Script{})
		datagrams := mesh.CaptureDatagrams(func() {
			call, err := source.Endpoint.Start(invited.Contact, &wire.Get{Hash: &ledger.Hash{1}, CacheKey: &source.PublicKey}, 0, func(transport.Fragment) {})
			testmesh.RequireNoError(t, err)
			call.Close()
			time.Sleep(20 * time.Second)
		})
		requestSize := len(datagrams[slices.IndexFunc(datagrams, func(sent testmesh.Datagram) bool { return sent.From == source.Address })].Data)
		if size := testmesh.CountBytesTo(datagrams, source.Address); size > 3*requestSize {
			t.Errorf("an invitation of %d bytes caused %d bytes to its source address, expected at most 3 times as many", requestSize, size)
		}
	})
}

func TestValidatedInvitationFillsCacheFromItsSender(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		invited, history := mesh.StartNodes(2, nil)[0], testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
		invited.StoreRecords(history.State)
		holder := mesh.StartPeer(testmesh.Script{OnRequest: history.AnswerGet})
		testmesh.RequireNoError(t, holder.Endpoint.Exchange(t.Context(), invited.Contact, new(wire.Challenge), new(wire.Confirmation))) // This validates its address.
		testmesh.RequireNoError(t, holder.Endpoint.Exchange(t.Context(), invited.Contact, &wire.Get{Hash: &history.Hashes[0], CacheKey: &holder.PublicKey}, new(wire.GetReply)))
		testmesh.WaitUntil(t, 5*time.Second, "the invited node serves the body", func() bool {
			return sendGet(invited, content.KindBody, content.ByNumber(0)).Availability == wire.AvailabilityHeld
		})
	})
}
