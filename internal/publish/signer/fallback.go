package signer

import (
	"cmp"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
)

// maxFallbacksPerSigner lets an honest signer correct the timestamp, the extent and
// the unconfirmed hashes once each, and bounds the requests that a lying one causes.
const maxFallbacksPerSigner = 3

// candidate determines a proposal, given the bridge's snapshot.
type candidate struct {
	extent    chain.Extent
	timestamp int64
}

// deriveFallback returns the closest candidate that the signer which refused c may
// accept.
func (c candidate) deriveFallback(refusal signResponse) candidate {
	fallback := candidate{c.extent.Intersect(refusal.Extent), c.timestamp}
	if isClockSkewed(c.timestamp, refusal.Time) {
		fallback.timestamp = refusal.Time
	}
	if fallback == c {
		// The signer has enough blocks but other hashes: the heads have forked.
		fallback.extent.BlockCount = fallback.extent.CommittedCount
	}
	return fallback
}

func compareCandidates(a, b candidate) int {
	return cmp.Or(
		cmp.Compare(a.extent.FinalCount, b.extent.FinalCount),
		cmp.Compare(a.extent.CommittedCount, b.extent.CommittedCount),
		cmp.Compare(a.extent.BlockCount, b.extent.BlockCount))
}

// candidateQueue yields each candidate once, largest extent first.
type candidateQueue struct {
	waiting       []candidate
	seen          map[candidate]bool
	countBySigner map[string]int
}

func newCandidateQueue(first candidate) *candidateQueue {
	return &candidateQueue{[]candidate{first}, map[candidate]bool{first: true}, map[string]int{}}
}

func (q *candidateQueue) addFallback(signerURL string, fallback candidate) {
	if q.seen[fallback] || q.countBySigner[signerURL] == maxFallbacksPerSigner {
		return
	}
	q.seen[fallback] = true
	q.countBySigner[signerURL]++
	q.waiting = append(q.waiting, fallback)
}

func (q *candidateQueue) isEmpty() bool { return len(q.waiting) == 0 }

func (q *candidateQueue) removeLargest() candidate {
	largest := slices.MaxFunc(q.waiting, compareCandidates)
	q.waiting = slices.DeleteFunc(q.waiting, func(c candidate) bool { return c == largest })
	return largest
}
