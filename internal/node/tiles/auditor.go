package tiles

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// auditInterval is the mean time between the blocks that one node audits. At
// this pace 50,000 nodes check 21 million blocks in 3 days.
const auditInterval = 10 * time.Minute

// Auditor is a node's coverage audit.
type Auditor struct {
	Node
	Endpoint *transport.Endpoint
	Sender   *replication.Sender
	// LookUpPeers returns up to count other nodes, closest to position first.
	LookUpPeers func(ctx context.Context, position uint64, count int) []wire.Contact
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
	items := []replication.Item{replication.NewMemoryItem(block.BuildRecord(), record.GetCanonicalBlock(block.Block))}
	subnets, copyCount := placement.SubnetCounter{Limits: a.Network.SubnetLimits}, 0
	for _, peer := range a.LookUpPeers(ctx, content.BlockID(hash).Position(), placement.MaxOwnerRank) {
		if copyCount == network.SavedCopies {
			return
		}
		if subnets.HasRoom(peer.Address.Addr()) && a.ensureCopy(ctx, peer, items) {
			subnets.Add(peer.Address.Addr())
			copyCount++
		}
	}
}

// ensureCopy reports whether peer proves that it holds the one item, if need be after an offer.
func (a *Auditor) ensureCopy(ctx context.Context, peer wire.Contact, items []replication.Item) bool {
	result, err := replication.Challenge(ctx, a.Endpoint, peer, items)
	isCovered := peer.Position^items[0].Describe().ID.Position() <= result.Status.Radius
	if err == nil && result.Outcomes[0] == replication.OutcomeDeclined && isCovered {
		result, err = a.Sender.Offer(ctx, peer, a.Archive.GetState(), items, true)
	}
	return err == nil && result.Outcomes[0] == replication.OutcomeConfirmed
}
