package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// runRefusedLookup returns the queries of 10 s. Each gets the result of buildEvent after 80 ms, unless that is nil.
func runRefusedLookup(buildEvent func(index int, query *Query) Event) (tested *Lookup, queries []*Query) {
	start := time.Unix(1, 0)
	tested = New(Config{
		Key: content.Key{Kind: content.KindBody, Reference: content.ByNumber(1)}, Directory: new(endlessDirectory),
		Memory:        &Memory{nearRoundTrip: initialRoundTrip}, // A node has answered an earlier fetch.
		ReadWallClock: time.Now, IsExcluded: func(wire.Contact) bool { return false },
	})
	repliedCount := 0
	for now := start; now.Sub(start) < 10*time.Second; now = now.Add(5 * time.Millisecond) {
		var events []Event
		for ; repliedCount < len(queries) && now.Sub(queries[repliedCount].sendTime) >= 80*time.Millisecond; repliedCount++ {
			if event := buildEvent(repliedCount, queries[repliedCount]); event != nil {
				events = append(events, event)
			}
		}
		for _, event := range append(events, Timeout{}, AnswersMissing{Count: 1}) {
			actions, _ := tested.Step(now, event)
			for _, action := range actions {
				if ask, isAsk := action.(Ask); isAsk {
					queries = append(queries, ask.Query)
				}
			}
		}
	}
	return tested, queries
}

func TestRefusalsCauseFewRequests(t *testing.T) {
	for _, test := range []struct {
		name                  string
		overloadRatio, period int
		minCount, maxCount    int
	}{
		{"all refuse", 50, 1, 6, 8},
		{"a third refuse, and the others are silent", 50, 3, 7, 10},
		{"a mild overload", 4, 1, 15, 26},
		{"a false ratio", 0, 1, 30, 50},
	} {
		tested, queries := runRefusedLookup(func(index int, query *Query) Event {
			if index%test.period != 0 {
				return nil
			}
			return Refused{Query: query, OverloadRatio: test.overloadRatio}
		})
		if count := len(queries); count < test.minCount || count > test.maxCount || !tested.IsOverloaded(time.Now()) {
			t.Errorf("%s: %d requests, expected %d to %d and an overload", test.name, count, test.minCount, test.maxCount)
		}
	}
}

func TestOneRefusalAmongSilentPeersDelaysTheNextRequestByUnderASecond(t *testing.T) {
	_, queries := runRefusedLookup(func(index int, query *Query) Event {
		if index > 0 {
			return nil
		}
		return Refused{Query: query, OverloadRatio: 255}
	})
	laterIndex := slices.IndexFunc(queries, func(query *Query) bool { return query.sendTime != queries[0].sendTime })
	if delay := queries[laterIndex+1].sendTime.Sub(queries[0].sendTime); delay > time.Second {
		t.Errorf("two further peers were asked after %v, expected within 1 s", delay)
	}
}

func TestPeerThatHasRefusedIsAskedAgainAfterAnAnswer(t *testing.T) {
	var refuser wire.Contact
	tested, queries := runRefusedLookup(func(index int, query *Query) Event {
		switch index {
		case 0:
			refuser = query.Contact
			return Refused{Query: query, OverloadRatio: 255}
		case 1:
			return Answered{Query: query, Evidence: new(content.Evidence), Contacts: []wire.Contact{refuser}}
		default:
			return nil
		}
	})
	index := slices.IndexFunc(queries[1:], func(query *Query) bool { return query.Contact == refuser })
	if index < 0 || queries[1+index].sendTime.Sub(queries[0].sendTime) > 100*time.Millisecond {
		t.Error("the referral to the peer that had refused was not followed at once")
	}
	if tested.IsOverloaded(time.Now()) {
		t.Error("IsOverloaded is true after an answer")
	}
}

func TestSilenceOfContactsThatHaveAnsweredCostsTwoSeeds(t *testing.T) {
	countQueries := func(seedCount int) (count int) {
		memory := new(Memory)
		runLookup(memory, buildRedirect)
		memory.Budget = retry.Budget{}
		now := time.Unix(100, 0)
		tested := New(Config{
			Key: content.Key{Kind: content.KindBody, Reference: content.ByNumber(1)}, Directory: new(endlessDirectory),
			Memory: memory, ReadWallClock: time.Now, IsExcluded: func(wire.Contact) bool { return false },
		})
		for step := range 2000 {
			var event Event = Timeout{}
			if step > 60 && step <= 60+seedCount {
				event = SeedsFound{Contacts: []wire.Contact{newContact(step)}}
			}
			actions, _ := tested.Step(now.Add(time.Duration(step)*5*time.Millisecond), event)
			for _, action := range actions {
				if _, isAsk := action.(Ask); isAsk {
					count++
				}
			}
		}
		return count
	}
	if extraCount := countQueries(8) - countQueries(0); extraCount > 3 {
		t.Errorf("8 seeds caused %d further requests, expected 2, and at most 1 for the jitter of the rounds", extraCount)
	}
}
