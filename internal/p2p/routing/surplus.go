package routing

import (
	"cmp"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// neighborLimitFactor multiplies the subnet limits within the neighborhood. Neighbors
// agree on a record's owners only if each of them knows all nodes of a shared address.
const neighborLimitFactor = placement.MaxWeightFactor

// largeHostFactor times the subnet limits is the greatest weight among many small hosts.
const largeHostFactor = 2

func scaleLimits(limits network.SubnetLimits, factor int) network.SubnetLimits {
	limits.PerAddress, limits.PerSubnet = min(limits.PerAddress, MaxTableSize)*factor, min(limits.PerSubnet, MaxTableSize)*factor
	return limits
}

func (p *Peer) getHost() netip.Addr { return p.Address.Addr() }

// IsSurplus reports whether the peer exceeds the weight of its address or subnet, among the live peers or among the others.
func (p *Peer) IsSurplus() bool { return p.isSurplus }

// getBucketLimits returns the subnet limits of a position's bucket. Nodes that share addresses cannot fill the table.
func (t *Table) getBucketLimits(position uint64) network.SubnetLimits {
	if t.isNeighbor(position) && len(t.peers) < MaxTableSize/2 {
		return scaleLimits(t.limits, neighborLimitFactor)
	}
	return t.limits
}

// markSurplus updates Peer.isSurplus. The limits derive from the peers that are
// down too, so that a partition does not raise the weight of the remaining addresses.
func (t *Table) markSurplus() {
	subnets := placement.SubnetCounter{Limits: t.limits}
	var neighbors []*Peer
	var addresses []netip.Addr
	peers := t.getPrefixPeers(t.self, t.depth)
	newestTimes := make(map[netip.AddrPort]time.Time, len(peers))
	for _, peer := range peers {
		if peer.Address.IsValid() && peer.FirstSeen.After(newestTimes[peer.Address]) {
			newestTimes[peer.Address] = peer.FirstSeen
		}
	}
	for _, peer := range peers {
		// A node that restarts with an empty disk has a new key, and its old one is usable until a probe fails.
		newestTime := newestTimes[peer.Address]
		peer.isReplaced = peer.DownSince.IsZero() && peer.FirstSeen.Before(newestTime) && peer.LastSeen.Before(newestTime)
		peer.isSurplus = peer.isReplaced
		if !peer.isSurplus && subnets.IsLimited(peer.getHost()) {
			neighbors, addresses = append(neighbors, peer), append(addresses, peer.getHost())
		}
	}
	t.countLimits = placement.ComputeCountLimits(t.limits, addresses)
	subnets.Limits = t.countLimits
	// This order differs between tables, and favors no part of the ID space.
	slices.SortFunc(neighbors, func(a, b *Peer) int {
		return cmp.Compare(bits.Reverse64(a.Position^t.secret), bits.Reverse64(b.Position^t.secret))
	})
	downSubnets, smallHosts := placement.SubnetCounter{Limits: subnets.Limits}, placement.SubnetCounter{Limits: scaleLimits(t.limits, largeHostFactor)}
	for _, peer := range neighbors {
		if peer.DownSince.IsZero() {
			peer.isSurplus = !subnets.Admit(peer.getHost())
			peer.isOnLargeHost = !peer.isSurplus && !smallHosts.Admit(peer.getHost())
		} else {
			peer.isSurplus = !downSubnets.Admit(peer.getHost())
		}
	}
}
