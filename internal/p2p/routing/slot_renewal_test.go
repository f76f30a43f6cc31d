package routing

import (
	"math"
	"math/rand/v2"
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
