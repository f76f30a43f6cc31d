package node

import (
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/runs"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

// buildRuns builds the part that serves the transaction index. It needs the node's slot.
func (n *node) buildRuns() *runs.Keeper {
	return runs.New(runs.Node{
		Endpoint:     n.endpoint,
		Table:        n.table,
		Signers:      n.archive.Keeper.Signers,
		Setting:      n.config.Network.TransactionIndex,
		GetState:     n.archive.GetState,
		ReadBlock:    func(id content.ID) *record.Record { return n.server.ReadWholeBlock(id) },
		GetSlotStart: n.recent.Slots.GetStart,
		RefreshPeers: n.recent.RefreshPeers,
	})
}

// addRunMetrics registers the coverage and the cost of the transaction index.
func (n *node) addRunMetrics(
	addCounter func(name, help string, read func() uint64), addGauge func(name, help string, read func() float64),
) {
	keeper := n.recent.Runs
	addGauge("nuvola_index_roots", "Signed roots of single-block runs that the node has.",
		func() float64 { return float64(keeper.CountRoots()) })
	addCounter("nuvola_index_runs_total", "Runs that the node has computed.", keeper.BuiltCount.Load)
	addCounter("nuvola_index_run_nanoseconds_total", "Time spent computing runs.", keeper.BuildNanoseconds.Load)
	addCounter("nuvola_index_mismatches_total", "Computed runs whose root differs from the signed one.",
		keeper.MismatchCount.Load)
	addGauge("nuvola_index_stored_blocks", "Blocks in the saved runs whose roots the node has.",
		func() float64 { return float64(n.pages.CountCoveredBlocks()) })
	addGauge("nuvola_index_pages", "Pages of stored runs that the node holds.",
		func() float64 { return float64(n.pages.CountPages()) })
	addGauge("nuvola_index_page_bytes", "Disk space of those pages, and of the roots.",
		func() float64 { return float64(n.archive.GetPageUsage().Bytes) })
	addCounter("nuvola_index_page_buckets_total", "Buckets proven from pages.", n.pages.ServedCount.Load)
	addCounter("nuvola_index_sent_pages_total", "Pages sent for repair.", n.pages.SentCount.Load)
}
