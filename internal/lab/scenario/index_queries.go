package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// lookupCount new wallets look up a transaction of the last day, which gives a p99.
	lookupCount = 300
	// maxConcurrentQueryCount wallets take less than a core.
	maxConcurrentQueryCount = 6
	// indexQueryCount new wallets make each other kind of query.
	indexQueryCount = 20
	// historyLength is the number of transactions of the address whose history has a target.
	historyLength = 100
)

// errWrongAnswer ends the scenario, whereas other errors of a query only count as failures.
var errWrongAnswer = errors.New("the result differs from the scan")

// ledgerScan is what the index should say about the first blocks of the source.
type ledgerScan struct {
	// hashes has those of the transactions of each block.
	hashes    [][]ledger.Hash
	histories map[common.Address][]ledger.Hash
}

func (h *Harness) scanLedger(blockCount uint64) ledgerScan {
	scan := ledgerScan{histories: map[common.Address][]ledger.Hash{}}
	h.RunStep("scan all blocks", func(ctx context.Context) error {
		for number := range blockCount {
			hashes, addresses, err := h.scanBlock(ctx, number)
			if err != nil {
				return err
			}
			scan.hashes = append(scan.hashes, hashes)
			for offset, touched := range addresses {
				slices.SortFunc(touched, common.Address.Cmp)
				for _, address := range slices.Compact(touched) {
					scan.histories[address] = append(scan.histories[address], hashes[offset])
				}
			}
		}
		return nil
	})
	return scan
}

// selectAddress returns the address whose number of transactions is closest to historyLength.
func (s ledgerScan) selectAddress() common.Address {
	getDistance := func(address common.Address) int {
		return max(len(s.histories[address])-historyLength, historyLength-len(s.histories[address]))
	}
	return slices.MinFunc(slices.Collect(maps.Keys(s.histories)), func(a, b common.Address) int {
		return cmp.Or(getDistance(a)-getDistance(b), a.Cmp(b))
	})
}

type indexQuery func(context.Context, *client.Client, *rand.Rand) error

// newLookup returns the query for a random transaction of a random block from first on.
func (s ledgerScan) newLookup(first uint64) indexQuery {
	return func(ctx context.Context, wallet *client.Client, random *rand.Rand) error {
		var number uint64
		var hashes []ledger.Hash
		for len(hashes) == 0 {
			number = first + random.Uint64N(uint64(len(s.hashes))-first)
			hashes = s.hashes[number]
		}
		offset := random.IntN(len(hashes))
		piece, err := wallet.FindTransaction(ctx, hashes[offset])
		if errors.Is(err, client.ErrTransactionNotFound) ||
			err == nil && (piece.Number != number || piece.Item.Index != uint64(offset)) {
			return errWrongAnswer
		}
		return err
	}
}

func lookUpUnknownHash(ctx context.Context, wallet *client.Client, _ *rand.Rand) error {
	switch _, err := wallet.FindTransaction(ctx, ledger.Hash{1}); {
	case err == nil:
		return errWrongAnswer
	case errors.Is(err, client.ErrTransactionNotFound):
		return nil
	default:
		return err
	}
}

func (s ledgerScan) newHistoryQuery(address common.Address) indexQuery {
	return func(ctx context.Context, wallet *client.Client, _ *rand.Rand) error {
		fetched, err := wallet.FetchHistory(ctx, address, 0, content.ByNumber(uint64(len(s.hashes)-1)))
		if err != nil {
			return err
		}
		var hashes []ledger.Hash
		for _, block := range fetched.Blocks {
			for _, listed := range block.Transactions {
				hashes = append(hashes, listed.Transaction.Hash())
			}
		}
		if !slices.Equal(hashes, s.histories[address]) {
			return errWrongAnswer
		}
		return nil
	}
}

// measureIndexQueries compares the queries of new wallets with a scan of all blocks. Those from firstNew on have
// appeared during the scenario.
func (h *Harness) measureIndexQueries(firstNew uint64) {
	// The bridge counts the unconfirmed blocks too.
	blockCount := h.ReadBridgeStatus().CommittedCount - commitment.PendingConfirmations
	scan := h.scanLedger(blockCount)
	h.Report("blocks in the index", float64(blockCount))

	name := "a transaction of the last day"
	lookup := scan.newLookup(blockCount - min(blockCount, blocksPerDay))
	latencies, kilobytes := h.measureQuery(name, lookupCount, lookup)
	h.requireSamples("ms for "+name, latencies, 1500)
	h.requireSamples("kB for "+name, kilobytes, 80)

	address := scan.selectAddress()
	name = fmt.Sprintf("a history of %d transactions", len(scan.histories[address]))
	latencies, kilobytes = h.measureQuery(name, indexQueryCount, scan.newHistoryQuery(address))
	h.requireSamples("ms for "+name, latencies, 3000)
	h.requireSamples("kB for "+name, kilobytes, 1000)

	h.reportQuery("a transaction of the new blocks", scan.newLookup(min(firstNew, blockCount-1)))
	h.reportQuery("an unknown hash", lookUpUnknownHash)
	h.reportQuery("the history of an idle address", scan.newHistoryQuery(idleAddress))
}

func (h *Harness) reportQuery(name string, query indexQuery) {
	if latencies, kilobytes := h.measureQuery(name, indexQueryCount, query); len(latencies) > 0 {
		h.Report("p50 ms for "+name, float64(history.ComputeQuantiles(latencies).P50))
		h.Report("maximum ms for "+name, slices.Max(latencies))
		h.Report("p50 kB for "+name, float64(history.ComputeQuantiles(kilobytes).P50))
	}
}

// measureQuery runs query in each of walletCount new wallets, and requires that none fails.
func (h *Harness) measureQuery(name string, walletCount int, query indexQuery) (latencies, kilobytes []float64) {
	h.RunStep("query "+name, func(ctx context.Context) error {
		var mutex sync.Mutex
		var queries errgroup.Group
		queries.SetLimit(maxConcurrentQueryCount)
		for range walletCount {
			wallet, err := h.newCellularWallet(nil)
			if err != nil {
				return errors.Join(err, queries.Wait())
			}
			random := rand.New(rand.NewPCG(h.random.Uint64(), 0))
			queries.Go(func() error {
				defer wallet.Close()
				startTime := time.Now()
				err := query(ctx, wallet.Client, random)
				latency := time.Since(startTime)
				stats := wallet.GetStats()
				mutex.Lock()
				defer mutex.Unlock()
				switch {
				case errors.Is(err, errWrongAnswer):
					return err
				case err != nil:
					h.Logf("%s: %v", name, err)
				default:
					latencies = append(latencies, float64(latency.Milliseconds()))
					kilobytes = append(kilobytes, float64(stats.SentBytes+stats.ReceivedBytes)/1000)
				}
				return nil
			})
		}
		return queries.Wait()
	})
	h.Require("failed queries for "+name, float64(walletCount-len(latencies)), AtMost(0))
	return latencies, kilobytes
}
