package serving_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func sendFromNewHost(t *testing.T, mesh *testmesh.Mesh, asked *testmesh.Node, waitMilliseconds uint16) wire.Availability {
	var reply wire.GetReply
	request := &wire.Get{Kind: content.KindBlock, WaitMilliseconds: waitMilliseconds}
	testmesh.RequireNoError(t, mesh.StartPeer(testmesh.Script{}).Endpoint.Exchange(t.Context(), asked.Contact, request, &reply))
	return reply.Availability
}

func TestPromisedUplinkRedirectsToSwarm(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		holder, _ := startLimitedHolder(t, mesh, uploadLimit)
		for _, other := range mesh.Nodes {
			if other != holder {
				other.Stop() // Its invited fill would be a second reader.
			}
		}
		member := mesh.StartPeer(testmesh.Script{})
		for hostCount := range 4 {
			_, err := member.Endpoint.StartMessage(holder.Contact, &wire.Get{Purpose: wire.PurposeCache, CacheKey: &member.PublicKey}, 2000, func([]byte) {})
			testmesh.RequireNoError(t, err)
			time.Sleep(2 * testmesh.RoundTrip)
			client, reply := mesh.StartPeer(testmesh.Script{}).Endpoint, new(wire.GetReply)
			testmesh.RequireNoError(t, client.Exchange(t.Context(), holder.Contact, new(wire.Get), reply))
			for range 3 {
				testmesh.RequireEqual(t, "availability for the first reader", sendGet(holder, content.KindBlock, content.ByNumber(0)).Availability, wire.AvailabilityHeld)
				testmesh.RequireNoError(t, client.Exchange(t.Context(), holder.Contact, &wire.Get{Kind: content.KindBlock, ReferralCount: 8}, reply))
				testmesh.RequireEqual(t, "availability for another", reply.Availability, wire.AvailabilityBusy)
				testmesh.RequireEqual(t, "presence of the member, once validated", slices.Contains(reply.Contacts, member.Contact), hostCount > 0)
			}
		}
		testmesh.RequireEqual(t, "availability after a wait of 2 s", sendFromNewHost(t, mesh, holder, 2000), wire.AvailabilityHeld)
	})
}

func TestMostRedirectsOfBurstOmitEnvelope(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const requestCount = 100
		holder, _ := startLimitedHolder(t, mesh, uploadLimit)
		sendGet(holder, content.KindHeader, content.ByNumber(0))
		replies := make(chan []byte, requestCount)
		for range requestCount {
			request := &wire.Get{Kind: content.KindBlock, Purpose: wire.PurposeCache}
			_, err := mesh.StartPeer(testmesh.Script{}).Endpoint.StartMessage(holder.Contact, request, 2000, func(data []byte) { replies <- data })
			testmesh.RequireNoError(t, err)
		}
		provenCount := 0
		for range requestCount {
			var reply wire.GetReply
			testmesh.RequireNoError(t, wire.Decode(<-replies, &reply))
			if reply.Envelope.IsProven {
				provenCount++
			} else {
				testmesh.RequireEqual(t, "availability without an envelope", reply.Availability, wire.AvailabilityBusy)
			}
		}
		if provenCount < 2 || provenCount > requestCount/4 {
			t.Errorf("%d of %d replies have an envelope", provenCount, requestCount)
		}
	})
}

func TestSustainedLoadLeavesCachesButNotOwners(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		nodes := mesh.StartNodes(3*network.SavedCopies, func(config *node.Config) { config.UploadLimit = uploadLimit })
		history := testmesh.NewLedger(t, mesh.Signers, 1, 1, uploadLimit/2)
		id := history.Records[0].ID()
		slices.SortFunc(nodes, func(a, b *testmesh.Node) int { return cmp.Compare(a.Position^id.Position(), b.Position^id.Position()) })
		for _, owner := range nodes[:network.SavedCopies] {
			owner.StoreRecords(history.State, history.Records...)
		}
		nodes[len(nodes)-1].StoreRecords(history.State)
		for asked, expected := range map[*testmesh.Node]wire.Availability{nodes[0]: wire.AvailabilityHeld, nodes[len(nodes)-1]: wire.AvailabilityBusy} {
			getBody := func() *wire.GetReply { return sendGet(asked, content.KindBody, content.ByNumber(0)) }
			asked.Exchange(&wire.Get{Hash: &history.Hashes[0], CacheKey: &mesh.Requester.PublicKey}, new(wire.GetReply))
			testmesh.WaitUntil(t, time.Minute, "the node serves the body", func() bool { return getBody().Availability == wire.AvailabilityHeld })
			request := wire.GetRange{Kind: content.KindBody, ID: id, Checksum: getBody().Layout.Checksum, Spans: []wire.Span{{Size: 12_310}}}
			for range 150 {
				readRange(t, mesh, asked, request, 200*time.Millisecond)
			}
			testmesh.RequireEqual(t, "availability at 65% of the uplink", getBody().Availability, expected)
			time.Sleep(time.Minute)
			testmesh.RequireEqual(t, "availability after the load", getBody().Availability, wire.AvailabilityHeld)
		}
	})
}

func TestRequestsAloneCannotBlockMostFills(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const requestCount = 300
		holder, _ := startLimitedHolder(t, mesh, uploadLimit)
		admittedCount := 0
		for range requestCount {
			var reply wire.GetReply
			holder.Exchange(&wire.Get{Kind: content.KindBlock, Purpose: wire.PurposeCache}, &reply)
			if reply.Availability == wire.AvailabilityHeld {
				admittedCount++
			}
			time.Sleep(10 * time.Millisecond)
		}
		if admittedCount < requestCount*2/3 {
			t.Errorf("%d of %d fills were admitted", admittedCount, requestCount)
		}
	})
}
