package replication

import (
	"sync"

	"github.com/nuvola-mesh/nuvola/content"
)

// withdrawals are the stored in-radius records that the node does not confirm, because it is about to delete them.
type withdrawals struct {
	mutex sync.RWMutex
	// counts has the number of withdrawals in force for each record.
	counts map[content.ID]int
	epoch  uint32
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
	return a.withdrawals.counts[id] == 0 && a.Covers(id.Position()) && a.Has(id)
}
