package monitor

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// maxFindingCount is 40 MB, and holds the blocks of 25 regions of the production mesh.
	maxFindingCount = 1 << 17
	// maxRecheckedCount bounds a round, because the search for a lost record asks 128 nodes.
	maxRecheckedCount = 4096
)

// proof says what a round did to check the holders' claims to a record.
type proof uint8

const (
	// proofNone means that the round did not try to download the record.
	proofNone proof = iota
	// proofChecked means that the count has only holders whose storage proofs are correct.
	proofChecked
	// proofUnreadable means that the download failed, while most others of the round succeeded.
	proofUnreadable
	// proofInconclusive means that most downloads failed, which the monitor's own link may cause.
	proofInconclusive
)

// observation is the result for one record.
type observation struct {
	audit.Record
	audit.Count
	position uint64
	proof    proof
	// claimCount is the highest Count.CopyCount of the round that rested on unchecked proofs.
	claimCount int
	time       time.Time
}

// isUnchecked reports whether the record is saved only if missing answers or downloads would have shown that.
func (o *observation) isUnchecked() bool {
	if o.CopyCount >= network.SavedCopies {
		return o.proof == proofInconclusive
	}
	return o.CopyCount+o.UnansweredCount >= network.SavedCopies
}

// isUnreadable reports whether enough nodes claim the record to save it, but none has supplied it.
func (o *observation) isUnreadable() bool {
	return o.proof == proofUnreadable && o.CopyCount >= network.SavedCopies
}

// countCopies ignores a few claims that no download backs, so that a liar cannot hide a loss.
func (o *observation) countCopies() int {
	if o.proof == proofUnreadable {
		return 0
	}
	return o.CopyCount
}

func (o *observation) isLost() bool { return o.countCopies() == 0 && !o.isUnreadable() }

// isDisputed reports whether the record has fewer copies than nodes claim.
func (o *observation) isDisputed() bool { return o.countCopies() < o.claimCount }

// findings are the records that were not saved, or not readable, when they were last checked.
type findings map[recordKey]*observation

// selectRechecked returns those that have waited the longest.
func (f findings) selectRechecked() []audit.Record {
	sorted := slices.SortedFunc(maps.Values(f), func(a, b *observation) int {
		return cmp.Or(a.time.Compare(b.time), cmp.Compare(a.position, b.position))
	})
	records := make([]audit.Record, min(len(sorted), maxRecheckedCount))
	for index := range records {
		records[index] = sorted[index].Record
	}
	return records
}

// applyObservation adds, replaces or removes the record's finding.
func (f findings) applyObservation(latest *observation) {
	key := getKey(latest.Record)
	previous := f[key]
	switch {
	case latest.isUnchecked() || previous != nil && repeatsFalseClaims(previous, latest):
		if previous != nil {
			previous.time = latest.time
		}
	case latest.countCopies() >= network.SavedCopies:
		delete(f, key)
	case previous != nil || len(f) < maxFindingCount:
		f[key] = latest
	}
}

// repeatsFalseClaims reports whether latest rests only on claims that were shown to be false.
func repeatsFalseClaims(previous, latest *observation) bool {
	return previous.isDisputed() && previous.Hash == latest.Hash &&
		(latest.proof == proofNone || latest.proof == proofInconclusive) &&
		latest.claimCount <= previous.claimCount && latest.claimCount > previous.countCopies()
}
