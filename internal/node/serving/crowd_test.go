package serving_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

var (
	crowdNodeCount = flag.Int("crowd-nodes", 0, "node count of TestCrowdThatFollowsTheTip, which 0 skips")
	crowdCopyCount = flag.Int("crowd-copies", network.SavedCopies, "its stored copies of each block")
	crowdDownShare = flag.Float64("crowd-down", 0.3, "its share of nodes that are down")
	crowdRate      = flag.Int("crowd-rate", 150, "its requests per second")
	crowdDuration  = flag.Duration("crowd-duration", 2*time.Second, "the duration of each crowd")
	crowdBlockSize = flag.Int("crowd-size", 1_100_000, "its block size in bytes")
	crowdCount     = flag.Int("crowd-count", 4, "its number of crowds")
	crowdStep      = flag.Int("crowd-step", 1, "the distance between its blocks; with 2, no crowd follows the tip")
)

const (
	blockInterval = 12 * time.Second
	// crowdDepth blocks follow the one that a crowd reads.
	crowdDepth = 2
	// After slotStatusAge, referrers know which peers keep a slot.
	slotStatusAge = time.Minute
	// timelineStep is the resolution of the logged use of uplinks.
	timelineStep = 250 * time.Millisecond
)

// crowdMesh has slots, and a ledger that grows by one block per call of publishBlock.
type crowdMesh struct {
	*testmesh.Mesh
	t          *testing.T
	history    *testmesh.Ledger
	blockCount int
	liveNodes  []*testmesh.Node
	// wallets have fetched before, least recently used first.
	wallets     []*wallet
	walletCount int
}

type wallet struct {
	host    netip.Addr
	fetcher *fetch.Fetcher
}

func startCrowdMesh(t *testing.T, mesh *testmesh.Mesh, blockCount int) *crowdMesh {
	mesh.Config.TargetCopies = *crowdCopyCount
	nodes := mesh.StartNodes(*crowdNodeCount, func(config *node.Config) { config.UploadLimit = netsim.Reference.Uplink })
	for _, started := range nodes {
		mesh.SetLink(started.Address.Addr(), netsim.Reference)
	}
	history := testmesh.NewSegmentedLedger(t, mesh.Signers, blockCount, blockCount, *crowdBlockSize)
	return &crowdMesh{Mesh: mesh, t: t, history: history, liveNodes: nodes}
}

// publishBlock sends the next block to its owners, as a bridge does.
func (m *crowdMesh) publishBlock() {
	published := m.history.Records[m.blockCount]
	m.blockCount++
	state := m.Signers.BuildState(m.t, m.history.Hashes[:m.blockCount], nil)
	owners := slices.Clone(m.Nodes)
	sortNodes(owners, published.ID())
	var storing sync.WaitGroup
	for _, owner := range owners[:*crowdCopyCount] {
		if slices.Contains(m.liveNodes, owner) {
			storing.Go(func() { owner.StoreRecordsBesideRepair(state, published) })
		}
	}
	storing.Wait()
}

// silenceNodes gives every range of positions the same share of silent nodes.
func (m *crowdMesh) silenceNodes() {
	nodes := slices.Clone(m.Nodes)
	sortNodes(nodes, content.ID{})
	m.liveNodes = nil
	for rank, listed := range nodes {
		if int(float64(rank+1)**crowdDownShare+0.5) > int(float64(rank)**crowdDownShare+0.5) {
			m.SetLink(listed.Address.Addr(), netsim.Config{AccessLossPercent: 100})
		} else {
			m.liveNodes = append(m.liveNodes, listed)
		}
	}
}

func (m *crowdMesh) createWallet() *wallet {
	m.walletCount++
	host := getClientHost(uint16(m.walletCount))
	m.SetLink(host, netsim.Reference)
	bootnodes := routing.ConvertBootnodes(m.Config.Bootnodes[:len(m.Nodes)/4])
	return &wallet{host, &fetch.Fetcher{
		Directory: routing.NewContactCache(bootnodes), Anchor: content.TrustSigners(m.Config.Policy()), Now: time.Now,
	}}
}

// warmUpWallets creates count wallets that have learned the nodes of the slots.
func (m *crowdMesh) warmUpWallets(count int) {
	var fetching sync.WaitGroup
	for range count {
		created := m.createWallet()
		m.wallets = append(m.wallets, created)
		fetching.Go(func() {
			for range 2 {
				m.fetchPiece(m.t.Context(), created, content.KindHeader, rand.IntN(m.blockCount), false)
			}
		})
		time.Sleep(5 * time.Millisecond)
	}
	fetching.Wait()
}

