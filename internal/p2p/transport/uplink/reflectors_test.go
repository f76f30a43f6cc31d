package uplink

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestThirdReflectorIsAskedOnlyAfterAQueueOrSilence(t *testing.T) {
	var set reflectorSet
	now := time.Unix(1_800_000_000, 0)
	listPeers := func() (peers []wire.Contact) {
		for index := range byte(reflectorCount) {
			peers = append(peers, wire.Contact{Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, index, 0, 1}), 1)})
		}
		return peers
	}
	// runRound passes delays as the votes of the first voters. The others stay silent.
	runRound := func(name string, expectedCount int, delays ...time.Duration) {
		now = now.Add(time.Second)
		current := set.startRound(now, listPeers)
		if len(current.voters) != expectedCount {
			t.Fatalf("%s: %d voters, expected %d", name, len(current.voters), expectedCount)
		}
		for index, delay := range delays {
			set.observeDelay(delay)
			current.addVote(vote{current.voters[index], delay})
		}
	}
	runRound("first", 3, 0, 0, 0)
	runRound("second", 3, 0, 0, 0)
	runRound("no queue", 2, 0)
	runRound("after silence", 3, 0, 0, 0)
	runRound("no queue again", 2, 2*delayThreshold, 2*delayThreshold)
	runRound("after a queue", 3)
}
