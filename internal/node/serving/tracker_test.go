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
			invitationCount += swarms.observeRefusal(content.ID{}, newRead(walletIndex, 1, 0).address, horizon, epoch)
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
		invitationCount += swarms.observeRefusal(content.ID{}, newRead(walletIndex, 1, 0).address, 2*interval, epoch.Add(time.Duration(walletIndex)*interval))
	}
	if invitationCount < 2*invitationFactor || invitationCount > 3*invitationFactor {
		t.Errorf("reads that need 2 uplinks caused %d invitations, expected %d to %d", invitationCount, 2*invitationFactor, 3*invitationFactor)
	}
}
