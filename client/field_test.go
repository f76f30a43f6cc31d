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
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

var (
	fieldNodeCount   = flag.Int("field-nodes", 0, "node count of TestLookupsOnFieldLinks, which 0 skips")
	fieldWalletCount = flag.Int("field-wallets", 1200, "its number of wallets")
	fieldLayout      = flag.Int("field-layout", 0, "its layout of regions")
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
	link    netsim.Config
	random  *rand.Rand

	mutex sync.Mutex
	rows  map[string]*fieldRow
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

func startFieldMesh(t *testing.T, mesh *testmesh.Mesh) *fieldMesh {
	m := &fieldMesh{Mesh: mesh, t: t, link: netsim.Field, rows: map[string]*fieldRow{}}
	m.random = rand.New(rand.NewPCG(1, 0))
	m.link.RegionLayout = *fieldLayout
	var hosts []netip.Addr
	for index := range *fieldNodeCount {
		hosts = append(hosts, getFieldHost(50, index))
		link := m.link.DrawNodeLink(m.random)
		link.Uplink = netsim.StableUplink
		mesh.SetLink(hosts[index], link)
	}
	mesh.StartNodesAt(hosts...)
	m.history = testmesh.NewLedger(t, mesh.Signers, fieldBlockCount, fieldBlockCount, fieldBlockSize)
	time.Sleep(time.Minute)
	for number, published := range m.history.Records {
		finalCount := min(number+1, fieldFinalCount)
		state := mesh.Signers.BuildState(t, m.history.Hashes[:finalCount], m.history.Hashes[finalCount:number+1])
		position := published.ID().Position()
		owners := slices.SortedFunc(slices.Values(mesh.Nodes), func(a, b *testmesh.Node) int {
			return cmp.Compare(a.Position^position, b.Position^position)
		})
		var storing sync.WaitGroup
		for _, owner := range owners[:2*network.SavedCopies] {
			storing.Go(func() { owner.StoreRecordsBesideRepair(state, published) })
		}
		storing.Wait()
		time.Sleep(time.Second)
	}
	time.Sleep(time.Minute) // Referrers learn which peers keep a slot.
	return m
}

// renewCheckpoint returns once the nodes have a fresh one.
func (m *fieldMesh) renewCheckpoint() {
	hashes := m.history.Hashes
	state := m.Signers.BuildState(m.t, hashes[:fieldFinalCount], hashes[fieldFinalCount:])
	m.Nodes[fieldSeedCount-1].StoreRecords(state)
	time.Sleep(3 * time.Second)
}

func (m *fieldMesh) createWallets() (wallets []*client.Client, classes []string) {
	addresses := map[string]netip.Addr{}
	for index, listed := range m.Nodes[:fieldSeedCount] {
		host := fmt.Sprintf("seed-%d.test", index)
		seed := network.Seed{PublicKey: listed.PublicKey, Host: host, Port: listed.Address.Port()}
		m.Config.Seeds = append(m.Config.Seeds, seed)
		addresses[seed.Host] = listed.Address.Addr()
	}
	ageBootnodes(m.Mesh)
	for index := range *fieldWalletCount {
		host := getFieldHost(100, index)
		link, class := m.link.DrawClientLink(m.random)
		m.SetLink(host, link)
		resolver := delayedResolver{addresses, link.GetRoundTrip(host, host) + link.AccessRTT}
		wallet, err := client.New(m.Config, client.Options{WrapSocket: m.NewSocketWrapper(host), Resolver: resolver})
		testmesh.RequireNoError(m.t, err)
		m.t.Cleanup(func() { _ = wallet.Close() })
		wallets = append(wallets, wallet)
		classes = append(classes, class)
	}
	return wallets, classes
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
func (m *fieldMesh) measureRound(age string, wallets []*client.Client, classes []string) {
	m.renewCheckpoint()
	var fetching sync.WaitGroup
	for index, wallet := range wallets {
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
			if latency > *fieldTraceLimit && classes[index] == netsim.ClassWifi {
				m.t.Logf("%s, %s, from %v: %v%s", age, name, getFieldHost(100, index), latency, steps)
			}
			requestCount := wallet.GetStats().SentRequestCount - initialCount
			m.addSample(age+", all links", latency, requestCount)
			m.addSample(fmt.Sprintf("%s, all links, %v", age, kind), latency, requestCount)
			if classes[index] == netsim.ClassWifi {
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
		m := startFieldMesh(t, mesh)
		wallets, classes := m.createWallets()
		half := len(wallets) / 2
		m.measureRound("new, all up", wallets[:half], classes[:half])
		for index, listed := range mesh.Nodes {
			if index < fieldSilentSeedCount || index >= fieldSeedCount && m.random.Float64() < 0.3 {
				mesh.SetLink(listed.Address.Addr(), netsim.Config{AccessLossPercent: 100})
			}
		}
		m.measureRound("new", wallets[half:], classes[half:])
		for range 2 {
			m.measureRound("returning", wallets, classes)
		}
		for _, name := range slices.Sorted(maps.Keys(m.rows)) {
			sorted := slices.Sorted(slices.Values(m.rows[name].latencies))
			count := len(sorted)
			t.Logf("%-36s %4d fetches, p50 %v, p90 %v, p99 %v, %.1f requests", name, count,
				sorted[count/2], sorted[count*9/10], sorted[count*99/100],
				float64(m.rows[name].requestCount)/float64(count))
		}
	})
}
