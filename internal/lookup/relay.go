package lookup

import (
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

// Claim is what a gateway says about its own lookup.
type Claim uint8

// The claims.
const (
	ClaimNothing Claim = iota
	ClaimNotYetAvailable
	ClaimNotFound
)

// Relay judges the answers of gateways that look a key up on a client's behalf,
// by the freshness rules of a Lookup. It is not safe for concurrent use.
type Relay struct {
	memory        *Memory
	readWallClock func() time.Time
	verdict       verdict
	// claims has the latest claim of each gateway that has shown a valid checkpoint.
	claims map[string]Claim
}

// NewRelay returns a relay for a client that knows gatewayCount gateways.
func NewRelay(key content.Key, gatewayCount int, memory *Memory, readWallClock func() time.Time) *Relay {
	// A majority suffices where there are too few gateways to lose one and keep minWitnessCount.
	quorum := min(minWitnessCount, gatewayCount/2+1)
	return &Relay{memory, readWallClock, verdict{key: key, start: readWallClock(), waivedWitnessCount: minWitnessCount - quorum}, map[string]Claim{}}
}

// IsOutdated reports whether evidence has neither a final block nor a fresh checkpoint.
func (r *Relay) IsOutdated(now time.Time, evidence *content.Evidence) bool {
	if evidence.Checkpoint == nil || evidence.IsProven && evidence.IsFinalized() {
		return false
	}
	r.memory.observeCheckpoint(now, evidence)
	return !r.memory.getView(now, r.readWallClock()).isWithinAge(evidence.Checkpoint, maxCheckpointAge)
}

// ObserveAnswer reports whether the proof in evidence may be used, or returns the error that ends the fetch.
func (r *Relay) ObserveAnswer(now time.Time, gateway string, evidence *content.Evidence, claim Claim) (isCurrent bool, err error) {
	if evidence.Checkpoint == nil {
		return evidence.IsProven, nil
	}
	r.memory.observeCheckpoint(now, evidence)
	newest := r.memory.getView(now, r.readWallClock())
	if _, hasAnswered := r.claims[gateway]; hasAnswered {
		r.verdict.hasAskedAll = true // A gateway is asked again only after all others.
	} else {
		r.verdict.witnesses = append(r.verdict.witnesses, uint64(len(r.claims)))
	}
	if !newest.isWithinAge(evidence.Checkpoint, maxCheckpointAge) {
		claim = ClaimNothing
	}
	if r.claims[gateway] = claim; evidence.IsProven && r.verdict.isCurrent(evidence, newest) {
		return true, nil
	}
	return false, r.checkClaims(newest)
}

func (r *Relay) checkClaims(newest view) error {
	if err := r.verdict.checkCommitment(newest); err != nil {
		return err
	}
	switch number, isByNumber := r.verdict.key.Reference.Number(); {
	case isByNumber && r.hasQuorum(ClaimNotYetAvailable) && newest.isYoung(number):
		return errUnplaced
	case r.verdict.isUnconfirmed(newest.Checkpoint):
		if r.hasQuorum(ClaimNotYetAvailable) || r.verdict.hasAskedAll && r.verdict.hasWitnesses() {
			return r.verdict.explainUnplaced(newest)
		}
		return nil
	case !isByNumber && r.hasQuorum(ClaimNotFound):
		return fmt.Errorf("%w: %w", ErrUnavailable, ErrNotFound)
	case r.verdict.hasAskedAll && r.verdict.hasWitnesses() && r.verdict.isBeyond(newest.Checkpoint):
		return fmt.Errorf("%w: %s", ErrUnavailable, r.verdict.explainFailure(newest))
	default:
		return nil
	}
}

func (r *Relay) hasQuorum(expected Claim) bool {
	count := r.verdict.waivedWitnessCount
	for _, claim := range r.claims {
		if claim == expected {
			count++
		}
	}
	return count >= minWitnessCount
}
