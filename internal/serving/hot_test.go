package serving_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestSecondLargeFillIsRedirectedToFirst(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		holder, id := startLimitedHolder(t, mesh, uploadLimit)
		sendFill := func() (reply wire.GetReply) {
			holder.Exchange(&wire.Get{Kind: content.KindBlock, Purpose: wire.PurposeCache, ReferralCount: 8}, &reply)
			return reply
		}
		first := sendFill()
		testmesh.RequireEqual(t, "availability for the first fill", first.Availability, wire.AvailabilityHeld)
		request := wire.GetRange{Kind: content.KindBlock, ID: id, Checksum: first.Layout.Checksum, Spans: []wire.Span{{Size: 1231}}, Purpose: wire.PurposeCache, CacheKey: &mesh.Requester.PublicKey}
		for range 20 {
			readRange(t, mesh, holder, request, 20*time.Millisecond)
		}
		second := sendFill()
		testmesh.RequireEqual(t, "availability for the second fill", second.Availability, wire.AvailabilityBusy)
		testmesh.RequireEqual(t, "presence of the first cache", slices.Contains(second.Contacts, mesh.Requester.Contact), true)
		testmesh.RequireEqual(t, "availability for a wallet", sendGet(holder, content.KindBody, content.ByNumber(0)).Availability, wire.AvailabilityHeld)
		time.Sleep(time.Second)
		testmesh.RequireEqual(t, "availability after the first fill", sendFill().Availability, wire.AvailabilityHeld)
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
			_, err := mesh.Requester.Endpoint.StartMessage(holder.Contact, request, 0, func(data []byte) { replies <- data })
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
		for asked, expected := range map[*testmesh.Node]wire.Availability{nodes[0]: wire.AvailabilityHeld, nodes[len(nodes)-1]: wire.AvailabilityBusy} {
			getBody := func() *wire.GetReply { return sendGet(asked, content.KindBody, content.ByNumber(0)) }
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
