package routing

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestSamplesAreNamedOnlyWhileCurrentAndWithinSubnetLimits(t *testing.T) {
	const sampleCount, roundTrip = 10, 20 * time.Millisecond
	ready := wire.Status{KeepsHeaders: true, SlotStart: 1}
	syncing := ready
	syncing.Flags = wire.FlagSyncing
	for name, test := range map[string]struct {
		status        wire.Status
		isOneSubnet   bool
		age           time.Duration
		hasOutage     bool
		expectedCount int
	}{
		"current":          {status: ready, expectedCount: sampleCount},
		"one subnet":       {status: ready, isOneSubnet: true, expectedCount: testLimits.PerSubnet},
		"expired":          {status: ready, age: sampleLifetime},
		"before an outage": {status: ready, age: time.Second, hasOutage: true},
		"syncing":          {status: syncing},
		"without a slot":   {status: wire.Status{KeepsHeaders: true}},
	} {
		table := buildLargeTable(rand.New(rand.NewPCG(1, 1)))
		table.limits = testLimits
		position := ^table.self &^ 0xff
		for index := range byte(sampleCount) {
			contact := newContactAt(position + uint64(index))
			host := [4]byte{198, 18, index, index}
			if test.isOneSubnet {
				host[2] = 0
			}
			contact.Address = netip.AddrPortFrom(netip.AddrFrom4(host), 1)
			roundStart := startTime.Add(time.Duration(index) - sampleCount)
			table.recordSample(contact, test.status, roundTrip, roundStart)
			table.recordSample(contact, test.status, roundTrip, roundStart)
		}
		now := startTime.Add(test.age)
		if test.hasOutage {
			table.reports.outageTime = now
		}
		selected, _ := table.SelectSlotPeers(wire.GetNodeSlot(position), math.MaxUint64, 100, now)
		selected = slices.DeleteFunc(selected, func(named wire.SlotPeer) bool { return table.findPeer(named.Contact) != nil })
		if len(selected) != test.expectedCount {
			t.Errorf("%s: %d samples are named, expected %d", name, len(selected), test.expectedCount)
		}
	}
}

func TestSourceOfManySamplesGainsNoShareOfSlotHolders(t *testing.T) {
	const roundCount, referralCount, roundTrip = 10, 2000, 20 * time.Millisecond
	table := buildLargeTable(rand.New(rand.NewPCG(1, 1)))
	position := ^table.self &^ 0xffff
	for round := range uint64(roundCount) {
		sampleCount := uint64(maxHoldersPerRound)
		if round == 0 {
			sampleCount = samplesPerRound
		}
		for index := range sampleCount {
			status := wire.Status{KeepsHeaders: true, SlotStart: 1}
			table.recordSample(newContactAt(position+round<<8+index), status, roundTrip, startTime.Add(time.Duration(round)))
		}
	}
	namedCounts := make(map[wire.Contact]int)
	firstRoundCount := 0
	for range referralCount {
		selected, _ := table.SelectSlotPeers(wire.GetNodeSlot(position), math.MaxUint64, 1, startTime)
		if namedCounts[selected[0].Contact]++; selected[0].Contact.Position&^0xff == position {
			firstRoundCount++
		}
	}
	if maxCount := referralCount / roundCount * 3 / 2; firstRoundCount > maxCount {
		t.Errorf("%d referrals name a sample of the first round, expected at most %d", firstRoundCount, maxCount)
	}
	if expected := samplesPerRound + (roundCount-1)*maxHoldersPerRound; len(namedCounts) < expected {
		t.Errorf("%d nodes are named, expected all %d samples", len(namedCounts), expected)
	}
}

func TestSamplingPaceFollowsReferralRate(t *testing.T) {
	const secondCount = 100
	for referralRate, expectedRate := range map[int]int{1: 0, 15: 0, 64: 1, 8000: 8} {
		var pace samplingPace
		roundCount := 0
		for index := range secondCount*referralRate + 1 {
			if pace.recordReferral(startTime.Add(time.Duration(index) * time.Second / time.Duration(referralRate))) {
				roundCount++
			}
		}
		if roundCount != expectedRate*secondCount {
			t.Errorf("%d referrals a second start %d rounds, expected %d", referralRate, roundCount, expectedRate*secondCount)
		}
	}
}

func TestRoundTripReportSelectsAtMostHalfOfBucket(t *testing.T) {
	table := buildLargeTable(rand.New(rand.NewPCG(1, 1)))
	target := ^table.self &^ 0xff
	bucket, capacity := table.getBucket(target)
	bucket = slices.Clone(bucket)
	var contacts []wire.Contact
	errors := make(roundTripErrors)
	for index := range 2 * capacity {
		contacts = append(contacts, newContactAt(target+uint64(index)))
		if index < capacity {
			errors[contacts[index]] = 0
		}
	}
	if ordered := table.orderBucketCandidates(target, slices.Clone(contacts), errors, startTime); len(ordered) > 0 {
		t.Errorf("a full bucket has %d candidates, expected 0", len(ordered))
	}
	for _, peer := range bucket {
		table.removePeer(peer)
	}
	ordered := table.orderBucketCandidates(target, slices.Clone(contacts), errors, startTime)
	expected := []wire.Contact{contacts[0], contacts[1], contacts[capacity], contacts[capacity+1]}
	if !slices.Equal(ordered[:capacity], expected) {
		t.Errorf("the first candidates are %v, expected %v", ordered[:capacity], expected)
	}
}
