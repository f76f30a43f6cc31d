package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// auditInterval is the mean time between the blocks that one node audits. At
// this pace 50,000 nodes check 21 million blocks in a day.
const auditInterval = 200 * time.Second

// auditCoverage checks the blocks of the node's tiles, one at a time. A
// record's own holders cannot report that it is lost, or that they stopped
// repairing it; a tile names every block, so its holders can.
func (r *Repairer) auditCoverage(ctx context.Context) {
	cursor := uint64(rand.Uint32())
	for timing.Sleep(ctx, auditInterval/2+rand.N(auditInterval)) {
		var tileIDs []content.ID
		for index := range r.Archive.GetState().Version().Size / commitment.TileSize {
			if id := content.TileID(index); r.Archive.Has(id) {
				tileIDs = append(tileIDs, id)
			}
		}
		if cursor++; len(tileIDs) == 0 {
			continue
		}
		if tile, err := r.Archive.ReadRecord(tileIDs[cursor/commitment.TileSize%uint64(len(tileIDs))]); err == nil {
			r.AuditBlock(ctx, commitment.SplitHashes(tile.Payload)[cursor%commitment.TileSize])
		}
	}
}

// AuditBlock counts the copies of a block. If there are too few, it places
// enough for the new holders' own repair to take over.
func (r *Repairer) AuditBlock(ctx context.Context, hash ledger.Hash) {
	r.Counters.AuditedCount.Add(1)
	view := r.newView()
	copyCount, candidates := r.surveyCopies(ctx, content.BlockID(hash), view.GetMinCopies())
	if copyCount >= view.GetMinCopies() || len(candidates) == 0 {
		return
	}
	key := content.Key{Kind: content.KindBlock, Reference: content.ByHash(hash)}
	block, err := r.Fetch(ctx, fetch.Request{Key: key, Purpose: wire.PurposeBulk})
	if err != nil {
		r.Counters.MissingCount.Add(1)
		r.Logger.Warn("the coverage audit found no copy of a committed block", "hash", hash, "error", err)
		return
	}
	item := replication.NewMemoryItem(block.BuildRecord(), record.GetCanonicalBlock(block.Block))
	for _, peer := range candidates {
		result, err := r.Sender.Offer(ctx, peer, r.Archive.GetState(), []replication.Item{item}, true)
		if err == nil && result.Outcomes[0] == replication.OutcomeConfirmed {
			copyCount++
		}
		if copyCount >= view.GetMinCopies() {
			return
		}
	}
}

// surveyCopies asks the nodes closest to id until expectedCount claim a copy.
// It also returns those that cover id and lack it, closest first.
func (r *Repairer) surveyCopies(ctx context.Context, id content.ID, expectedCount int) (copyCount int, candidates []wire.Contact) {
	subnets := placement.SubnetCounter{Limits: r.Network.SubnetLimits}
	for peers := range slices.Chunk(r.lookUpPeers(ctx, id.Position(), placement.MaxOwnerRank), expectedCount) {
		replies := make([]*wire.InventoryReply, len(peers))
		var inquiries sync.WaitGroup
		for index, peer := range peers {
			inquiries.Go(func() { replies[index], _ = r.askInventory(ctx, peer, []store.Entry{{ID: id}}) })
		}
		inquiries.Wait()
		for index, reply := range replies {
			switch peer := peers[index]; {
			case reply == nil || peer.Position^id.Position() > reply.Status.Radius || !subnets.Admit(peer.Address.Addr()):
			case reply.IsHeld[0]:
				copyCount++
			default:
				candidates = append(candidates, peer)
			}
		}
		if copyCount >= expectedCount {
			break
		}
	}
	return copyCount, candidates
}
