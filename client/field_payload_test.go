package client_test

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// The ledger has the three bands of "scenario production": large blocks that have left their slots, small ones, and
// large ones in slots. The sizes are those of a compressed piece.
const (
	ownedBlockCount, slotBlockCount = 24, 32
	firstSlotBlock                  = ownedBlockCount + wire.SlotDepth
	largePieceSize, smallPieceSize  = 450_000, 30_000
	pieceSizeSigma                  = 0.45
	// payloadRate is the payload fetches per node and second, which are half of all.
	payloadRate = 0.3
)

func (m *fieldMesh) drawPayloadBlock(number int) ledger.Block {
	size := float64(largePieceSize)
	if number >= ownedBlockCount && number < firstSlotBlock {
		size = smallPieceSize
	}
	size *= math.Exp(pieceSizeSigma*m.random.NormFloat64() - pieceSizeSigma*pieceSizeSigma/2)
	return testmesh.NewSegmentedBlock(m.t, number, int(size))
}

func (m *fieldMesh) drawPayloadNumber() (band string, number int) {
	switch m.random.IntN(4) {
	case 0:
		return "owned", m.random.IntN(ownedBlockCount)
	case 1:
		return "small", ownedBlockCount + m.random.IntN(wire.SlotDepth)
	default:
		return "slot", firstSlotBlock + m.random.IntN(slotBlockCount)
	}
}

// describeNode returns the region and the uplink of the node at address.
func (m *fieldMesh) describeNode(address netip.AddrPort) string {
	index := slices.IndexFunc(m.Nodes, func(listed *testmesh.Node) bool { return listed.Address == address })
	if index < 0 {
		return "bootnode"
	}
	return fmt.Sprintf("%c%-3d %3d Mbit/s", m.link.GetRegion(address.Addr()), index, m.uplinks[index]/netsim.Mbit)
}

// startPayloadFetch draws a request, and adds its sample under age. It takes over the locked wallet.turn.
func (m *fieldMesh) startPayloadFetch(fetching *sync.WaitGroup, age string, wallet fieldWallet) {
	band, number := m.drawPayloadNumber()
	reference := content.ByNumber(uint64(number))
	if m.random.IntN(3) == 0 {
		reference = content.ByHash(m.history.Hashes[number])
	}
	fetching.Go(func() {
		defer wallet.turn.Unlock()
		var steps strings.Builder
		ctx := client.WithTrace(m.t.Context(), func(event client.TraceEvent) {
			peer := m.describeNode(event.Address)
			fmt.Fprintf(&steps, "\n%4d ms %s %s", event.Elapsed.Milliseconds(), peer, event.Step)
		})
		initial := wallet.GetStats()
		startTime := time.Now()
		if _, err := wallet.Fetch(ctx, content.KindBody, reference); err != nil {
			m.t.Error(err)
		}
		latency := time.Since(startTime).Round(time.Millisecond)
		size := len(m.history.Blocks[number].Body)
		if latency > *fieldTraceLimit && wallet.class == netsim.ClassWifi {
			m.t.Logf("%s wallet in %c, %s block, %d kB, %.12v: %v%s",
				age, m.link.GetRegion(wallet.host), band, size/1000, reference, latency, &steps)
		}
		final := wallet.GetStats()
		requestCount := final.SentRequestCount - initial.SentRequestCount
		m.addSample(wallet.class, latency, requestCount)
		m.addSample(wallet.class+", "+age, latency, requestCount)
		if wallet.class == netsim.ClassWifi {
			m.addSample(wallet.class+", "+band, latency, requestCount)
			region := m.link.GetRegion(wallet.host)
			m.addSample(fmt.Sprintf("%s, region %c, %s", wallet.class, region, age), latency, requestCount)
		}
	})
}

// measurePayloads runs five fetches for each of wallets, so that a fifth are a wallet's first.
func (m *fieldMesh) measurePayloads(wallets []fieldWallet) {
	const fetchesPerWallet, renewalInterval = 5, 500
	var fetching sync.WaitGroup
	for index := range fetchesPerWallet * len(wallets) {
		if index%renewalInterval == 0 {
			fetching.Go(m.renewCheckpoint)
		}
		age, wallet := "new", wallets[index/fetchesPerWallet]
		if index%fetchesPerWallet > 0 {
			age, wallet = "returning", wallets[m.random.IntN(index/fetchesPerWallet+1)]
		}
		if wallet.turn.TryLock() {
			m.startPayloadFetch(&fetching, age, wallet)
		}
		time.Sleep(time.Duration(m.random.ExpFloat64() / payloadRate / float64(len(m.Nodes)) * float64(time.Second)))
	}
	fetching.Wait()
}

// Wallets fetch bodies at the load of "scenario production", from the moment that 30% of the nodes fall silent.
func TestPayloadsOnFieldLinks(t *testing.T) {
	if *fieldNodeCount == 0 {
		t.Skip("it is a measurement; set -field-nodes 320")
	}
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startFieldMesh(t, mesh, true)
		const blockCount = firstSlotBlock + slotBlockCount
		m.history = testmesh.BuildLedger(t, mesh.Signers, blockCount, blockCount, m.drawPayloadBlock)
		m.finalCount = blockCount - slotBlockCount*2/3
		m.publishBlocks(0, firstSlotBlock)
		m.publishNewBlocks(firstSlotBlock)
		m.listSeeds()
		m.startOutage()
		wallets := m.createWallets()
		m.measurePayloads(wallets)
		m.logRows()
		var receivedSize uint64
		for _, wallet := range wallets {
			receivedSize += wallet.GetStats().ReceivedBytes
		}
		t.Logf("the wallets received %d MB", receivedSize/1e6)
	})
}
