package bridge

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// recordKey identifies a block by its number or a tile by its index.
type recordKey struct {
	number uint64
	isTile bool
}

func getTileKey(blockNumber uint64) recordKey {
	return recordKey{number: blockNumber / commitment.TileSize, isTile: true}
}

func (k recordKey) getFirstBlock() uint64 {
	if k.isTile {
		return k.number * commitment.TileSize
	}
	return k.number
}

// claim is one feeder's exclusive right to publish a record.
type claim struct {
	recordKey
	// hash is set only for a block whose tile was not full. Such a block has no
	// tile proof, so it can be offered only while the state lists this hash.
	hash ledger.Hash
	// isRevoked is set once the record must be claimed and read again.
	isRevoked atomic.Bool
	// tracker.mutex guards isSaved, and isSent, which means that the record was placed without a quorum.
	isSaved, isSent bool
}

// tracker holds the commitment state, the cursor and the claims above the
// cursor. It is safe for concurrent use.
//
// Invariant: every block of the range below the cursor is final and saved, and
// so is its tile if the tile was full when the cursor passed the block.
// A record outside the bridge's Selection counts as saved.
type tracker struct {
	blocks units.BlockRange
	state  observable[*commitment.State]

	mutex         sync.Mutex
	cursor        uint64
	claims        map[recordKey]*claim
	initialSize   uint64
	savedCount    uint64
	inFlightCount int
	ordering      ordering
	// hasSentClaims is false only if no claim has isSent.
	hasSentClaims bool
}

func newTracker(blocks units.BlockRange, cursor uint64) *tracker {
	return &tracker{blocks: blocks, cursor: cursor, savedCount: cursor - blocks.First, claims: map[recordKey]*claim{}}
}

var emptyState = new(commitment.State)

// getState returns a state that commits to every claim that is not revoked.
func (t *tracker) getState() *commitment.State {
	state, _ := t.state.getValue()
	return cmp.Or(state, emptyState)
}

// advanceState adopts state if it is newer, and revokes the claims that it invalidates.
func (t *tracker) advanceState(state *commitment.State) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.getState()
	if state.Version().Compare(previous.Version()) <= 0 {
		return
	}
	if previous.Checkpoint() == nil {
		t.initialSize = state.Version().Size
	}
	t.forgetDistantClaims()
	for _, claimed := range t.claims {
		isPlaced := claimed.isSaved || claimed.isSent
		if claimed.hash == (ledger.Hash{}) || isPlaced && claimed.number < previous.Version().Size {
			continue
		}
		if hash, _ := state.GetSignedHash(claimed.number); hash != claimed.hash {
			t.revokeClaim(claimed)
		}
	}
	t.state.setValue(state)
	t.advanceCursor()
}

func (t *tracker) revokeClaim(claimed *claim) {
	if claimed.isRevoked.Swap(true) {
		return
	}
	delete(t.claims, claimed.recordKey)
	if claimed.isSaved {
		t.savedCount--
	}
}

// getLiveStart returns the boundary between backfill and new blocks. Blocks that
// were final at the start are backfill, as is the bulk of a sudden long extension.
func (t *tracker) getLiveStart() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.computeLiveStart()
}

func (t *tracker) computeLiveStart() uint64 {
	return max(t.initialSize+commitment.TileSize, t.getState().Version().Size) - commitment.TileSize
}

// claimSpan claims the unclaimed committed blocks of the range in [first, end),
// and their full tiles. The caller must pass each claim to finishClaim.
func (t *tracker) claimSpan(first, end uint64) []*claim {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var claims []*claim
	state := t.getState()
	end = min(end, state.Checkpoint().BlockCount(), t.ordering.computeEnd(t.findOldestUnsaved(), time.Now()))
	for number := max(first, t.cursor); number < end && number <= t.blocks.Last; number++ {
		claims = t.appendBlockClaims(claims, state, number)
	}
	return claims
}

// appendBlockClaims claims a block and its full tile, unless they are claimed.
func (t *tracker) appendBlockClaims(claims []*claim, state *commitment.State, number uint64) []*claim {
	var hash ledger.Hash
	if isTileFull(state, number) {
		claims = t.appendClaim(claims, getTileKey(number), hash)
	} else {
		hash, _ = state.GetSignedHash(number)
	}
	return t.appendClaim(claims, recordKey{number: number}, hash)
}

func (t *tracker) appendClaim(claims []*claim, key recordKey, hash ledger.Hash) []*claim {
	if t.claims[key] != nil {
		return claims
	}
	t.claims[key] = &claim{recordKey: key, hash: hash}
	t.inFlightCount++
	return append(claims, t.claims[key])
}

func isTileFull(state *commitment.State, blockNumber uint64) bool {
	return blockNumber/commitment.TileSize < state.Version().Size/commitment.TileSize
}

func (t *tracker) markSaved(claimed *claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if claimed.isRevoked.Load() {
		return
	}
	claimed.isSaved = true
	if !claimed.isTile {
		t.savedCount++
	}
	t.advanceCursor()
}

// finishClaim ends the work on a record. If it is neither saved nor sent, it can be claimed again.
func (t *tracker) finishClaim(claimed *claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.inFlightCount--
	if !claimed.isSaved && !claimed.isSent {
		t.revokeClaim(claimed)
	}
}

// isBlockSaved reports whether a block at or above the cursor is saved, and its tile too if that is full.
func (t *tracker) isBlockSaved(state *commitment.State, number uint64) bool {
	isSaved := func(key recordKey) bool { return t.claims[key] != nil && t.claims[key].isSaved }
	return isSaved(recordKey{number: number}) && (!isTileFull(state, number) || isSaved(getTileKey(number)))
}

func (t *tracker) advanceCursor() {
	for state := t.getState(); t.cursor < state.Version().Size && t.isBlockSaved(state, t.cursor); t.cursor++ {
		delete(t.claims, recordKey{number: t.cursor})
		if (t.cursor+1)%commitment.TileSize == 0 {
			delete(t.claims, getTileKey(t.cursor))
		}
	}
}

func (t *tracker) getCursor() uint64 {
	return t.getStatus().Cursor
}

// getStatus fills the fields of Status that the tracker knows.
func (t *tracker) getStatus() Status {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.getState()
	status := Status{SavedCount: t.savedCount, InFlightCount: t.inFlightCount, Cursor: t.cursor, CheckpointTime: state.Version().Time}
	if end := state.Checkpoint().BlockCount(); end > t.blocks.First {
		status.CommittedCount = min(end-1, t.blocks.Last) - t.blocks.First + 1
	}
	return status
}
