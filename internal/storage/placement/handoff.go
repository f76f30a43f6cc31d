package placement

import (
	"slices"

	"github.com/nuvola-mesh/nuvola/network"
)

// Readiness is how far the hand-off of one record has come.
type Readiness uint8

const (
	// HandOffPending means that owners are still being asked or filled.
	HandOffPending Readiness = iota
	// HandOffReady means that enough other owners hold the record.
	HandOffReady
	// HandOffBlocked means that too few other nodes hold the record or can take it.
	HandOffBlocked
)

// ComputeReadiness returns the state of a hand-off, from a plan that excludes the
// evicting node. It waits for the offers to the members that isAwaited selects.
func (p *Plan) ComputeReadiness(isAwaited func(memberIndex int) bool) Readiness {
	switch {
	case len(p.Inquiries) > 0 || slices.ContainsFunc(p.Offers, isAwaited):
		return HandOffPending
	case len(p.Holders) >= network.SavedCopies:
		return HandOffReady
	default:
		return HandOffBlocked
	}
}

// Departure is a record that a node wants to evict.
type Departure struct {
	Distance  uint64
	Readiness Readiness
}

// DecideRadius returns the radius that a hand-off allows now. departures are
// the records beyond the desired or the current radius, nearest first.
//
// The radius never passes a record that is not ready, and grows back to cover
// a blocked one. It shrinks in one step when nothing is pending, or as far as
// it can once the hand-off is overdue.
func DecideRadius(current, desired uint64, departures []Departure, isOverdue bool) uint64 {
	radius := min(current, desired)
	for _, departure := range slices.Backward(departures) {
		switch {
		case departure.Readiness == HandOffBlocked:
			return max(radius, departure.Distance)
		case departure.Readiness == HandOffPending && isOverdue:
			radius = max(radius, min(current, departure.Distance))
		case departure.Readiness == HandOffPending:
			radius = current
		}
	}
	return radius
}
