package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// endlessDirectory returns new contacts from every call.
type endlessDirectory struct{ lastPosition uint64 }

func (d *endlessDirectory) FindClosest(_ uint64, count int) []wire.Contact {
	return d.SampleContacts(count)
}

func (d *endlessDirectory) SampleContacts(count int) (contacts []wire.Contact) {
	for range count {
		d.lastPosition++
		contacts = append(contacts, wire.Contact{Position: d.lastPosition})
	}
	return contacts
}

// runLookup returns the queries of 10 s. Each gets the result of buildAnswer after 80 ms, unless that is nil.
func runLookup(memory *Memory, buildAnswer func(*endlessDirectory) *Answered) (queries []*Query) {
	const roundTrip = 80 * time.Millisecond
	directory, start, answeredCount := new(endlessDirectory), time.Unix(1, 0), 0
	tested := New(Config{
		Key: content.Key{Kind: content.KindBody, Reference: content.ByNumber(1)}, Directory: directory, Memory: memory,
		ReadWallClock: time.Now, IsExcluded: func(wire.Contact) bool { return false },
	})
	for now := start; now.Sub(start) < 10*time.Second; now = now.Add(5 * time.Millisecond) {
		applyEvent := func(event Event) {
			actions, _ := tested.Step(now, event)
			for _, action := range actions {
				if ask, isAsk := action.(Ask); isAsk {
					queries = append(queries, ask.Query)
				}
			}
		}
		for ; answeredCount < len(queries) && now.Sub(queries[answeredCount].sendTime) >= roundTrip; answeredCount++ {
			if answer := buildAnswer(directory); answer != nil {
				answer.Query, answer.RoundTrip, answer.Evidence = queries[answeredCount], roundTrip, new(content.Evidence)
				applyEvent(*answer)
			}
		}
		applyEvent(Timeout{})
	}
	return queries
}

func buildNoAnswer(*endlessDirectory) *Answered { return nil }

func buildRedirect(directory *endlessDirectory) *Answered {
	return &Answered{Availability: wire.AvailabilityBusy, Contacts: directory.SampleContacts(6), RetryDelay: 400 * time.Millisecond}
}

func TestPressureCausesFewRequests(t *testing.T) {
	if count := len(runLookup(new(Memory), buildNoAnswer)); count < 20 || count > 33 {
		t.Errorf("silence caused %d requests, expected 20 to 33", count)
	}
	if count := len(runLookup(new(Memory), buildRedirect)); count > 42 {
		t.Errorf("busy replies caused %d requests, expected at most 42", count)
	}
	var shared Memory
	for range 10 {
		runLookup(&shared, buildNoAnswer)
	}
	if count := len(runLookup(&shared, buildNoAnswer)); count < 10 || count > 23 {
		t.Errorf("silence caused %d requests of a client without budget, expected 10 to 23", count)
	}
}

func TestRequestsClaimContentionOnlyWithoutAHolderOrInACrowd(t *testing.T) {
	const busy, held = wire.AvailabilityBusy, wire.AvailabilityHeld
	for _, test := range []struct {
		replies     []wire.Availability
		isContended bool
	}{
		{[]wire.Availability{busy}, true},
		{[]wire.Availability{busy, held}, false},
		{[]wire.Availability{held, busy, busy}, false},
		{[]wire.Availability{busy, busy, held}, true},
	} {
		trace := startReferralTrace(byHash, singleRegionMs)
		for index, availability := range test.replies {
			trace.Step(trace.getTime(80), Answered{
				Query: trace.firstWave[index], Availability: availability, IsComplete: availability == held,
				Evidence: &content.Evidence{IsProven: availability == held},
			})
		}
		trace.Step(trace.getTime(500), Timeout{})
		last := trace.queries[len(trace.queries)-1]
		if slices.Contains(trace.firstWave, last) || last.Request.IsContended() != test.isContended {
			t.Errorf("%+v: the latest request is %+v", test, last.Request)
		}
	}
}

func TestBusyHolderIsAskedAgainWhileRedirectsContinue(t *testing.T) {
	queries := runLookup(new(Memory), buildRedirect)
	for _, query := range queries[1:] {
		if query.Contact == queries[0].Contact {
			if pause := query.sendTime.Sub(queries[0].sendTime); pause < 400*time.Millisecond || pause > 1600*time.Millisecond {
				t.Errorf("the busy holder was asked again after %v, expected 400 ms to 1.6 s", pause)
			}
			return
		}
	}
	t.Error("the busy holder was not asked again")
}
