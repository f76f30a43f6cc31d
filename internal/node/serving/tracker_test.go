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

func TestSlotHolderInvitesOnlyForMoreDemandThanOneWaveCanServe(t *testing.T) {
	for _, test := range []struct {
		interval, waitTime time.Duration
		isInviting         bool
	}{
		{horizon * 3 / 4, 0, false},
		{horizon / 4, 0, true},
		{horizon / 4, lateWaitTime, true},
		{horizon / 4, 2 * lateWaitTime, false},
	} {
		swarms, invitationCount := newTracker(), 0
		for walletIndex := range 100 {
			refused := refusal{newRead(walletIndex, 1, 0).address, horizon, test.waitTime, true}
			now := epoch.Add(time.Duration(walletIndex) * test.interval)
			invitationCount += swarms.observeRefusal(content.ID{}, refused, now)
		}
		if invitationCount > 0 != test.isInviting {
			t.Errorf("%+v: the refusals caused %d invitations", test, invitationCount)
		}
	}
}
