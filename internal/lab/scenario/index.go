package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/recovery"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// watcherCount wallets of each kind follow the head.
	watcherCount = 4
	// blocksPerDay is that of Ethereum.
	blocksPerDay = 7200
	// A watcher's bytes count from its second block of each slot on, when it knows the slots' nodes.
	watcherWarmUpBlockCount = wire.SlotCount
)

// idleAddress has no transaction.
var idleAddress = common.Address{1}

var indexScenario = Scenario{
	Name:    "index",
	Summary: "Cellular wallets watch addresses and query the transaction index, with 30% of the nodes silenced",
	SetDefaults: func(o *Options) {
		o.HasIndex = true
		o.Link = netsim.Field
		o.NodeCount = 128 // With fewer, the outage would end the slots.
		o.Source.HasTransfers = true
		// The last day then has two runs of 4,096 blocks and eight of 256, as on average. Their blocks are small, which
		// shortens a proof by 8 hashes.
		o.Source.BlockCount = 2<<12 + 8<<8
		o.Source.BlockSize = 4000
		o.Source.RecentCount = 8
		o.Source.LiveBlockSize = recovery.LargeBlockSize
		o.Duration = 10 * time.Minute
	},
	Script: func(h *Harness) {
		h.WaitUntilPublished()
		h.waitUntilIndexed()
		first := h.ReadBridgeStatus().CommittedCount
		payee := h.selectPayee()
		h.StartLoad(WithReplayArguments("--client-type=" + history.TypeNative))
		h.PauseProcesses(h.PickNodes(outageFraction))
		h.MarkFault()
		start := h.ReadCounters()
		h.measureWatchers(payee)
		increase := h.ReadCounters().Subtract(start)
		runSeconds := increase.ComputeSum("nuvola_index_run_nanoseconds_total") / float64(time.Second)
		h.Report("ms per computed run", 1000*runSeconds/increase.ComputeSum("nuvola_index_runs_total"))
		h.Report("% of a core per live node for runs",
			100*runSeconds/h.Options.Duration.Seconds()/((1-outageFraction)*float64(h.Options.NodeCount)))
		h.WaitForLoad()
		h.measureIndexQueries(first)
	},
}

// scanBlock returns the hash and the addresses of each transaction of a block of the source.
func (h *Harness) scanBlock(
	ctx context.Context,
	number uint64,
) (hashes []ledger.Hash, addresses [][]common.Address, err error) {
	piece, err := h.oracle.ReadPiece(ctx, content.KindBlock, number, time.Now())
	if err != nil {
		return nil, nil, err
	}
	body, bodyErr := ledger.DecodeBody(piece.Body)
	receipts, receiptsErr := ledger.DecodeReceipts(piece.Receipts)
	if err := errors.Join(bodyErr, receiptsErr); err != nil {
		return nil, nil, err
	}
	for offset, transaction := range body.Transactions {
		hashes = append(hashes, transaction.Hash())
		addresses = append(addresses, index.ListAddresses(transaction, receipts[offset]))
	}
	return hashes, addresses, nil
}

// waitUntilIndexed waits until every initial block is in a signed run, and all stored runs are saved.
func (h *Harness) waitUntilIndexed() {
	h.RunStep("index the initial blocks", func(ctx context.Context) error {
		for {
			if status := h.ReadBridgeStatus(); status.UnstoredCount == 0 && status.UnindexedCount <= 1 {
				return nil // The newest block is often still being signed.
			}
			if !timing.Sleep(ctx, time.Second) {
				return ctx.Err()
			}
		}
	})
}

// selectPayee returns an address that has a transaction in about every second large block.
func (h *Harness) selectPayee() (selected common.Address) {
	const sampleBlockCount = 8
	h.RunStep("select an address", func(ctx context.Context) error {
		counts := map[common.Address]int{}
		for number := h.BlockCount - sampleBlockCount; number < h.BlockCount; number++ {
			_, addresses, err := h.scanBlock(ctx, number)
			if err != nil {
				return err
			}
			for _, touched := range addresses {
				counts[touched[0]]++
			}
		}
		for address, count := range counts {
			if count == sampleBlockCount/2 && address.Cmp(selected) > 0 {
				selected = address
			}
		}
		return nil
	})
	return selected
}

// newCellularWallet returns a wallet on a cellular link, in a random region if the mesh has regions.
func (h *Harness) newCellularWallet(confirmations *uint64) (*replay.Wallet, error) {
	factory := &replay.Factory{NetworkFile: h.networkFile, Link: netsim.Cellular, Confirmations: confirmations}
	if h.Options.Link.IsField {
		factory.Link = h.Options.Link
	}
	for {
		wallet, err := factory.NewWallet(h.random.Int64N(workload.FirstCarrierClient))
		if err != nil || wallet.Link.Downlink == netsim.Cellular.Downlink {
			return wallet, err
		}
		_ = wallet.Close() // It has no file to write.
	}
}

