package lookup

import (
	"cmp"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

// After settlementDelay, the gateways that have not answered count as asked.
const settlementDelay = 4 * time.Second

// Relay judges the answers of gateways that look a key up on a client's behalf,
// with the verdict of a Lookup. It is not safe for concurrent use.
type Relay struct {
	memory        *Memory
	readWallClock func() time.Time
	verdict       verdict
	gatewayCount  int
	// isUnplaced has the latest claim of each gateway that has shown a valid checkpoint.
	isUnplaced      map[string]bool
	firstAnswerTime time.Time
}

// ComputeQuorum returns how many of peerCount peers must show their checkpoints. A majority
// suffices where there are too few to lose one and keep QuorumSize.
func ComputeQuorum(peerCount int) int { return min(QuorumSize, peerCount/2+1) }

// NewRelay returns a relay for a client that knows gatewayCount gateways.
func NewRelay(key content.Key, gatewayCount int, memory *Memory, readWallClock func() time.Time) *Relay {
	return &Relay{memory, readWallClock, verdict{key: key, waivedWitnessCount: QuorumSize - ComputeQuorum(gatewayCount)}, gatewayCount, map[string]bool{}, time.Time{}}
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
	r.firstAnswerTime = cmp.Or(r.firstAnswerTime, now)
	r.verdict.hasAskedAll = r.verdict.hasAskedAll || isRepeated || now.Sub(r.firstAnswerTime) >= settlementDelay
	r.verdict.hasMajority = 2*len(r.isUnplaced) > r.gatewayCount
	if r.verdict.addWitness(uint64(len(r.isUnplaced)), evidence); evidence.IsProven && r.verdict.isCurrent(evidence, newest) {
		return true, nil
	}
	// Gateways need no round of their own to show that a checkpoint is stale.
	if err := r.verdict.checkCommitment(newest); err != nil || !r.hasUnplacedMajority() && (!r.verdict.hasAskedAll || newest.isFresh()) {
		return false, err
	}
	return false, r.verdict.checkExhaustedRound(conclusiveRoundCount, newest)
}

// hasUnplacedMajority requires most of all gateways, or half of those that answer once all were asked.
func (r *Relay) hasUnplacedMajority() bool {
	claimCount := 0
	for _, isUnplaced := range r.isUnplaced {
		if isUnplaced {
			claimCount++
		}
	}
	return 2*claimCount > r.gatewayCount || r.verdict.hasAskedAll && 2*claimCount >= len(r.isUnplaced)
}
