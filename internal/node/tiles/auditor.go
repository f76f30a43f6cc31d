package tiles

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// auditInterval is the mean time between the blocks that one node audits. At
// this pace 50,000 nodes check 21 million blocks in 3 days.
const auditInterval = 10 * time.Minute

// Auditor is a node's coverage audit.
type Auditor struct {
	Node
	// AuditedCount is the blocks that were checked, and MissingCount those of which no copy was found.
	AuditedCount, MissingCount atomic.Uint64
}

// Run checks the blocks of the node's tiles, one at a time. A
// record's own holders cannot report that it is lost, or that they stopped
// repairing it; a tile names every block, so its holders can.
func (a *Auditor) Run(ctx context.Context) {
	cursor := uint64(rand.Uint32())
	for timing.Sleep(ctx, auditInterval/2+rand.N(auditInterval)) {
		var tileIDs []content.ID
		for index := range a.Archive.GetState().Version().Size / commitment.TileSize {
			if id := content.TileID(index); a.Archive.Has(id) {
				tileIDs = append(tileIDs, id)
			}
		}
		cursor++
		if len(tileIDs) == 0 {
			continue
		}
		if tile, err := a.Archive.ReadRecord(tileIDs[cursor/commitment.TileSize%uint64(len(tileIDs))]); err == nil {
			a.AuditBlock(ctx, commitment.SplitHashes(tile.Payload)[cursor%commitment.TileSize])
		}
	}
}

// AuditBlock fetches a block and challenges its owners. If too few pass, it
// places enough copies for the new holders' own repair to take over.
func (a *Auditor) AuditBlock(ctx context.Context, hash ledger.Hash) {
	a.AuditedCount.Add(1)
	key := content.Key{Kind: content.KindBlock, Reference: content.ByHash(hash)}
	block, err := a.Fetch(ctx, fetch.Request{Key: key, Purpose: wire.PurposeBulk})
	if err != nil {
		if ctx.Err() == nil && a.Table.CountUsable(time.Now()) > 0 {
			a.MissingCount.Add(1)
			a.Logger.Warn("the coverage audit found no copy of a committed block", "hash", hash, "error", err)
		}
		return
	}
	a.ensureSaved(ctx, replication.NewMemoryItem(block.BuildRecord(), record.GetCanonicalBlock(block.Block)))
}