// watchSamples is what the watchers with one number of confirmations have seen.
type watchSamples struct {
	mutex sync.Mutex
	// headTimes has the first arrival of each head at any wallet that follows only heads.
	headTimes map[ledger.Hash]time.Time
	payments  []paymentSample
	// megabytesPerDay has one element for each watcher of an idle address, and headMegabytesPerDay for each other
	// wallet.
	megabytesPerDay, headMegabytesPerDay []float64
	errorCount                           int
}

type paymentSample struct {
	blockHash ledger.Hash
	time      time.Time
}

func (s *watchSamples) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

// byteMeter extrapolates the bytes of a wallet, in both directions, to a day.
type byteMeter struct {
	wallet                *replay.Wallet
	blockCount            int
	startBytes, lastBytes uint64
}

func (m *byteMeter) observeBlock() {
	stats := m.wallet.GetStats()
	m.lastBytes = stats.SentBytes + stats.ReceivedBytes
	if m.blockCount++; m.blockCount == watcherWarmUpBlockCount {
		m.startBytes = m.lastBytes
	}
}

func (m *byteMeter) computeMegabytesPerDay() float64 {
	return float64(
		m.lastBytes-m.startBytes,
	) / float64(
		max(m.blockCount-watcherWarmUpBlockCount, 0),
	) * blocksPerDay / 1e6
}

func (s *watchSamples) followHeads(ctx context.Context, wallet *replay.Wallet) {
	meter := byteMeter{wallet: wallet}
	for head, err := range wallet.SubscribeHeads(ctx) {
		if err == nil {
			meter.observeBlock()
			s.update(func() {
				if _, isKnown := s.headTimes[head.Hash]; !isKnown {
					s.headTimes[head.Hash] = time.Now()
				}
			})
		}
	}
	s.update(func() { s.headMegabytesPerDay = append(s.headMegabytesPerDay, meter.computeMegabytesPerDay()) })
}

func (s *watchSamples) followAddress(ctx context.Context, wallet *replay.Wallet, address common.Address, isIdle bool) {
	meter := byteMeter{wallet: wallet}
	for block, err := range wallet.SubscribeAddress(ctx, address, content.Latest()) {
		if err != nil {
			s.update(func() { s.errorCount++ })
			continue
		}
		// The first block was the head before the wallet started.
		if meter.observeBlock(); meter.blockCount > 1 && len(block.Transactions) > 0 {
			s.update(func() { s.payments = append(s.payments, paymentSample{block.Hash, time.Now()}) })
		}
	}
	if isIdle {
		s.update(func() { s.megabytesPerDay = append(s.megabytesPerDay, meter.computeMegabytesPerDay()) })
	}
}

// measureWatchers runs wallets with 0 and with the default confirmations until the load ends.
func (h *Harness) measureWatchers(payee common.Address) {
	confirmationCounts := []uint64{commitment.PendingConfirmations, 0}
	samples := make([]watchSamples, len(confirmationCounts))
	h.RunStep("watch addresses", func(ctx context.Context) error {
		var watchers sync.WaitGroup
		defer watchers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for group := range samples {
			s := &samples[group]
			s.headTimes = map[ledger.Hash]time.Time{}
			for _, follow := range slices.Repeat([]func(*replay.Wallet){
				func(wallet *replay.Wallet) { s.followHeads(ctx, wallet) },
				func(wallet *replay.Wallet) { s.followAddress(ctx, wallet, payee, false) },
				func(wallet *replay.Wallet) { s.followAddress(ctx, wallet, idleAddress, true) },
			}, watcherCount) {
				wallet, err := h.newCellularWallet(&confirmationCounts[group])
				if err != nil {
					return err
				}
				watchers.Go(func() {
					defer wallet.Close()
					follow(wallet)
				})
			}
		}
		h.SleepUntilLoadTime(h.Options.Duration)
		return nil
	})
	for group := range samples {
		h.reportWatchers(fmt.Sprintf("%d confirmations", confirmationCounts[group]), &samples[group])
	}
}

func (h *Harness) reportWatchers(name string, s *watchSamples) {
	var delays []float64
	for _, payment := range s.payments {
		if headTime, isKnown := s.headTimes[payment.blockHash]; isKnown {
			delays = append(delays, float64(payment.time.Sub(headTime).Milliseconds()))
		}
	}
	h.Report(name+": payments shown", float64(len(delays)))
	h.Report(name+": errors of subscriptions", float64(s.errorCount))
	h.requireSamples("ms from the head to its payment, "+name, delays, 3000)
	h.requireSamples("MB a day to watch an address, "+name, s.megabytesPerDay, 40)
	h.Report("p50 MB a day for the heads alone, "+name, float64(history.ComputeQuantiles(s.headMegabytesPerDay).P50))
}
