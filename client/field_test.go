package client_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

var (
	fieldNodeCount   = flag.Int("field-nodes", 0, "node count of the tests OnFieldLinks, which 0 skips")
	fieldWalletCount = flag.Int("field-wallets", 1200, "its number of wallets")
	fieldLayout      = flag.Int("field-layout", 0, "its layout of regions")
	fieldSeed        = flag.Uint64("field-seed", 1, "the seed of its links, outage and requests")
	fieldTraceLimit  = flag.Duration("field-trace", time.Hour, "it traces the slower wifi fetches")
)

const (
	fieldSeedCount, fieldSilentSeedCount = 8, 3
	fieldBlockCount, fieldFinalCount     = 32, 16
	// fieldBlockSize needs a transfer, which takes one round trip.
	fieldBlockSize = 12_000
)

// fieldMesh has the regions, the seeds and the old network file of "scenario production", and only recent blocks.
type fieldMesh struct {
	*testmesh.Mesh
	t       *testing.T
	history *testmesh.Ledger
	// finalCount blocks of history are final.
	finalCount int
	link       netsim.Config
	// uplinks are those of Nodes.
	uplinks       []int64
	seedAddresses map[string]netip.Addr
	random        *rand.Rand

	mutex sync.Mutex
	rows  map[string]*fieldRow
}

type fieldWallet struct {
	*client.Client
	host  netip.Addr
	class string
	// turn is locked during a fetch of a payload.
	turn *sync.Mutex
}

type fieldRow struct {
	latencies    []time.Duration
	requestCount uint64
}

// delayedResolver answers after a round trip inside the client's region.
type delayedResolver struct {
	addresses map[string]netip.Addr
	delay     time.Duration
}

func (r delayedResolver) LookupNetIP(ctx context.Context, _, host string) ([]netip.Addr, error) {
	timing.Sleep(ctx, r.delay)
	return []netip.Addr{r.addresses[host]}, ctx.Err()
}

// getFieldHost gives consecutive indexes the shares of the regions.
func getFieldHost(group byte, index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, group + byte(index>>8), byte(index), byte(20 + index%netsim.RegionCycleLength)})
}

// startFieldMesh gives the nodes their drawn uplinks if hasSlowUplinks, and otherwise that of a seed.
func startFieldMesh(t *testing.T, mesh *testmesh.Mesh, hasSlowUplinks bool) *fieldMesh {
	m := &fieldMesh{Mesh: mesh, t: t, link: netsim.Field, rows: map[string]*fieldRow{}}
	m.random = rand.New(rand.NewPCG(*fieldSeed, 0))
	m.link.RegionLayout = *fieldLayout
	var hosts []netip.Addr
	for index := range *fieldNodeCount {
		hosts = append(hosts, getFieldHost(50, index))
		link := m.link.DrawNodeLink(m.random)
		if index < fieldSeedCount || !hasSlowUplinks {
			link.Uplink = netsim.StableUplink
		}
		mesh.SetLink(hosts[index], link)
		m.uplinks = append(m.uplinks, link.Uplink)
	}
	mesh.StartNodesAt(hosts...)
	time.Sleep(time.Minute)
	return m
}

// publishBlocks stores the blocks [first, end) on their owners, under one checkpoint.
func (m *fieldMesh) publishBlocks(first, end int) {
	finalCount := min(end, m.finalCount)
	state := m.Signers.BuildState(m.t, m.history.Hashes[:finalCount], m.history.Hashes[finalCount:end])
	recordsByOwner := map[*testmesh.Node][]*record.Record{}
	for _, published := range m.history.Records[first:end] {
		position := published.ID().Position()
		owners := slices.SortedFunc(slices.Values(m.Nodes), func(a, b *testmesh.Node) int {
			return cmp.Compare(a.Position^position, b.Position^position)
		})
		for _, owner := range owners[:2*network.SavedCopies] {
			recordsByOwner[owner] = append(recordsByOwner[owner], published)
		}
	}
	var storing sync.WaitGroup
	for owner, records := range recordsByOwner {
		storing.Go(func() { owner.StoreRecordsBesideRepair(state, records...) })
	}
	storing.Wait()
}

// publishNewBlocks publishes the blocks from first on one by one, so that they reach their slots.
func (m *fieldMesh) publishNewBlocks(first int) {
	for number := first; number < len(m.history.Records); number++ {
		m.publishBlocks(number, number+1)
		time.Sleep(time.Second)
	}
	time.Sleep(time.Minute) // Referrers learn which peers keep a slot.
}

// startOutage silences 30% of the nodes, and fieldSilentSeedCount seeds.
func (m *fieldMesh) startOutage() {
	for index, listed := range m.Nodes {
		if index < fieldSilentSeedCount || index >= fieldSeedCount && m.random.Float64() < 0.3 {
			m.SetLink(listed.Address.Addr(), netsim.Config{AccessLossPercent: 100})
		}
	}
}

func (m *fieldMesh) logRows() {
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		sorted := slices.Sorted(slices.Values(m.rows[name].latencies))
		count := len(sorted)
		var sum time.Duration
		for _, latency := range sorted {
			sum += latency
		}
		m.t.Logf("%-36s %4d fetches, mean %d ms, p50 %v, p90 %v, p97 %v, p99 %v, %.1f requests", name, count,
			sum.Milliseconds()/int64(count),
			sorted[count/2], sorted[count*9/10], sorted[count*97/100], sorted[count*99/100],
			float64(m.rows[name].requestCount)/float64(count))
	}
}

