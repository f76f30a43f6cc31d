package bridge

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
)

// Of a record that was placed without a quorum, the bridge keeps only the claim. Once it has a quorum,
// it reads those records again and places them, newest first, because clients ask for those most.

// The windows of that work double from minUnsavedWindow records, since each is sent in content ID order.
const minUnsavedWindow = 8

func (b *bridge) feedUnsaved(ctx context.Context) error {
	ctx = source.MarkBackfill(ctx)
	return b.runFeeder(ctx, priorityBackfill, liveMemoryBudget, func(f *feeder) error {
		for windowSize := minUnsavedWindow; !b.isCutOff.Load(); windowSize = min(2*windowSize, maxWindowSize) {
			claims := b.tracker.claimSent(windowSize)
			if len(claims) == 0 {
				break
			}
			if err := f.feedClaims(ctx, claims); err != nil {
				return err
			}
		}
		return nil
	})
}

func (t *tracker) markSent(claimed *claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	claimed.isSent = true
	t.hasSentClaims = true
}

// claimSent replaces the newest count claims that have isSent. The caller must pass each result to finishClaim.
func (t *tracker) claimSent(count int) (claims []*claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.hasSentClaims {
		return nil
	}
	var sent []*claim
	for _, claimed := range t.claims {
		if claimed.isSent {
			sent = append(sent, claimed)
		}
	}
	t.hasSentClaims = len(sent) > count
	slices.SortFunc(sent, func(a, b *claim) int { return cmp.Compare(b.getLastBlock(), a.getLastBlock()) })
	for _, replaced := range sent[:min(count, len(sent))] {
		t.revokeClaim(replaced)
		if replaced.isTile {
			claims = t.appendClaim(claims, replaced.recordKey, replaced.hash)
		} else {
			claims = t.appendBlockClaims(claims, t.getState(), replaced.number)
		}
	}
	return claims
}

func (k recordKey) getLastBlock() uint64 {
	if k.isTile {
		return k.getFirstBlock() + commitment.TileSize - 1
	}
	return k.number
}

// forgetDistantClaims bounds the claims during a long cut-off. It drops the sent ones that
// no feeder reaches before the cursor advances, so backfill places those later.
func (t *tracker) forgetDistantClaims() {
	first, end := t.cursor+maxCursorLag+maxWindowSize, t.computeLiveStart()
	if !t.hasSentClaims || first >= end {
		return
	}
	for _, claimed := range t.claims {
		if claimed.isSent && claimed.getFirstBlock() >= first && claimed.getLastBlock() < end {
			t.revokeClaim(claimed)
		}
	}
}
