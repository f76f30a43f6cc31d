package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const regionRoundTripMs = 80

var (
	singleRegionMs = slices.Repeat([]int{regionRoundTripMs}, shortListLength)
	twoRegionsMs   = append(slices.Clone(singleRegionMs[2:]), 200, 200)
	byHash         = content.ByHash(ledger.Hash{1})
	byOldNumber    = content.ByNumber(1)
)

// referralTrace is a lookup of a client that has had one referral with the round trips reportedMs.
type referralTrace struct {
	*Lookup
	reportedMs []int
	startTime  time.Time
	firstWave  []*Query
}

func startReferralTrace(reference content.Reference, reportedMs []int) *referralTrace {
	trace := &referralTrace{reportedMs: reportedMs, startTime: time.Now()}
	memory := new(Memory)
	memory.observeAnswer(trace.startTime, newReferral(200, regionRoundTripMs, reportedMs...), false)
	trace.Lookup = New(Config{
		Key: content.Key{Kind: content.KindBody, Reference: reference}, Directory: new(endlessDirectory), Memory: memory,
		BlockCountHint: testBlockCount, ReadWallClock: time.Now, IsExcluded: func(wire.Contact) bool { return false },
	})
	trace.Step(trace.startTime, Timeout{})
	trace.firstWave = slices.Clone(trace.queries)
	return trace
}

func (r *referralTrace) getTime(elapsedMs int) time.Time {
	return r.startTime.Add(time.Duration(elapsedMs) * time.Millisecond)
}

// answerQuery names the cells after cell in the answer to the query index of the first wave, and returns the cells
// that the lookup asks at once.
func (r *referralTrace) answerQuery(elapsedMs, index, cell int, kind wire.ReferralKind, isProven bool) []uint8 {
	answer := newReferral(cell, elapsedMs, r.reportedMs...)
	answer.Query = r.firstWave[index]
	answer.ReferralKind = kind
	answer.Evidence = &content.Evidence{IsProven: isProven, Number: 1, Hash: ledger.Hash{1}}
	answer.Position = answer.Contacts[0].Position
	cells, _ := listAskedCells(r.Lookup, r.getTime(elapsedMs), answer)
	wave, _ := listAskedCells(r.Lookup, r.getTime(elapsedMs), Timeout{})
	return append(cells, wave...)
}

func requireCells(t *testing.T, step string, actual []uint8, expected ...uint8) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("%s: asked the cells %v, expected %v", step, actual, expected)
	}
}

func TestNearPeersDisplaceNoLikelyHolderInOneRegion(t *testing.T) {
	for name, test := range map[string]struct {
		reference     content.Reference
		reportedMs    []int
		expectedCount int
	}{
		"hash":              {byHash, singleRegionMs, 0},
		"old number":        {byOldNumber, singleRegionMs, 0},
		"recent number":     {content.ByNumber(testBlockCount - 1000), singleRegionMs, 1},
		"hash, two regions": {byHash, twoRegionsMs, 1},
	} {
		isInDirectory := func(query *Query) bool { return getCell(query.Contact) == 0 }
		near := slices.DeleteFunc(startReferralTrace(test.reference, test.reportedMs).firstWave, isInDirectory)
		if len(near) != test.expectedCount {
			t.Errorf("%s: the first wave has %d near peers, expected %d", name, len(near), test.expectedCount)
		}
	}
}

func TestOwnersThatAreNamedJustAfterARouteGetTheWave(t *testing.T) {
	trace := startReferralTrace(byHash, singleRegionMs)
	requireCells(t, "route", trace.answerQuery(80, 0, 20, wire.ReferralRoute, false))
	requireCells(t, "owners", trace.answerQuery(84, 1, 40, wire.ReferralOwners, false), 41, 42, 43, 44)
}

func TestRouteIsFollowedIfNoBetterAnswerArrives(t *testing.T) {
	trace := startReferralTrace(byHash, singleRegionMs)
	trace.answerQuery(80, 0, 20, wire.ReferralRoute, false)
	requireCells(t, "second route", trace.answerQuery(84, 1, 40, wire.ReferralRoute, false))
	cells, _ := listAskedCells(trace.Lookup, trace.getTime(89), Timeout{})
	requireCells(t, "after the gather delay", cells, 21, 22, 23, 24)

	trace = startReferralTrace(byHash, twoRegionsMs)
	requireCells(t, "two regions", trace.answerQuery(80, 0, 20, wire.ReferralRoute, false), 21, 22, 23, 24)
}

func TestResolvedNumberStartsAWholeWaveAfterAWaveTowardItsTile(t *testing.T) {
	trace := startReferralTrace(byOldNumber, twoRegionsMs)
	requireCells(t, "tile", trace.answerQuery(80, 0, 20, wire.ReferralOwners, false), 21, 22, 23, 24)
	requireCells(t, "block", trace.answerQuery(84, 1, 40, wire.ReferralOwners, true), 41, 42, 43, 44)

	trace = startReferralTrace(byOldNumber, twoRegionsMs)
	trace.answerQuery(80, 0, 20, wire.ReferralOwners, false)
	requireCells(t, "far resolver", trace.answerQuery(150, 1, 40, wire.ReferralOwners, true), 41)
}

func TestSearchesDoNotWidenWhileTheClientFillsItsLink(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		trace := startReferralTrace(byHash, twoRegionsMs)
		trace.config.WasLinkFullSince = func(time.Time) bool { return isFull }
		trace.answerQuery(80, 0, 20, wire.ReferralOwners, false)
		isWide := false
		for elapsedMs := 100; elapsedMs < 10_000; elapsedMs += 10 {
			actions, _ := trace.Step(trace.getTime(elapsedMs), Timeout{})
			isWide = isWide || slices.ContainsFunc(actions, func(action Action) bool {
				ask, isAsk := action.(Ask)
				return isAsk && ask.Query.Request.ReferralCount == referralCounts[1]
			})
		}
		if isWide == isFull {
			t.Errorf("with isFull %t, a request for a long referral is %t, expected the opposite", isFull, isWide)
		}
	}
}
