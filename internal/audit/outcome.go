package audit

import "github.com/nuvola-mesh/nuvola/network"

// outcome is what an audit found for one record: its copy count in the low byte, and flags.
// Stored verdicts contain these values. Zero means that the record has not been checked.
type outcome uint16

const (
	outcomeChecked outcome = 1 << (8 + iota)
	// outcomeProbablyLost marks an unchecked record that too few nodes can hold for it to be saved.
	outcomeProbablyLost
	outcomeCrowded
	outcomeCoreIncomplete
	outcomeReduced
	outcomeDependent
)

func (o outcome) hasFlag(flag outcome) bool { return o&flag != 0 }

func (o outcome) getCopyCount() int { return int(uint8(o)) }

func (o outcome) isPassed(requiredCopies int) bool {
	return o.hasFlag(outcomeChecked) && o.getCopyCount() >= requiredCopies && !o.hasFlag(outcomeCoreIncomplete)
}

// isFailing reports whether the record must be republished.
func (o outcome) isFailing(requiredCopies int) bool {
	return o.hasFlag(outcomeChecked|outcomeProbablyLost) && !o.isPassed(requiredCopies)
}

// getOutcome returns the outcome of an identified subject whose copies have been counted.
func (s *subject) getOutcome(requiredCopies int) outcome {
	isShortOfAnswers := s.unansweredCount > 0 && s.copyCount < requiredCopies || len(s.holdings) == 0
	if isShortOfAnswers || s.isUnverified && s.copyCount > 0 {
		// A few false proofs must not keep a lost record from being republished.
		if possibleCount := s.copyCount + s.unansweredCount; possibleCount > 0 && possibleCount < network.SavedCopies {
			return outcomeProbablyLost
		}
		return 0
	}
	result := outcomeChecked | outcome(s.copyCount)
	addFlag := func(flag outcome, isSet bool) {
		if isSet {
			result |= flag
		}
	}
	addFlag(outcomeCrowded, s.isCrowded)
	addFlag(outcomeCoreIncomplete, s.isCoreIncomplete)
	addFlag(outcomeReduced, s.isReduced)
	addFlag(outcomeDependent, s.hasDependentCopies)
	return result
}
