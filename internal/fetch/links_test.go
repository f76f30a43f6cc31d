package fetch_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// On a narrow link, the replies of one more wave can overflow the queue, and so cause the next.
func TestLookupDoesNotCongestNarrowDownlink(t *testing.T) {
	const fetchCount = 7
	for _, dataSize := range []int{200_000, 800_000} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			f := newFixture(t, mesh, dataSize)
			holder := f.newHolder()
			holder.modifyReply = func(reply *wire.GetReply) {
				reply.Payload = holder.held.Payload[:2*transport.FragmentSize-reply.BoundSize()]
			}
			for range 16 {
				f.seeds = append(f.seeds, mesh.StartPeer(testmesh.Script{OnRequest: holder.answerRequest}).Contact)
			}
			for _, rate := range []string{"downlink=1Mbit", "downlink=5Mbit"} {
				for _, rest := range []string{",queue=50ms", ",queue=1s", ",queue=50ms,access-loss=3%", ",queue=1s,access-loss=3%"} {
					link := netsim.MustParse("rtt=140ms,jitter=10ms,uplink=1Mbit," + rate + rest)
					latencies, inboundSize := make([]time.Duration, fetchCount), 0
					for index := range latencies {
						client, start := mesh.StartPeer(testmesh.Script{}), time.Now()
						mesh.SetLink(client.Address.Addr(), link)
						_, err := (&fetch.Fetcher{Directory: f, Anchor: f.fetcher.Anchor, Now: time.Now}).Fetch(t.Context(), client.Endpoint, fetch.Request{Key: blockKey})
						testmesh.RequireNoError(t, err)
						_, downlink := mesh.GetLinkCounters(client.Address.Addr())
						latencies[index], inboundSize = time.Since(start), inboundSize+int(downlink.OfferedBytes)/fetchCount
					}
					slices.Sort(latencies)
					size, median := len(holder.held.Payload), latencies[fetchCount/2]
					if limit := link.ComputeDownloadTime(int64(size))*12/10 + 400*time.Millisecond; median > limit || inboundSize > size*13/10 {
						t.Errorf("%s: %d bytes took %v and %d inbound bytes, expected at most %v and 30%% more", rate+rest, size, median, inboundSize, limit)
					}
				}
			}
		})
	}
}

// skewedSocket reports arrival times that are out of order, as a conversion from the kernel's clock can.
type skewedSocket struct {
	transport.Socket
	random *rand.Rand
}

func (s skewedSocket) GetReceiveDelay() time.Duration { return time.Duration(s.random.IntN(2000)) }

func TestArrivalTimesOutOfOrderDoNotStallTransfer(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 100_000)
		for _, holder := range mesh.StartNodes(4, nil) {
			holder.StoreRecords(f.history.State, f.history.Records...)
			f.seeds = append(f.seeds, holder.Contact)
		}
		for seed := range uint64(60) {
			host := mesh.AllocateHost()
			mesh.SetLink(host, netsim.MustParse("rtt=80ms,jitter=10ms,access-loss=1%"))
			endpoint := transport.NewEndpoint(skewedSocket{mesh.OpenSocket(host), rand.New(rand.NewPCG(seed, 0))}, mesh.Config.ID, new(transport.Counters))
			fetcher := &fetch.Fetcher{Directory: f, Anchor: f.fetcher.Anchor, Now: time.Now}
			if _, err := fetcher.Fetch(t.Context(), endpoint, fetch.Request{Key: blockKey, ProgressTimeout: 2 * time.Second}); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			testmesh.RequireNoError(t, endpoint.Close())
		}
	})
}
