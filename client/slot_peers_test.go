package client

import (
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestSlotPeerThatLostARaceIsAskedLast(t *testing.T) {
	const number = 21
	slotPosition := uint64(wire.GetBlockSlot(number)) << (64 - wire.SlotBits)
	dead := wire.Contact{Position: slotPosition + 1}
	live := wire.Contact{Position: slotPosition + 2}
	spare := wire.Contact{Position: slotPosition + 3}
	owner := wire.Contact{Position: 1}
	var peers slotPeers
	for _, step := range []struct {
		expected []wire.Contact
		sender   wire.Contact
	}{
		{[]wire.Contact{dead, spare, live}, owner},
		{[]wire.Contact{spare, live, dead}, live},
		{[]wire.Contact{live, dead, spare}, live},
		{[]wire.Contact{live, dead, spare}, dead},
		{[]wire.Contact{dead, spare, live}, dead},
	} {
		seeds := peers.selectSeeds(number, []wire.Contact{dead, owner, spare, live})
		if !slices.Equal(seeds, step.expected) {
			t.Fatalf("seeds are %v, expected %v", seeds, step.expected)
		}
		peers.recordSender(number, seeds, step.sender)
	}
}
