package slots

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// A block stays for depthMargin blocks beyond wire.SlotDepth, for clients whose checkpoint is a minute old.
	depthMargin = 8
	// maxHeldSize is the memory of a slot. It fits the whole window while blocks average under 1.5 MB.
	maxHeldSize = 26 << 20
	// maxActiveFills lets a burst of blocks overlap the waits of its fills, and an unavailable block delay no other.
	// Each takes about 8 times the size of its block in memory.
	maxActiveFills = 2
	// A failed fill is repeated after minRetryDelay, which doubles up to maxRetryDoublings times, to 2 minutes.
	minRetryDelay     = 2 * time.Second
	maxRetryDoublings = 6
	// ownerDelay exceeds the time from a checkpoint until the bridge has sent its block to an owner.
	ownerDelay = 3 * time.Second
	// A checkpoint that replaces the whole window shows an import of history. Its blocks are
	// fetched only if no further one does so within importDelay.
	importDelay = 5 * time.Second
	// spreadTime is how long a new block takes from its checkpoint to nearly all nodes of its slot, in a mesh of
	// 50,000 nodes under load. Caches that are invited earlier complete no sooner than the slot.
	spreadTime = 5 * time.Second
)

// block is one block of the node's slot.
type block struct {
	number uint64
	hash   ledger.Hash
	id     content.ID
	// entry is the complete copy, or nil.
	entry *cache.Entry
	// isStored is true if the node has the block on disk, and needs no copy.
	isStored bool
	// isSkipped is true if the node will not fetch the block, or has dropped it for space.
	isSkipped bool

	// fill, sources and cancelFill are set while a fill runs.
	fill       *cache.Fill
	sources    *sources
	cancelFill context.CancelFunc
	// dueTime is the earliest start of the next fill.
	dueTime      time.Time
	failureCount int
}

func (b *block) isHeld() bool { return b.entry != nil || b.isStored }

// window decides which blocks of its slot a node fetches, keeps and advertises.
// It does no I/O, and is not safe for concurrent use.
type window struct {
	slot int
	// firstNumber is the first block that was new while the node ran. It fetches no earlier one.
	firstNumber uint64
	// blocks are in ascending order of number.
	blocks                     []*block
	committedCount, blockCount uint64
	// The blocks from firstSpreadingNumber on, of any slot, are on their way into their slots until spreadEnd.
	firstSpreadingNumber uint64
	spreadEnd            time.Time
	// checkpoint is that of the latest state, or nil.
	checkpoint *commitment.Checkpoint
}

// applyState returns the blocks that have left the window, or that a reorganization has replaced.
// isOwned reports whether a block will be offered to the node anyway.
func (w *window) applyState(state *commitment.State, isOwned func(content.ID) bool, now time.Time) (removed []*block) {
	checkpoint := state.Checkpoint()
	isImport := checkpoint.BlockCount() > max(w.blockCount, w.firstNumber)+wire.SlotDepth
	w.observeCheckpoint(checkpoint, now)
	w.committedCount = checkpoint.CommittedCount()
	w.blockCount = checkpoint.BlockCount()
	removed = w.blocks
	w.blocks = nil
	oldestNumber := w.committedCount - min(w.committedCount, wire.SlotDepth+depthMargin)
	for number := max(w.firstNumber, oldestNumber); number < w.blockCount; number++ {
		if wire.GetBlockSlot(number) != w.slot {
			continue
		}
		hash, _ := state.GetSignedHash(number)
		if index := slices.IndexFunc(removed, func(known *block) bool { return known.hash == hash }); index >= 0 {
			w.blocks = append(w.blocks, removed[index])
			removed = slices.Delete(removed, index, index+1)
			continue
		}
		added := &block{number: number, hash: hash, id: content.BlockID(hash), dueTime: now}
		if isImport {
			added.dueTime = now.Add(importDelay)
		} else if isOwned(added.id) {
			added.dueTime = now.Add(ownerDelay)
		}
		w.blocks = append(w.blocks, added)
	}
	return removed
}

// observeCheckpoint notes the blocks that checkpoint adds, or that a reorganization has replaced.
func (w *window) observeCheckpoint(checkpoint *commitment.Checkpoint, now time.Time) {
	knownCount := max(w.blockCount, w.firstNumber)
	if w.checkpoint != nil && len(w.checkpoint.Unconfirmed) > 0 {
		knownCount = checkpoint.CountSharedBlocks(w.checkpoint)
	}
	w.checkpoint = checkpoint
	if blockCount := checkpoint.BlockCount(); blockCount > knownCount {
		w.firstSpreadingNumber = max(knownCount, blockCount-min(blockCount, wire.SlotCount))
		w.spreadEnd = now.Add(spreadTime)
	}
}

// findBlock returns nil if the window lacks the block id.
func (w *window) findBlock(id content.ID) *block {
	if index := slices.IndexFunc(w.blocks, func(known *block) bool { return known.id == id }); index >= 0 {
		return w.blocks[index]
	}
	return nil
}

// skipMissingBlocks gives up the blocks whose fill is not running, so a node that resumes its slot fetches no backlog.
func (w *window) skipMissingBlocks() {
	for _, known := range w.blocks {
		known.isSkipped = known.isSkipped || !known.isHeld() && known.fill == nil
	}
}

// selectFill returns the newest block whose fill may start at now. If there is none,
// it returns when there will be one, or zero if that needs an event.
func (w *window) selectFill(now time.Time) (selected *block, dueTime time.Time) {
	activeCount := 0
	for _, known := range w.blocks {
		switch {
		case known.fill != nil:
			activeCount++
		case known.isHeld() || known.isSkipped:
		case !now.Before(known.dueTime):
			selected = known
		case dueTime.IsZero() || known.dueTime.Before(dueTime):
			dueTime = known.dueTime
		}
	}
	if activeCount >= maxActiveFills {
		return nil, time.Time{}
	}
	return selected, dueTime
}

// finishFill stores the result of the fill of filled, which is nil after a failure, and drops the oldest blocks beyond
// maxHeldSize.
func (w *window) finishFill(filled *block, entry *cache.Entry, now time.Time) {
	filled.fill = nil
	filled.sources = nil
	filled.cancelFill = nil
	if filled.entry = entry; entry == nil {
		filled.dueTime = now.Add(minRetryDelay << min(filled.failureCount, maxRetryDoublings))
		filled.failureCount++
	}
	heldSize := 0
	for _, known := range slices.Backward(w.blocks) {
		if known.entry != nil {
			heldSize += known.entry.GetSize()
		}
		if heldSize > maxHeldSize {
			known.entry = nil
			known.isSkipped = true
		}
	}
}

// computeStart returns the number after the newest gap. The slot's latest block is no gap during its first
// fill, because peers keep a status for minutes, and would otherwise stop referring to all earlier blocks.
func (w *window) computeStart() wire.SlotStart {
	for _, known := range slices.Backward(w.blocks) {
		isArriving := !known.isSkipped && known.failureCount == 0 && known.number+wire.SlotCount >= w.committedCount
		if !known.isHeld() && !isArriving {
			return wire.NewSlotStart(known.number + 1)
		}
	}
	return wire.NewSlotStart(w.firstNumber)
}
