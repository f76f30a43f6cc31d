package crawl

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// tournamentSizes are used in turn. An uptime is only a claim, so liars win every tournament that they enter.
// The large ones find the longest uptimes among few liars. The small ones leave honest nodes among many.
var tournamentSizes = []int{64, 16, 4}

// getProviderKey returns the same value for the nodes of a public IPv4 /16 or IPv6 /32.
func getProviderKey(address netip.AddrPort) netip.AddrPort {
	const ipv4Bits, ipv6Bits = 16, 32
	host := wire.UntranslateAddress(address.Addr())
	switch {
	case !wire.IsPublic(host):
		return address
	case host.Is4():
		return netip.AddrPortFrom(netip.PrefixFrom(host, ipv4Bits).Masked().Addr(), 0)
	default:
		return netip.AddrPortFrom(netip.PrefixFrom(host, ipv6Bits).Masked().Addr(), 0)
	}
}

// SelectStableNodes returns up to count of the nodes that have answered, each from another provider's range. Each
// is the one with the longest uptime among a few random ranges. See journal/stable-nodes.md.
func SelectStableNodes(nodes []Node, count int, random *rand.Rand) (selected []Node) {
	var entrants []Node
	indexes := make(map[netip.AddrPort]int)
	for _, node := range nodes {
		if node.Status == nil || node.Status.Flags.Has(wire.FlagLeaving) {
			continue
		}
		key := getProviderKey(node.Address)
		if index, exists := indexes[key]; !exists {
			indexes[key] = len(entrants)
			entrants = append(entrants, node)
		} else if node.Status.Uptime > entrants[index].Status.Uptime {
			entrants[index] = node
		}
	}
	for len(selected) < count && len(entrants) > 0 {
		winner := random.IntN(len(entrants))
		for range tournamentSizes[len(selected)%len(tournamentSizes)] - 1 {
			if rival := random.IntN(len(entrants)); entrants[rival].Status.Uptime > entrants[winner].Status.Uptime {
				winner = rival
			}
		}
		selected = append(selected, entrants[winner])
		entrants = slices.Delete(entrants, winner, winner+1)
	}
	return selected
}
