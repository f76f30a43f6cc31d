package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func newContact(cell int) wire.Contact { return wire.Contact{Position: uint64(cell) << 56} }

// newReferral names the cells from referrerCell+1 on, with the reported round trips.
func newReferral(referrerCell, roundTripMs int, reportedMs ...int) Answered {
	answer := Answered{Query: &Query{Contact: newContact(referrerCell)}, RoundTrip: time.Duration(roundTripMs) * time.Millisecond}
	for index, reported := range reportedMs {
		answer.Contacts, answer.RoundTrips = append(answer.Contacts, newContact(referrerCell+1+index)), append(answer.RoundTrips, time.Duration(reported)*time.Millisecond)
	}
	return answer
}

func requireNearCells(t *testing.T, memory *Memory, now time.Time, expected ...uint8) {
	t.Helper()
	var actual []uint8
	for _, peer := range memory.ListNearPeers(now, 0) {
		actual = append(actual, getCell(peer.Contact))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the near peers are in the cells %v, expected %v", actual, expected)
	}
}

func TestOnlyNearReferrersNameNearPeersAndMeasurementsOverrideThem(t *testing.T) {
	memory, now := new(Memory), time.Now()
	memory.observeAnswer(now, newReferral(10, 230, 32), false)
	memory.observeAnswer(now, newReferral(20, 45, 32, 32, 32, 200), true)
	memory.observeAnswer(now, newReferral(30, 110, 32), false)
	requireNearCells(t, memory, now, 21, 22, 23)
	memory.observeAnswer(now, newReferral(21, 200), false)
	memory.checkSilence(newContact(22), 100*time.Millisecond)
	requireNearCells(t, memory, now, 23)
	requireNearCells(t, memory, now.Add(3*time.Hour))
}

func TestFarReferrerLeadsToContactsAtTheClientsDistance(t *testing.T) {
	for roundTripMs, expectedCell := range map[int]int{45: 2, 85: 2, 115: 4, 215: 5, 255: 5} {
		if actual := promoteEquidistant(newReferral(0, roundTripMs, 32, 32, 32, 104, 204))[1]; actual != newContact(expectedCell) {
			t.Errorf("at %d ms the second contact is in cell %d, expected %d", roundTripMs, getCell(actual), expectedCell)
		}
	}
}

func TestFalseNearPeersDoNotFillAWave(t *testing.T) {
	memory := new(Memory)
	for cell := 10; cell < 250; cell += 5 {
		memory.observeAnswer(time.Now(), newReferral(cell, 20, 0, 0, 0, 0), false)
	}
	queries := runLookup(memory, buildNoAnswer)
	if others := slices.DeleteFunc(queries[:5], func(query *Query) bool { return getCell(query.Contact) > 0 }); len(others) < 2 {
		t.Errorf("the first wave has %d contacts of the directory, expected at least 2", len(others))
	}
}
