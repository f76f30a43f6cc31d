package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// startEightSeedLookup is like startSeedLookup, but all 8 seeds resolve.
func startEightSeedLookup(kind content.Kind) (_ *Lookup, queries []*Query, askTime time.Time) {
	tested, _, askTime := startSeedLookup(kind, 40*time.Millisecond)
	for cell := 4; cell <= 8; cell++ {
		tested.Step(askTime, SeedsFound{[]wire.Contact{newContact(cell)}})
	}
	return tested, listSeedQueries(tested), askTime
}

func TestNewWalletAsksThreeSeedsForAHeaderAndFourForAPayload(t *testing.T) {
	for kind, expectedCount := range map[content.Kind]int{content.KindHeader: 6, content.KindBody: 4} {
		_, queries, _ := startEightSeedLookup(kind)
		if len(queries) != expectedCount {
			t.Fatalf("%v: %d seeds were asked, expected %d", kind, len(queries), expectedCount)
		}
		for index, query := range queries {
			isShort := query.Request.Key() == CheckpointKey && query.Request.ReferralCount == 0
			if isShort != (index >= fullSeedCount && kind == content.KindHeader) {
				t.Errorf("%v: request %d is %+v", kind, index, query.Request)
			}
		}
	}
}

func TestNewWalletAsksBootnodesForAHeaderOnlyIfNoSeedResolves(t *testing.T) {
	tested, queries, _ := startEightSeedLookup(content.KindHeader)
	if len(tested.queries) != len(queries) {
		t.Errorf("%d of %d requests went to seeds, expected all", len(queries), len(tested.queries))
	}
	unresolved, startTime := New(tested.config), time.Now()
	_, dueTime := unresolved.Step(startTime, Timeout{})
	if cells, _ := listAskedCells(unresolved, dueTime, Timeout{}); len(cells) == 0 || dueTime.Sub(startTime) != resolveTimeout {
		t.Errorf("asked %d bootnodes after %v, expected some after %v", len(cells), dueTime.Sub(startTime), resolveTimeout)
	}
}

func TestFirstPayloadAsksTheBootnodeThatTheFirstHeaderHasSkipped(t *testing.T) {
	header, _, _ := startEightSeedLookup(content.KindHeader)
	skipped := header.search.paths[0].candidates[0].contact
	config := header.config
	config.LateSeedCount, config.NeedsQuorum = 0, false
	for index, kind := range []content.Kind{content.KindHeader, content.KindBody, content.KindBody} {
		config.Key.Kind = kind
		tested := New(config)
		tested.Step(time.Now(), Timeout{})
		if isAsked := tested.queries[0].Contact == skipped; isAsked != (index == 1) {
			t.Errorf("fetch %d: isAsked is %t", index, isAsked)
		}
	}
}

func TestSeedThatShowedItsCheckpointReplacesSilentSeeds(t *testing.T) {
	for kind, answerCount := range map[content.Kind]int{content.KindHeader: 2, content.KindItem: 2} {
		tested, queries, askTime := startEightSeedLookup(kind)
		now := askTime.Add(50 * time.Millisecond)
		for _, query := range queries[fullSeedCount:][:answerCount] {
			tested.Step(now, Answered{Query: query, RoundTrip: now.Sub(askTime), Evidence: new(content.Evidence)})
		}
		if _, dueTime := tested.Step(now, Timeout{}); dueTime.Sub(now) != hedgeMargin {
			t.Fatalf("%v: the next request is due after %v, expected %v", kind, dueTime.Sub(now), hedgeMargin)
		}
		cells, _ := listAskedCells(tested, now.Add(hedgeMargin), Timeout{})
		requireCells(t, kind.String(), cells, 4)
		if key := tested.queries[len(tested.queries)-1].Request.Key(); key != tested.question {
			t.Errorf("the request is for %v, expected %v", key, tested.question)
		}
	}
}

func TestSeedThatShowedItsCheckpointIsAskedIfNoOtherHasThePiece(t *testing.T) {
	tested, queries, askTime := startEightSeedLookup(content.KindHeader)
	now := askTime.Add(50 * time.Millisecond)
	for _, query := range queries {
		tested.Step(now, Answered{Query: query, RoundTrip: now.Sub(askTime), Evidence: new(content.Evidence)})
	}
	for endTime := now.Add(10 * time.Second); now.Before(endTime); now = now.Add(10 * time.Millisecond) {
		if cells, _ := listAskedCells(tested, now, Timeout{}); slices.Contains(cells, 4) {
			return
		}
	}
	t.Error("seed 4 was not asked for the piece")
}
