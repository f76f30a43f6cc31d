package replication

import (
	"maps"
	"slices"
	"sync"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// withdrawals are the stored in-radius records that the node does not confirm, because it is about to delete them or cannot prove them.
type withdrawals struct {
	mutex sync.RWMutex
	// counts has the number of withdrawals in force for each record.
	counts map[content.ID]int
	// unprovable has the blocks whose tile the node lacks.
	unprovable map[content.ID]bool
	epoch      uint32
}

// WithdrawRecords stops the node from claiming or confirming ids until restore is
// called. It advances GetWithdrawalEpoch in the same step, so that a peer never
// sees the record missing in an epoch in which it was claimed.
func (a *Archive) WithdrawRecords(ids ...content.ID) (restore func()) {
	w := &a.withdrawals
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.counts == nil {
		w.counts = make(map[content.ID]int)
	}
	w.epoch++
	for _, id := range ids {
		w.counts[id]++
	}
	a.changes.addChanges(ids...)
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, id := range ids {
			if w.counts[id]--; w.counts[id] == 0 {
				delete(w.counts, id)
			}
			if a.Has(id) {
				a.changes.addChanges(id)
			}
		}
	}
}

// setUnprovable withdraws ids in place of those of the previous call. Like WithdrawRecords, it advances the epoch.
func (a *Archive) setUnprovable(ids map[content.ID]bool) {
	w := &a.withdrawals
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if maps.Equal(ids, w.unprovable) {
		return
	}
	changed := slices.Concat(slices.Collect(maps.Keys(ids)), slices.Collect(maps.Keys(w.unprovable)))
	a.changes.addChanges(slices.DeleteFunc(changed, func(id content.ID) bool { return ids[id] == w.unprovable[id] })...)
	w.unprovable = ids
	w.epoch++
}

func (a *Archive) clearUnprovable(id content.ID) {
	a.withdrawals.mutex.Lock()
	defer a.withdrawals.mutex.Unlock()
	delete(a.withdrawals.unprovable, id)
}

// isUnprovable reports whether the node has withdrawn id for lack of its tile, and so needs a proven copy.
func (a *Archive) isUnprovable(id content.ID) bool {
	a.withdrawals.mutex.RLock()
	defer a.withdrawals.mutex.RUnlock()
	return a.withdrawals.unprovable[id]
}

// GetWithdrawalEpoch returns the part of the node's epoch that WithdrawRecords advances.
func (a *Archive) GetWithdrawalEpoch() uint32 {
	a.withdrawals.mutex.RLock()
	defer a.withdrawals.mutex.RUnlock()
	return a.withdrawals.epoch
}

// IsConfirmable reports whether id is stored, within the radius and not withdrawn.
func (a *Archive) IsConfirmable(id content.ID) bool {
	a.withdrawals.mutex.RLock()
	defer a.withdrawals.mutex.RUnlock()
	return a.withdrawals.counts[id] == 0 && !a.withdrawals.unprovable[id] && a.Covers(id.Position()) && a.Has(id)
}

// isAnyWithdrawn reports whether the node has withdrawn one of entries whose distance is at most maxDistance.
func (a *Archive) isAnyWithdrawn(entries []store.Entry, maxDistance uint64) bool {
	w := &a.withdrawals
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return len(w.counts)+len(w.unprovable) > 0 && slices.ContainsFunc(entries, func(entry store.Entry) bool {
		return (w.counts[entry.ID] > 0 || w.unprovable[entry.ID]) && a.GetDistance(entry.ID.Position()) <= maxDistance
	})
}
