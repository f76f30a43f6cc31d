package cache

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

// countFills returns how many of 10 blocks are cached after 100 misses each, 10 ms apart.
func countFills(template Miss, getRequester func(index int) netip.AddrPort) (count int) {
	tested, now := newDemand(), time.Unix(1, 0)
	for blockIndex := range 10 {
		for index := range 100 {
			now = now.Add(10 * time.Millisecond)
			template.ID, template.Key.Kind, template.Requester = content.ID{byte(blockIndex)}, content.KindBlock, getRequester(index)
			if tested.addMiss(template, now) {
				count++
				break
			}
		}
	}
	return count
}

func TestFillsNeedProofOrInvitationsAndOneAddressCausesFew(t *testing.T) {
	getHost := func(index int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, byte(index), 1}), 1)
	}
	getPort := func(index int) netip.AddrPort { return netip.AddrPortFrom(getHost(0).Addr(), uint16(1+index)) }
	for name, counts := range map[string]struct{ actual, expected int }{
		"unknown hashes":            {countFills(Miss{}, getHost), 0},
		"proven blocks":             {countFills(Miss{IsProven: true}, getHost), 10},
		"invitations of many hosts": {countFills(Miss{IsInvitation: true}, getHost), 10},
		"ports of one address":      {countFills(Miss{IsProven: true}, getPort), 0},
		"invitations of one host":   {countFills(Miss{IsProven: true, IsInvitation: true}, getPort), 1},
	} {
		if counts.actual != counts.expected {
			t.Errorf("%s: %d fills, expected %d", name, counts.actual, counts.expected)
		}
	}
}
