package lookup

import (
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

// Relay judges the answers of gateways that look a key up on a client's behalf,
// with the verdict of a Lookup. It is not safe for concurrent use.
type Relay struct {
	memory        *Memory
	readWallClock func() time.Time
	verdict       verdict
	gatewayCount  int
	// isUnplaced has the latest claim of each gateway that has shown a valid checkpoint.
	isUnplaced map[string]bool
}

// NewRelay returns a relay for a client that knows gatewayCount gateways.
func NewRelay(key content.Key, gatewayCount int, memory *Memory, readWallClock func() time.Time) *Relay {
	// A majority suffices where there are too few gateways to lose one and keep minWitnessCount.
	quorum := min(minWitnessCount, gatewayCount/2+1)
	return &Relay{memory, readWallClock, verdict{key: key, waivedWitnessCount: minWitnessCount - quorum}, gatewayCount, map[string]bool{}}
}

// IsOutdated reports whether evidence has neither a final block nor a fresh checkpoint.
func (r *Relay) IsOutdated(now time.Time, evidence *content.Evidence) bool {
	if evidence.Checkpoint == nil || evidence.IsProven && evidence.IsFinalized() {
		return false
	}
	r.memory.ObserveCheckpoint(now, evidence)
	return !r.memory.getView(now, r.readWallClock()).isWithinAge(evidence.Checkpoint, maxCheckpointAge)
}

// ObserveAnswer reports whether the proof in evidence may be used, or returns the error that
// ends the fetch. isUnplaced is the gateway's claim that a young block has not reached its owners.
func (r *Relay) ObserveAnswer(now time.Time, gateway string, evidence *content.Evidence, isUnplaced bool) (isCurrent bool, err error) {
	if evidence.Checkpoint == nil {
		return evidence.IsProven, nil
	}
	r.memory.ObserveCheckpoint(now, evidence)
	newest := r.memory.getView(now, r.readWallClock())
	// A gateway is asked again only after all others.
	_, isRepeated := r.isUnplaced[gateway]
	r.isUnplaced[gateway] = isUnplaced && newest.isWithinAge(evidence.Checkpoint, maxCheckpointAge)
	r.verdict.hasAskedAll = r.verdict.hasAskedAll || isRepeated
	if r.verdict.addWitness(uint64(len(r.isUnplaced)), evidence); evidence.IsProven && r.verdict.isCurrent(evidence, newest) {
		return true, nil
	}
	// Gateways need no round of their own to show that a checkpoint is stale.
	if err := r.verdict.checkCommitment(newest); err != nil || !r.hasUnplacedMajority() && (!isRepeated || newest.isFresh()) {
		return false, err
	}
	return false, r.verdict.checkExhaustedRound(conclusiveRoundCount, nil, newest)
}

// hasUnplacedMajority counts all gateways at first, and later those that answer.
func (r *Relay) hasUnplacedMajority() bool {
	claimCount, gatewayCount := 0, r.gatewayCount
	for _, isUnplaced := range r.isUnplaced {
		if isUnplaced {
			claimCount++
		}
	}
	if r.verdict.hasAskedAll {
		gatewayCount = len(r.isUnplaced)
	}
	return 2*claimCount > gatewayCount
}
