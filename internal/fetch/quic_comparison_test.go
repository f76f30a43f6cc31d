package fetch_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

var comparisonCount = flag.Int("quic.fetches", 0, "fetches for each cell of TestCompareWithQUIC")

// comparison is three holders that serve block 0 as ranges and on QUIC streams.
type comparison struct {
	*fixture
	random *rand.Rand
}

// allocateHost returns a host in region A.
func (c comparison) allocateHost(link netsim.Config) netip.Addr {
	host := c.mesh.AllocateHost()
	c.mesh.SetLink(host, link)
	return host
}

func (c comparison) startHolders() {
	holder := c.newHolder()
	holder.modifyReply = func(reply *wire.GetReply) {
		reply.Payload = holder.held.Payload[:2*transport.FragmentSize-reply.BoundSize()]
	}
	for _, uplink := range []string{"20Mbit", "20Mbit", "100Mbit"} {
		c.seeds = append(c.seeds, c.mesh.StartPeerAt(c.allocateHost(netsim.MustParse("field,uplink="+uplink).DrawNodeLink(c.random)), testmesh.Script{
			OnRequest: holder.answerRequest,
			OnStream:  func(_ wire.Request, stream transport.Stream) { _, _ = stream.Write(holder.held.Payload) },
		}).Contact)
	}
}

func (c comparison) fetchWithEngine(ctx context.Context, client *testmesh.Peer) error {
	fetcher := &fetch.Fetcher{Directory: c.fixture, Anchor: c.fetcher.Anchor, Now: time.Now}
	_, err := fetcher.Fetch(ctx, client.Endpoint, fetch.Request{Key: content.Key{Kind: content.KindBlock}})
	return err
}

// fetchWithStream reads from the first holder that answers a Get.
func (c comparison) fetchWithStream(ctx context.Context, client *testmesh.Peer) error {
	answered := make(chan wire.Contact, len(c.seeds))
	for _, holder := range c.seeds {
		_, _ = client.Endpoint.StartMessage(holder, &wire.Get{Kind: content.KindBlock}, 2*transport.FragmentSize, func([]byte) { answered <- holder })
	}
	select {
	case holder := <-answered:
		return c.readStream(ctx, client, holder)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// fetchWithEarlyStream is the best case of a handshake that runs beside the lookup.
func (c comparison) fetchWithEarlyStream(ctx context.Context, client *testmesh.Peer) error {
	return c.readStream(ctx, client, c.seeds[c.random.IntN(len(c.seeds))])
}

func (c comparison) readStream(ctx context.Context, client *testmesh.Peer, holder wire.Contact) error {
	stream, err := client.Streams.Open(ctx, holder, new(wire.GetState))
	if err != nil {
		return err
	}
	defer stream.Close()
	_, err = io.CopyN(io.Discard, stream, int64(len(c.history.Records[0].Payload)))
	return err
}

func (c comparison) measureFetches(class string, fetchBlock func(context.Context, *testmesh.Peer) error) string {
	var latencies []time.Duration
	var inboundSize uint64
	for index := range *comparisonCount {
		link := netsim.MustParse(class + ",rtt=0s,regions=true,mtu=1280,queue=" + []string{"50ms", "1s"}[index%2])
		client := c.mesh.StartPeerAt(c.allocateHost(link), testmesh.Script{})
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
		if start := time.Now(); fetchBlock(ctx, client) == nil {
			latencies = append(latencies, time.Since(start))
		} else {
			latencies = append(latencies, time.Hour)
		}
		cancel()
		time.Sleep(time.Second)
		client.Stop()
		_, downlink := c.mesh.GetLinkCounters(client.Address.Addr())
		inboundSize += downlink.OfferedBytes
	}
	slices.Sort(latencies)
	return fmt.Sprintf("%d, %d (%.2f)", latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*95/100-1].Milliseconds(),
		float64(inboundSize)/float64(len(latencies)*len(c.history.Records[0].Payload)))
}

// TestCompareWithQUIC prints p50 and p95 in virtual milliseconds, and inbound bytes per payload byte.
func TestCompareWithQUIC(t *testing.T) {
	if *comparisonCount == 0 {
		t.Skip("set -quic.fetches to run this experiment")
	}
	for _, class := range []string{"wifi", "cellular", "weak"} {
		for _, size := range []int{50_000, 200_000, 600_000} {
			testmesh.RunSubtest(t, fmt.Sprint(class, size), func(t *testing.T, mesh *testmesh.Mesh) {
				c := comparison{newFixture(t, mesh, size), rand.New(rand.NewPCG(1, 1))}
				c.startHolders()
				fmt.Printf("| `%s`, %d kB | %s | %s | %s |\n", class, size/1000,
					c.measureFetches(class, c.fetchWithEngine), c.measureFetches(class, c.fetchWithStream), c.measureFetches(class, c.fetchWithEarlyStream))
			})
		}
	}
}
