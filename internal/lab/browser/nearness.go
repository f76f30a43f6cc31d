package browser

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// These are the constants of sdk/js/src/mesh/nearness.ts, which gives their reasons and the rule.
const (
	distanceJitter        = 20 * time.Millisecond
	handshakeErrorDivisor = 10
	maxNearRoundTrip      = 100 * time.Millisecond
	maxPathRoundTrip      = 250 * time.Millisecond
)

type rankedReferral struct {
	referredNode
	rank   time.Duration
	isNear bool
}

// rankReferrals returns listed, nearest first. The page has measured toReferrer, which is among measured.
func rankReferrals(listed []referredNode, toReferrer time.Duration, measured []time.Duration) (ranked []rankedReferral) {
	measured = slices.Sorted(slices.Values(measured))
	shortest := measured[0]
	minAccess := max(measured[len(measured)-1-len(measured)/4]-maxPathRoundTrip, 0)
	var access time.Duration
	for _, referral := range listed {
		access = max(access, shortest-time.Duration(referral.RoundTripMs)*time.Millisecond)
	}
	if shortest > maxNearRoundTrip && shortest != toReferrer {
		access = min(access, minAccess)
	}
	maxNear := distanceJitter + minAccess + (toReferrer-access)/handshakeErrorDivisor
	for _, referral := range listed {
		distance := (toReferrer - access - time.Duration(referral.RoundTripMs)*time.Millisecond).Abs()
		ranked = append(ranked, rankedReferral{referral, distance + rand.N(distanceJitter), distance <= maxNear})
	}
	slices.SortFunc(ranked, func(a, b rankedReferral) int { return cmp.Compare(a.rank, b.rank) })
	return ranked
}
