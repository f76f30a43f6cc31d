package serving_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

var (
	burstNodeCount = flag.Int("burst-nodes", 60, "node count of TestBurstForUncachedBlock")
	burstCopyCount = flag.Int("burst-copies", network.SavedCopies, "its stored copies of each block")
	burstDownShare = flag.Float64("burst-down", 0.3, "its share of nodes that are down")
	burstRate      = flag.Int("burst-rate", 40, "its requests per second")
	burstDuration  = flag.Duration("burst-duration", 3*time.Second, "its duration")
	burstBlockSize = flag.Int("burst-size", 1_100_000, "its block size in bytes")
)

const otherBlockCount = 40

// burstMesh stores the hot block 0 and otherBlockCount blocks of 100 kB, on reference links.
type burstMesh struct {
	*testmesh.Mesh
	t           *testing.T
	history     *testmesh.Ledger
	bootnodes   []wire.Contact
	clientCount atomic.Uint32
}

var carrierAddress = netip.MustParseAddr("198.51.100.1")

func getClientHost(index uint16) netip.Addr {
	return netip.AddrFrom4([4]byte{100, 64, byte(index >> 8), byte(index)})
}

// carrierSocket shows a node every client as one port of carrierAddress.
type carrierSocket struct{ transport.Socket }

func (s carrierSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	if length, segmentSize, from, err = s.Socket.ReadSegments(buffer); err == nil {
		if index := binary.BigEndian.Uint16(from.Addr().AsSlice()[2:]); getClientHost(index) == from.Addr() {
			from = netip.AddrPortFrom(carrierAddress, index)
		}
	}
	return length, segmentSize, from, err
}

func (s carrierSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	if to.Addr() == carrierAddress {
		to = netip.AddrPortFrom(getClientHost(to.Port()), s.LocalAddress().Port())
	}
	return s.Socket.WriteSegments(data, segmentSize, to)
}

func startBurstMesh(t *testing.T, mesh *testmesh.Mesh, isBehindCarrier bool) *burstMesh {
	mesh.Config.TargetCopies = *burstCopyCount
	nodes := mesh.StartNodes(*burstNodeCount, func(config *node.Config) {
		wrapSocket := config.WrapSocket
		config.UploadLimit, config.WrapSocket = netsim.Reference.Uplink, func(replaced transport.Socket) transport.Socket {
			socket := wrapSocket(replaced)
			mesh.SetLink(socket.LocalAddress().Addr(), netsim.Reference)
			if isBehindCarrier {
				return carrierSocket{socket}
			}
			return socket
		}
	})
	m := &burstMesh{Mesh: mesh, t: t, bootnodes: routing.ConvertBootnodes(mesh.Config.Bootnodes[:len(nodes)/4])}
	m.history = testmesh.BuildLedger(t, mesh.Signers, 200, 1+otherBlockCount, func(number int) ledger.Block {
		if number == 0 {
			return testmesh.NewSegmentedBlock(t, number, *burstBlockSize)
		}
		return testmesh.NewSegmentedBlock(t, number, 100_000)
	})
	owned := make(map[*testmesh.Node][]*record.Record)
	for _, stored := range slices.Backward(m.history.Records) {
		sortNodes(nodes, stored.ID())
		for _, owner := range nodes[:*burstCopyCount] {
			owned[owner] = append(owned[owner], stored)
		}
	}
	for group := range slices.Chunk(nodes, 50) {
		var storing sync.WaitGroup
		for _, owner := range group {
			storing.Go(func() { owner.StoreRecords(m.history.State, owned[owner]...) })
		}
		storing.Wait()
	}
	// The nodes are in order of distance from the hot block, so its owners lose the same share.
	for rank, started := range nodes {
		if int(float64(rank+1)**burstDownShare+0.5) > int(float64(rank)**burstDownShare+0.5) {
			mesh.SetLink(started.Address.Addr(), netsim.Config{AccessLossPercent: 100})
		}
	}
	return m
}

