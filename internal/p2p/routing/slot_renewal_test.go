package routing

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Each second has one referral for each slot, and the peers of every renewal answer at once.
func TestSlotReferralsRenewFewPeersAndNameFreshOnes(t *testing.T) {
	const duration, count, maxRenewalRate = time.Hour, 4, 0.25
	table := buildLargeTable(rand.New(rand.NewPCG(1, 1)))
	for _, peer := range table.peers {
		peer.answerUptime = uint32(duration.Seconds())
		peer.minRoundTrip.value = time.Duration(1+peer.Position%3) * 80 * time.Millisecond
	}
	var renewalCount, namedCount, staleCount int
	const secondCount = int(duration / time.Second)
	for second := range secondCount {
		now := startTime.Add(maxSlotStatusAge + time.Duration(second)*time.Second)
		for slot := range wire.SlotCount {
			selected, stale := table.SelectSlotPeers(slot, math.MaxUint64, count, now)
			namedCount += len(selected)
			for _, named := range selected {
				if table.findPeer(named.Contact).isSlotStatusStale(now) {
					staleCount++
				}
			}
			renewalCount += len(stale)
			for _, contact := range stale {
				table.findPeer(contact).LastSeen = now
			}
		}
	}
	rate := float64(renewalCount) / duration.Seconds()
	t.Logf("%.2f renewals per second; %d of %d named peers were stale", rate, staleCount, namedCount)
	if rate > maxRenewalRate || staleCount > namedCount/100 || namedCount != secondCount*wire.SlotCount*count {
		t.Errorf("expected at most %g renewals per second, full referrals, and 1%% of them stale", maxRenewalRate)
	}
}

// referUntilFresh refers to every slot each second, and lets 2 renewals end per second, as the prober's pace does.
// It returns their number once none is left, and the peers that the last referrals named.
func referUntilFresh(
	table *Table, now time.Time, isDown func(wire.Contact) bool,
) (renewalCount int, named []wire.SlotPeer) {
	const renewalsPerSecond = 2
	var queue []wire.Contact
	for ; ; now = now.Add(time.Second) {
		named = nil
		for slot := range wire.SlotCount {
			selected, stale := table.SelectSlotPeers(slot, math.MaxUint64, wire.MaxPeersPerSlot, now)
			named = append(named, selected...)
			for _, contact := range stale {
				if !slices.Contains(queue, contact) {
					queue = append(queue, contact)
				}
			}
		}
		if len(queue) == 0 {
			return renewalCount, named
		}
		for _, contact := range queue[:min(len(queue), renewalsPerSecond)] {
			if peer := table.findPeer(contact); isDown(contact) {
				peer.DownSince = now
			} else {
				peer.LastSeen, peer.answerUptime = now, uint32(time.Hour.Seconds())
			}
			queue = queue[1:]
			renewalCount++
		}
	}
}

func TestFirstReferralsAndAnOutageRenewOnlyTheNamedSlotPeers(t *testing.T) {
	const namedCount = wire.SlotCount * wire.MaxPeersPerSlot
	table, now := buildLargeTable(rand.New(rand.NewPCG(1, 1))), startTime.Add(3*time.Minute)
	renewalCount, _ := referUntilFresh(table, now, func(wire.Contact) bool { return false })
	if renewalCount != namedCount {
		t.Errorf("the first referrals caused %d renewals, expected %d", renewalCount, namedCount)
	}

	table.reports.outageTime = now.Add(5 * time.Minute)
	isDown := func(contact wire.Contact) bool { return contact.Position%10 < 3 }
	renewalCount, named := referUntilFresh(table, table.reports.outageTime.Add(time.Second), isDown)
	if slices.ContainsFunc(named, func(peer wire.SlotPeer) bool { return isDown(peer.Contact) }) {
		t.Error("a referral names a peer that is down")
	}
	if len(named) != namedCount || renewalCount > 2*namedCount {
		t.Errorf("the referrals name %d peers after %d renewals, expected %d after at most twice as many",
			len(named), renewalCount, namedCount)
	}
}

func TestOneReportRenewsTheSlotPeersOfItsBucket(t *testing.T) {
	table, now := growTable(4000), startTime.Add(10*time.Second)
	table.reports.outageTime = startTime.Add(time.Second)
	for _, peer := range table.peers {
		peer.Status = wire.Status{
			KeepsHeaders: true, SlotStart: 1,
			Reachability: wire.ReachabilityConfirmed, Density: wire.Density{Depth: wire.SlotBits},
		}
	}
	slot := wire.GetNodeSlot(^table.self)
	_, stale := table.SelectSlotPeers(slot, math.MaxUint64, wire.MaxPeersPerSlot, now)
	if len(stale) != 1 {
		t.Fatalf("the first referral renews %d peers, expected 1", len(stale))
	}
	table.applyFailureReport(stale[0], nil, true, now)
	if _, stale = table.SelectSlotPeers(slot, math.MaxUint64, wire.MaxPeersPerSlot, now); len(stale) > 0 {
		t.Errorf("the next referral renews %d peers, expected none", len(stale))
	}
}
