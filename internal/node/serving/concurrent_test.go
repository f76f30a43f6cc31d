package serving_test

import (
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// fetchAtOnce returns the time in which a new client on link gets the blocks 1 to count, and their size.
func (m *burstMesh) fetchAtOnce(link netsim.Config, kind content.Kind, count int) (elapsed time.Duration, size int) {
	host, counters, start := m.AllocateHost(), new(transport.Counters), time.Now()
	m.SetLink(host, link)
	endpoint := transport.NewEndpoint(m.OpenSocket(host), m.Config.ID, counters)
	defer endpoint.Close()
	fetcher := &fetch.Fetcher{Directory: routing.NewContactCache(m.bootnodes), Anchor: content.TrustSigners(m.Config.Policy()), Now: time.Now, PacesStarts: true}
	var fetching sync.WaitGroup
	for number := 1; number <= count; number++ {
		size += len(m.history.Records[number].GetPayload(kind))
		fetching.Go(func() {
			request := fetch.Request{Key: content.Key{Kind: kind, Reference: content.ByNumber(uint64(number))}, ProgressTimeout: 10 * time.Second}
			if result, err := fetcher.Fetch(m.t.Context(), endpoint, request); err != nil || result.Hash != m.history.Hashes[number] {
				m.t.Errorf("block %d failed: %v", number, err)
			}
		})
	}
	fetching.Wait()
	_, downlink := m.GetLinkCounters(host)
	m.t.Logf("%v: %v for a line time of %v, %d requests, %d bytes offered and %d dropped for %d", kind, time.Since(start), link.ComputeDownloadTime(int64(size)),
		counters.SentRequests.Load(), downlink.OfferedBytes, downlink.DroppedBytes, size)
	return time.Since(start), size
}

func TestConcurrentFetchesOfOneClientWaitInsteadOfFailing(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startBurstMesh(t, mesh, false)
		for _, name := range []string{"weak,queue=50ms", "weak,queue=1s", "cellular,queue=50ms", "cellular,queue=1s", "wifi,queue=50ms"} {
			link := netsim.MustParse(name)
			if elapsed, size := m.fetchAtOnce(link, content.KindBlock, 30); elapsed > link.ComputeDownloadTime(int64(size))*14/10+2*time.Second {
				t.Errorf("%s: 30 blocks of %d bytes in all took %v", name, size, elapsed)
			}
			if elapsed, _ := m.fetchAtOnce(link, content.KindHeader, 30); elapsed > 6*time.Second {
				t.Errorf("%s: 30 headers took %v", name, elapsed)
			}
		}
	})
}
