package bridge

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// unitCheckInterval is how soon a bridge notices that a unit is saved or eligible.
const unitCheckInterval = 250 * time.Millisecond

// feedShared replaces feedLive and feedBackfill. It starts once the whole range is final.
func (b *bridge) feedShared(ctx context.Context) error {
	ctx = source.MarkBackfill(ctx)
	return b.runFeeder(ctx, priorityBackfill, backfillMemoryBudget, func(f *feeder) error {
		if min(b.tracker.getState().Version().Size, b.getSourceExtent().BlockCount) <= b.Last {
			return nil
		}
		if _, err := b.waitForNodes(ctx); err != nil {
			return err
		}
		for ctx.Err() == nil {
			if err := f.feedUnits(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// feedUnits starts at most one unit, and submits the records of the active units that have no claim.
func (f *feeder) feedUnits(ctx context.Context) error {
	var index int
	var isStarting bool
	f.shared.updatePlan(func(plan *sharedPlan) { index, isStarting = plan.selectUnit(time.Now()) })
	var keys []recordKey
	var err error
	if isStarting {
		if keys, isStarting, err = f.listUnitKeys(ctx, index); err != nil {
			return err
		}
	}
	var claims []*claim
	f.shared.updatePlan(func(plan *sharedPlan) {
		if isStarting {
			plan.startUnit(index, keys, time.Now())
		}
		for _, unit := range plan.active {
			claims = append(claims, f.tracker.claimKeys(unit.keys)...)
		}
	})
	claims = append(claims, f.tracker.claimKeys(f.listLateTileKeys())...)
	if err = f.feedClaims(ctx, claims); err == nil && !isStarting {
		timing.Sleep(ctx, unitCheckInterval)
	}
	return err
}

// listUnitKeys returns the selected records of a unit, or false while the hashes of one of its tiles are not available.
func (f *feeder) listUnitKeys(ctx context.Context, unitIndex int) (keys []recordKey, isComplete bool, err error) {
	blocks, slice := f.shared.layout.getUnit(unitIndex)
	state := f.tracker.getState()
	var hashes []ledger.Hash
	for number := blocks.First; number <= blocks.Last; number++ {
		tileKey, offset := getTileKey(number), number%commitment.TileSize
		if offset == 0 {
			hashes = nil
		}
		if !f.containsKey(recordKey{number: number}) {
			continue
		}
		hash, _ := state.GetSignedHash(number)
		if isTileFull(state, number) {
			if hashes == nil {
				if hashes, err = f.loadTileHashes(ctx, tileKey.number); hashes == nil {
					return nil, false, err
				}
				// The tile at the boundary of two windows is in a unit of each.
				if slice.Contains(content.TileID(tileKey.number).Position()) {
					keys = append(keys, tileKey)
				}
			}
			hash = hashes[offset]
		}
		if slice.Contains(content.BlockID(hash).Position()) {
			keys = append(keys, recordKey{number: number})
		}
	}
	return keys, true, nil
}

// listLateTileKeys returns the range's last tile if that is full and ends after the range. It may
// have filled after another bridge saved its unit, so each bridge publishes it.
func (b *bridge) listLateTileKeys() []recordKey {
	key := getTileKey(b.Last)
	if key.getLastBlock() == b.Last || !isTileFull(b.tracker.getState(), b.Last) {
		return nil
	}
	return []recordKey{key}
}

// finishUnits releases the claims of each saved unit, and lets the cursor pass the range once all are saved.
func (b *bridge) finishUnits(ctx context.Context) error {
	// The stored states, or the first peer's, may be of a run that other peers have finished.
	minEndTime := time.Now().Add(peerTimeout)
	for timing.Sleep(ctx, unitCheckInterval) {
		b.shared.updatePlan(func(plan *sharedPlan) {
			for _, unit := range plan.finishUnits(b.tracker.areKeysSaved, time.Now()) {
				if b.tracker.releaseKeys(unit.keys) {
					b.hasRevokedClaims.Store(true)
				}
			}
		})
		isFinal := b.tracker.getState().Version().Size > b.Last
		hasReadPeers := !time.Now().Before(minEndTime)
		if isFinal && hasReadPeers && b.tracker.areKeysSaved(b.listLateTileKeys()) && b.shared.tryEndRun() {
			b.tracker.skipRange()
			return nil
		}
	}
	return nil
}

// claimKeys claims those of the final records keys that are unclaimed. The caller must pass each claim to finishClaim.
func (t *tracker) claimKeys(keys []recordKey) (claims []*claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.getState()
	for _, key := range keys {
		var hash ledger.Hash
		if !isTileFull(state, key.getFirstBlock()) {
			hash, _ = state.GetSignedHash(key.number)
		}
		if key.getLastBlock() >= t.cursor {
			claims = t.appendClaim(claims, key, hash)
		}
	}
	return claims
}

func (t *tracker) areKeysSaved(keys []recordKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !slices.ContainsFunc(keys, func(key recordKey) bool {
		return key.getLastBlock() >= t.cursor && (t.claims[key] == nil || !t.claims[key].isSaved)
	})
}

// releaseKeys forgets the claims of saved records, whose remaining copies continue, and revokes the others.
func (t *tracker) releaseKeys(keys []recordKey) (hasRevoked bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		if claimed := t.claims[key]; claimed != nil && !claimed.isSaved {
			t.revokeClaim(claimed)
			hasRevoked = true
		}
		delete(t.claims, key)
	}
	return hasRevoked
}

// skipRange moves the cursor past the range, all of which must be saved.
func (t *tracker) skipRange() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cursor = t.blocks.Last + 1
}
