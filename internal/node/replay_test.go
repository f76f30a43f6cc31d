package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestReplayedRequestEarnsAtMostThreeTimesItsSize(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		holder, history := mesh.StartNodes(2, nil)[0], testmesh.NewLedger(t, mesh.Signers, 1, 1, 400_000)
		holder.StoreRecords(history.State, history.Records...)
		time.Sleep(time.Minute) // The offer's connection closes.
		held := history.Records[0]
		var requests []testmesh.Datagram
		for _, request := range []wire.Request{
			&wire.GetRange{Kind: content.KindBlock, ID: held.ID(), Checksum: cache.NewEntry(held).Checksum, Spans: []wire.Span{{Size: 150_000}}},
			&wire.Get{Kind: content.KindBlock, Credit: 150_000},
			&wire.Get{Kind: content.KindHeader},
			new(wire.GetState),
		} {
			captured := mesh.CaptureDatagrams(func() {
				_, err := mesh.Requester.Endpoint.Start(holder.Contact, request, 0, func(transport.Fragment) {})
				testmesh.RequireNoError(t, err)
				time.Sleep(time.Second)
			})
			sent := captured[slices.IndexFunc(captured, func(datagram testmesh.Datagram) bool { return datagram.From == mesh.Requester.Address })]
			if replySize := testmesh.CountBytesTo(captured, sent.From); replySize <= 3*len(sent.Data) {
				t.Fatalf("the original %T of %d bytes caused only %d reply bytes", request, len(sent.Data), replySize)
			}
			requests = append(requests, sent)
		}
		checkReplays := func(phase string) {
			for _, request := range requests {
				captured := mesh.CaptureDatagrams(func() {
					mesh.SendDatagram(request)
					time.Sleep(time.Second)
				})
				if replySize := testmesh.CountBytesTo(captured, request.From); replySize > 3*len(request.Data) {
					t.Errorf("%s: a replay of %d bytes caused %d reply bytes", phase, len(request.Data), replySize)
				}
			}
		}
		checkReplays("at once")
		time.Sleep(25 * time.Minute)
		checkReplays("after 25 minutes")
		for range 100 {
			holder.FetchStatus()
		}
		checkReplays("after further requests")
		for range 2100 {
			other := transport.NewEndpoint(mesh.OpenSocket(mesh.AllocateHost()), mesh.Config.ID, new(transport.Counters))
			testmesh.RequireNoError(t, other.Exchange(t.Context(), holder.Contact, new(wire.Ping), new(wire.Pong)))
			testmesh.RequireNoError(t, other.Close())
		}
		checkReplays("after the eviction of the session")
	})
}