func sortNodes(nodes []*testmesh.Node, id content.ID) {
	slices.SortFunc(nodes, func(a, b *testmesh.Node) int { return cmp.Compare(a.Position^id.Position(), b.Position^id.Position()) })
}

// measureLoad sends each request from a new client, a third of them by hash, and returns the p99 latency.
func (m *burstMesh) measureLoad(name string, rate int, duration time.Duration, selectNumber func(index int) int) time.Duration {
	latencies := make([]time.Duration, int(float64(rate)*duration.Seconds()))
	var fetching sync.WaitGroup
	var queryCount, receivedSize, verifiedSize atomic.Uint64
	for index := range latencies {
		fetching.Go(func() {
			host, number, start := getClientHost(uint16(m.clientCount.Add(1))), selectNumber(index), time.Now()
			key := content.Key{Kind: content.KindBlock, Reference: content.ByNumber(uint64(number))}
			if index%3 == 0 {
				key.Reference = content.ByHash(m.history.Hashes[number])
			}
			ctx := fetch.WithTrace(m.t.Context(), func(event fetch.TraceEvent) {
				if event.Step == fetch.StepAsked {
					queryCount.Add(1)
				}
			})
			if result, err := m.fetchFromHost(ctx, host, fetch.Request{Key: key, PayloadBytes: &receivedSize}); err != nil || result.Hash != m.history.Hashes[number] {
				m.t.Errorf("request %d for block %d failed: %v", index, number, err)
			}
			latencies[index] = time.Since(start).Round(time.Millisecond)
			verifiedSize.Add(uint64(len(m.history.Records[number].Payload)))
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	fetching.Wait()
	slices.Sort(latencies)
	count := len(latencies)
	m.t.Logf("%s: p50 %v, p90 %v, p99 %v, max %v, %d queries per fetch, %.2f bytes per verified byte", name, latencies[count/2], latencies[count*9/10],
		latencies[count*99/100], latencies[count-1], int(queryCount.Load())/count, float64(receivedSize.Load())/float64(verifiedSize.Load()))
	return latencies[count*99/100]
}

func (m *burstMesh) fetchFromHost(ctx context.Context, host netip.Addr, request fetch.Request) (*fetch.Result, error) {
	m.SetLink(host, netsim.Reference)
	endpoint := transport.NewEndpoint(m.OpenSocket(host), m.Config.ID, new(transport.Counters))
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	fetcher := &fetch.Fetcher{Directory: routing.NewContactCache(m.bootnodes), Anchor: content.TrustSigners(m.Config.Policy()), BlockCountHint: uint64(len(m.history.Hashes)), Now: time.Now}
	return fetcher.Fetch(ctx, endpoint, request)
}

func TestBurstForUncachedBlock(t *testing.T) { runBurst(t, false) }

func TestBurstFromOneCarrierAddress(t *testing.T) { runBurst(t, true) }

func TestSuddenBurstMeetsLatencyPromise(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		p99 := startBurstMesh(t, mesh, false).measureLoad("hot block", 5**burstRate, *burstDuration/5, func(int) int { return 0 })
		knownissue.ExpectFailure(t, "F84", func(t testing.TB) {
			if p99 > 2*time.Second {
				t.Errorf("p99 of the hot block is %v, expected at most 2 s", p99)
			}
		})
	})
}

func runBurst(t *testing.T, isBehindCarrier bool) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m, otherP99 := startBurstMesh(t, mesh, isBehindCarrier), make(chan time.Duration)
		go func() {
			otherP99 <- m.measureLoad("other blocks", *burstNodeCount/4, *burstDuration, func(index int) int { return 1 + index%otherBlockCount })
		}()
		// This limit detects regressions. TestSuddenBurstMeetsLatencyPromise asserts the promised one.
		if p99 := m.measureLoad("hot block", *burstRate, *burstDuration, func(int) int { return 0 }); p99 > 3*time.Second {
			t.Errorf("p99 of the hot block is %v, expected at most 3 s", p99)
		}
		if p99 := <-otherP99; p99 > 2*time.Second {
			t.Errorf("p99 of other blocks is %v, expected at most 2 s", p99)
		}
	})
}