func (m *crowdMesh) fetchPiece(ctx context.Context, client *wallet, kind content.Kind, number int, isByHash bool) {
	endpoint := transport.NewEndpoint(m.OpenSocket(client.host), m.Config.ID, new(transport.Counters))
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	key := content.Key{Kind: kind, Reference: content.ByNumber(uint64(number))}
	if isByHash {
		key.Reference = content.ByHash(m.history.Hashes[number])
	}
	result, err := client.fetcher.Fetch(ctx, endpoint, fetch.Request{Key: key})
	if err != nil || result.Hash != m.history.Hashes[number] {
		m.t.Errorf("the fetch of block %d failed: %v", number, err)
	}
}

// countNodeBytes returns the bytes that the live nodes have sent and received.
func (m *crowdMesh) countNodeBytes() (sentSize, receivedSize uint64) {
	for _, live := range m.liveNodes {
		uplink, downlink := m.GetLinkCounters(live.Address.Addr())
		sentSize += uplink.OfferedBytes
		receivedSize += downlink.OfferedBytes
	}
	return sentSize, receivedSize
}

// logTimeline logs how many uplinks send to nodes and to wallets in each timelineStep, until isDone is closed.
func (m *crowdMesh) logTimeline(isDone <-chan struct{}) {
	const uplinkSize = float64(20*netsim.Mbit) * float64(timelineStep) / float64(time.Second)
	var toNodes, toWallets []int
	startSent, startReceived := m.countNodeBytes()
	for previousSent, previousReceived := startSent, startReceived; ; {
		select {
		case <-isDone:
			m.t.Logf("uplinks that sent to nodes: %v; to wallets: %v; nodes received %d MB",
				toNodes, toWallets, (previousReceived-startReceived)/1e6)
			return
		case <-time.After(timelineStep):
		}
		sentSize, receivedSize := m.countNodeBytes()
		nodeShare := float64(receivedSize-previousReceived) / uplinkSize
		toNodes = append(toNodes, int(nodeShare))
		toWallets = append(toWallets, int(float64(sentSize-previousSent)/uplinkSize-nodeShare))
		previousSent, previousReceived = sentSize, receivedSize
	}
}

// measureCrowd returns the p99 latency of a crowd for block number. A fifth of its wallets are new, and a third ask
// by hash.
func (m *crowdMesh) measureCrowd(number int) time.Duration {
	latencies := make([]time.Duration, int(float64(*crowdRate)*crowdDuration.Seconds()))
	traces := make([][]fetch.TraceEvent, len(latencies))
	var fetching, logging sync.WaitGroup
	isDone := make(chan struct{})
	logging.Go(func() { m.logTimeline(isDone) })
	for index := range latencies {
		client := m.wallets[0]
		if index%5 == 0 {
			client = m.createWallet()
		} else {
			m.wallets = append(m.wallets[1:], client)
		}
		fetching.Go(func() {
			startTime := time.Now()
			ctx := fetch.WithTrace(m.t.Context(), func(event fetch.TraceEvent) {
				traces[index] = append(traces[index], event)
			})
			m.fetchPiece(ctx, client, content.KindBlock, number, index%3 == 0)
			latencies[index] = time.Since(startTime).Round(time.Millisecond)
		})
		time.Sleep(time.Second / time.Duration(*crowdRate))
	}
	fetching.Wait()
	close(isDone)
	logging.Wait()
	stepCounts := make(map[fetch.Step]int)
	for _, event := range slices.Concat(traces...) {
		stepCounts[event.Step]++
	}
	sorted := slices.Sorted(slices.Values(latencies))
	count := len(sorted)
	m.t.Logf("block %d: p50 %v, p90 %v, p99 %v, max %v; per fetch %.1f queries, %.1f refusals",
		number, sorted[count/2], sorted[count*9/10], sorted[count*99/100], sorted[count-1],
		float64(stepCounts[fetch.StepAsked])/float64(count), float64(stepCounts[fetch.StepBusy])/float64(count))
	return sorted[count*99/100]
}

// With 200 nodes and the other defaults, this is half of "scenario tip --nodes 400" with unlimited CPU.
func TestCrowdThatFollowsTheTipMeetsLatencyPromise(t *testing.T) {
	if *crowdNodeCount == 0 {
		t.Skip("it takes minutes; set -crowd-nodes 200")
	}
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		initialCount := crowdDepth + *crowdCount*(*crowdStep-1)
		m := startCrowdMesh(t, mesh, initialCount+*crowdCount)
		for range initialCount {
			m.publishBlock()
			time.Sleep(blockInterval)
		}
		time.Sleep(slotStatusAge)
		m.warmUpWallets(int(float64(*crowdRate) * crowdDuration.Seconds()))
		m.silenceNodes()
		for index := range *crowdCount {
			endTime := time.Now().Add(blockInterval)
			if p99 := m.measureCrowd(index * *crowdStep); index > 0 && p99 > 2*time.Second {
				t.Errorf("p99 of crowd %d is %v, expected at most 2 s", index, p99)
			}
			m.publishBlock()
			time.Sleep(time.Until(endTime))
		}
	})
}
