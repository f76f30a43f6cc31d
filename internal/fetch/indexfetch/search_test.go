package indexfetch

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const testRoundTrip, testHedgeDelay = 100 * time.Millisecond, 200 * time.Millisecond

// modelMesh is nodes in the order of their distance to position 0, where the page is.
type modelMesh struct {
	nodes []wire.Contact
	// states has how each node ends a request, and holders those that send the proof instead.
	states  map[wire.Contact]queryState
	holders map[wire.Contact]bool
	// liars name contacts that do not exist, next to the page.
	liars map[wire.Contact]bool
}

func newModelMesh(random *rand.Rand, holderRanks [2]int, liarFraction float64) *modelMesh {
	m := &modelMesh{
		states: map[wire.Contact]queryState{}, holders: map[wire.Contact]bool{}, liars: map[wire.Contact]bool{},
	}
	for range 1000 {
		m.nodes = append(m.nodes, wire.Contact{Position: random.Uint64()})
	}
	slices.SortFunc(m.nodes, func(a, b wire.Contact) int { return cmp.Compare(a.Position, b.Position) })
	for rank, node := range m.nodes {
		if random.Float64() >= 0.3 {
			m.states[node] = queryAnswered
			m.liars[node] = random.Float64() < liarFraction
			m.holders[node] = rank >= holderRanks[0] && rank < holderRanks[1] && !m.liars[node]
		}
	}
	return m
}

// listReferral returns the closest nodes if peer is among the 128 next to the page, and else some of those.
func (m *modelMesh) listReferral(random *rand.Rand, peer wire.Contact, count int) (referral []wire.Contact) {
	const neighborCount = 128
	for rank := range count {
		switch {
		case m.liars[peer]:
			referral = append(referral, wire.Contact{Position: random.Uint64N(1 << 32)})
		case peer.Position < m.nodes[neighborCount].Position:
			referral = append(referral, m.nodes[rank])
		default:
			referral = append(referral, m.nodes[random.IntN(neighborCount)])
		}
	}
	return referral
}

// runSearch returns "found", "missing" or "timeout", and the number of requests.
func (m *modelMesh) runSearch(random *rand.Rand) (outcome string, requestCount int) {
	var seeds []wire.Contact
	for range 2 * seedCount {
		seeds = append(seeds, m.nodes[random.IntN(len(m.nodes))])
	}
	s := newSearch(0, seeds, bucketWaveWidths, new(retry.Budget))
	endTimes := map[time.Time][]wire.Contact{}
	referralCounts := map[wire.Contact]int{}
	start := time.Unix(0, 0)
	deadline := start
	for now := start; now.Sub(start) < readTimeout; now = now.Add(10 * time.Millisecond) {
		if len(endTimes[now]) == 0 && (deadline.IsZero() || now.Before(deadline)) {
			continue
		}
		for _, peer := range endTimes[now] {
			if m.holders[peer] {
				return "found", requestCount
			}
			var referral []wire.Contact
			if m.states[peer] == queryAnswered {
				referral = m.listReferral(random, peer, referralCounts[peer])
			}
			s.finishQuery(now, peer, cmp.Or(m.states[peer], querySilent), referral)
		}
		peers, nextDeadline, isExhausted := s.advance(now, testHedgeDelay)
		if deadline = nextDeadline; isExhausted {
			return "missing", requestCount
		}
		for _, peer := range peers {
			endTime := now.Add(minSilenceTimeout)
			if m.states[peer] != 0 {
				endTime = now.Add(testRoundTrip)
			}
			endTimes[endTime] = append(endTimes[endTime], peer)
			referralCounts[peer] = s.getReferralCount(peer)
			requestCount++
		}
	}
	return "timeout", requestCount
}

func TestSearchWith30PercentOfTheNodesDown(t *testing.T) {
	const searchCount = 100
	for name, test := range map[string]struct {
		holderRanks  [2]int
		liarFraction float64
		isBusy       bool
		expected     string
		maxMeanCount int
	}{
		"saved page":     {[2]int{0, 12}, 0, false, "found", 9},
		"20% liars":      {[2]int{0, 12}, 0.2, false, "found", 14},
		"lost page":      {[2]int{}, 0, false, "missing", 150},
		"full neighbors": {[2]int{50, 62}, 0, false, "found", 90},
		"busy holders":   {[2]int{}, 0, true, "timeout", 45},
	} {
		random := rand.New(rand.NewPCG(1, 1))
		outcomes := map[string]int{}
		totalCount := 0
		for range searchCount {
			m := newModelMesh(random, test.holderRanks, test.liarFraction)
			if test.isBusy {
				for _, holder := range m.nodes[:12] {
					m.states[holder] = queryBusy
				}
			}
			outcome, requestCount := m.runSearch(random)
			outcomes[outcome]++
			totalCount += requestCount
		}
		t.Logf("%s: %v, %d requests on average", name, outcomes, totalCount/searchCount)
		if outcomes[test.expected] < searchCount*99/100 || totalCount > test.maxMeanCount*searchCount {
			t.Errorf("%s: expected %q in 99%%, and at most %d requests", name, test.expected, test.maxMeanCount)
		}
	}
}
