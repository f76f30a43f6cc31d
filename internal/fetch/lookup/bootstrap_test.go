package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// startSeedLookup returns the lookup of a new wallet, and its queries to 3 seeds, which it has sent at askTime.
func startSeedLookup(kind content.Kind, resolveDelay time.Duration) (_ *Lookup, queries []*Query, askTime time.Time) {
	tested := New(Config{
		Key: content.Key{Kind: kind}, Directory: new(endlessDirectory), Memory: new(Memory),
		NeedsQuorum: true, LateSeedCount: 8, ReadWallClock: time.Now,
		IsExcluded: func(wire.Contact) bool { return false },
	})
	startTime := time.Now()
	tested.Step(startTime, Timeout{})
	askTime = startTime.Add(resolveDelay)
	tested.Step(askTime, SeedsFound{[]wire.Contact{newContact(1), newContact(2), newContact(3)}})
	return tested, listSeedQueries(tested), askTime
}

func listSeedQueries(tested *Lookup) []*Query {
	return slices.DeleteFunc(slices.Clone(tested.queries), func(query *Query) bool { return !tested.IsSeed(query.Contact) })
}

func TestFarFirstSeedDoesNotProlongTheWaitForTheOthers(t *testing.T) {
	const resolveDelay, farRoundTrip = 180 * time.Millisecond, 310 * time.Millisecond
	tested, queries, askTime := startSeedLookup(content.KindHeader, resolveDelay)
	now := askTime.Add(farRoundTrip)
	tested.Step(now, Answered{Query: queries[0], RoundTrip: farRoundTrip, Evidence: new(content.Evidence)})
	tested.Step(now, Concluded{})
	_, dueTime := tested.Step(now, AnswersMissing{Count: 2})
	if timeout := dueTime.Sub(askTime); timeout < resolveDelay+FarSeedDelay || timeout > resolveDelay+FarSeedDelay*5/4 {
		t.Errorf("the other seeds time out after %v, expected just over %v", timeout, resolveDelay+FarSeedDelay)
	}
}

// The wallet is on a cellular link, which adds 50 ms. Its region is 200 ms from the seeds, and another one 220 ms.
func TestNewWalletAsksTheContactsOfItsOwnRegion(t *testing.T) {
	tested, queries, askTime := startSeedLookup(content.KindBody, 80*time.Millisecond)
	now := askTime.Add(255 * time.Millisecond)
	answerSeed := func(index, cell int) []uint8 {
		answer := newReferral(cell, 255, 32, 32, 220, 220, 204, 200)
		answer.Query = queries[index]
		answer.Evidence = new(content.Evidence)
		cells, _ := listAskedCells(tested, now, answer)
		wave, _ := listAskedCells(tested, now, Timeout{})
		return append(cells, wave...)
	}
	requireCells(t, "first seed", answerSeed(0, 20), 21, 25, 22, 26)
	requireCells(t, "second seed", answerSeed(1, 40), 41, 45, 46)
	requireCells(t, "third seed", answerSeed(2, 60), 61, 65)
}