// renewCheckpoint returns once the nodes have a fresh one.
func (m *fieldMesh) renewCheckpoint() {
	hashes := m.history.Hashes
	state := m.Signers.BuildState(m.t, hashes[:m.finalCount], hashes[m.finalCount:])
	m.Nodes[fieldSeedCount-1].StoreRecords(state)
	time.Sleep(3 * time.Second)
}

// listSeeds gives the network file its seeds, and departed bootnodes.
func (m *fieldMesh) listSeeds() {
	m.seedAddresses = map[string]netip.Addr{}
	for index, listed := range m.Nodes[:fieldSeedCount] {
		host := fmt.Sprintf("seed-%d.test", index)
		seed := network.Seed{PublicKey: listed.PublicKey, Host: host, Port: listed.Address.Port()}
		m.Config.Seeds = append(m.Config.Seeds, seed)
		m.seedAddresses[seed.Host] = listed.Address.Addr()
	}
	ageBootnodes(m.Mesh)
}

func (m *fieldMesh) createWallets() (wallets []fieldWallet) {
	for index := range *fieldWalletCount {
		host := getFieldHost(100, index)
		link, class := m.link.DrawClientLink(m.random)
		m.SetLink(host, link)
		resolver := delayedResolver{m.seedAddresses, link.GetRoundTrip(host, host) + link.AccessRTT}
		wallet, err := client.New(m.Config, client.Options{WrapSocket: m.NewSocketWrapper(host), Resolver: resolver})
		testmesh.RequireNoError(m.t, err)
		m.t.Cleanup(func() { _ = wallet.Close() })
		wallets = append(wallets, fieldWallet{wallet, host, class, new(sync.Mutex)})
	}
	return wallets
}

func (m *fieldMesh) drawRequest() (name string, kind content.Kind, reference content.Reference) {
	number := m.random.IntN(fieldBlockCount)
	kind = content.Kind(m.random.IntN(2))
	switch draw := m.random.IntN(7); {
	case draw == 0:
		return "latest", content.KindHeader, content.Latest()
	case draw <= 2:
		return kind.String() + " by hash", kind, content.ByHash(m.history.Hashes[number])
	case number < fieldFinalCount:
		return kind.String() + " final", kind, content.ByNumber(uint64(number))
	default:
		return kind.String() + " pending", kind, content.ByNumber(uint64(number))
	}
}

// measureRound runs one fetch of each wallet.
func (m *fieldMesh) measureRound(age string, wallets []fieldWallet) {
	m.renewCheckpoint()
	load := m.measureSeedLoad(wallets, func() { m.fetchOnce(age, wallets) })
	m.t.Logf("%s: %.2f requests to the seeds, and %.0f bytes from them", age, load.requestCount, load.replySize)
}

func (m *fieldMesh) fetchOnce(age string, wallets []fieldWallet) {
	var fetching sync.WaitGroup
	for _, wallet := range wallets {
		name, kind, reference := m.drawRequest()
		fetching.Go(func() {
			steps := ""
			ctx := client.WithTrace(m.t.Context(), func(event client.TraceEvent) { steps += "\n" + event.String() })
			initialCount := wallet.GetStats().SentRequestCount
			startTime := time.Now()
			if _, err := wallet.Fetch(ctx, kind, reference); err != nil {
				m.t.Error(err)
			}
			latency := time.Since(startTime).Round(time.Millisecond)
			if latency > *fieldTraceLimit && wallet.class == netsim.ClassWifi {
				m.t.Logf("%s, %s, from %v: %v%s", age, name, wallet.host, latency, steps)
			}
			requestCount := wallet.GetStats().SentRequestCount - initialCount
			m.addSample(age+", all links", latency, requestCount)
			m.addSample(fmt.Sprintf("%s, all links, %v", age, kind), latency, requestCount)
			if wallet.class == netsim.ClassWifi {
				m.addSample(age+", wifi, "+name, latency, requestCount)
			}
		})
		time.Sleep(10 * time.Second / time.Duration(len(wallets)))
	}
	fetching.Wait()
}

func (m *fieldMesh) addSample(name string, latency time.Duration, requestCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.rows[name] == nil {
		m.rows[name] = new(fieldRow)
	}
	m.rows[name].latencies = append(m.rows[name].latencies, latency)
	m.rows[name].requestCount += requestCount
}

// New wallets fetch once with all nodes up, or once with 30% down. All then fetch twice in that outage.
func TestLookupsOnFieldLinks(t *testing.T) {
	if *fieldNodeCount == 0 {
		t.Skip("it is a measurement; set -field-nodes 200")
	}
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startFieldMesh(t, mesh, false)
		m.history = testmesh.NewLedger(t, mesh.Signers, fieldBlockCount, fieldBlockCount, fieldBlockSize)
		m.finalCount = fieldFinalCount
		m.publishNewBlocks(0)
		m.listSeeds()
		wallets := m.createWallets()
		half := len(wallets) / 2
		m.measureRound("new, all up", wallets[:half])
		m.startOutage()
		m.measureRound("new", wallets[half:])
		for range 2 {
			m.measureRound("returning", wallets)
		}
		m.logRows()
	})
}
