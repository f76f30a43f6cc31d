package serving

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

func TestBlockIsHotOnlyAfterThreeWalletsWereRefused(t *testing.T) {
	swarms, invitationCount := newTracker(), 0
	for walletIndex, expected := range []int{0, 0, 3 * invitationFactor, 4 * invitationFactor} {
		for range 4 {
			invitationCount += swarms.observeRefusal(content.ID{}, refusal{address: newRead(walletIndex, 1, 0).address, sendTime: horizon}, epoch)
			if isHot := swarms.isHot(content.ID{}, epoch); isHot != (expected > 0) || invitationCount != expected {
				t.Fatalf("after %d wallets, isHot is %t with %d invitations, expected %d", walletIndex+1, isHot, invitationCount, expected)
			}
		}
	}
}

func TestInvitationsFollowTheRateOfRefusalsNotTheirTotal(t *testing.T) {
	const interval = 100 * time.Millisecond
	swarms, invitationCount := newTracker(), 0
	for walletIndex := range 100 {
		invitationCount += swarms.observeRefusal(content.ID{}, refusal{address: newRead(walletIndex, 1, 0).address, sendTime: 2 * interval}, epoch.Add(time.Duration(walletIndex)*interval))
	}
	if invitationCount < 2*invitationFactor || invitationCount > 3*invitationFactor {
		t.Errorf("reads that need 2 uplinks caused %d invitations, expected %d to %d", invitationCount, 2*invitationFactor, 3*invitationFactor)
	}
}

func TestSlotHolderInvitesOnlyForBurstsOrWalletsWithoutHolder(t *testing.T) {
	const slow, fast = 2 * burstInterval, burstInterval / 2
	for _, test := range []struct {
		walletCount, waitingPeriod int
		interval, waitTime         time.Duration
		isSpreading, isInviting    bool
	}{
		{250, 10, slow, time.Millisecond, false, false},
		{250, 2, slow, 2 * lateWaitTime, false, false},
		{4, 2, slow, time.Millisecond, false, true},
		{burstWalletCount - 1, 10, fast, 0, false, false},
		{burstWalletCount, 10, fast, 0, false, true},
		{spreadingWalletCount - 1, 2, fast, time.Millisecond, true, false},
		{spreadingWalletCount, 2, fast, time.Millisecond, true, true},
	} {
		swarms, invitationCount := newTracker(), 0
		for walletIndex := range test.walletCount {
			refused := refusal{address: newRead(walletIndex, 1, 0).address, sendTime: horizon, hasSlot: true}
			refused.isSpreading = test.isSpreading && walletIndex == 0
			if (walletIndex+1)%test.waitingPeriod == 0 {
				refused.waitTime = test.waitTime
			}
			now := epoch.Add(time.Duration(walletIndex) * test.interval)
			invitationCount += swarms.observeRefusal(content.ID{}, refused, now)
		}
		if invitationCount > 0 != test.isInviting {
			t.Errorf("%+v: the refusals caused %d invitations", test, invitationCount)
		}
	}
}
