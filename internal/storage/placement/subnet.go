package placement

import (
	"net/netip"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// SubnetCounter applies a network's subnet limits to one small set of nodes,
// such as the owners of a record.
type SubnetCounter struct {
	Limits    network.SubnetLimits
	addresses []netip.Addr // In ascending order, because a crowded record has hundreds of owners.
}

// IsLimited reports whether the limits apply to address.
func (c *SubnetCounter) IsLimited(address netip.Addr) bool {
	return c.Limits.IncludePrivate || wire.IsPublic(address)
}

// HasRoom reports whether the set can take another node at address.
func (c *SubnetCounter) HasRoom(address netip.Addr) bool {
	if len(c.addresses) == 0 || !c.IsLimited(address) {
		return true
	}
	host, subnet := wire.GetHostPrefix(address), wire.GetSubnetPrefix(address)
	hostCount, subnetCount := 0, 0
	start, _ := slices.BinarySearchFunc(c.addresses, subnet.Addr(), netip.Addr.Compare)
	for _, member := range c.addresses[start:] {
		if !subnet.Contains(member) {
			break
		}
		subnetCount++
		if host.Contains(member) {
			hostCount++
		}
	}
	return hostCount < c.Limits.PerAddress && subnetCount < c.Limits.PerSubnet
}

// Add puts a node at address in the set.
func (c *SubnetCounter) Add(address netip.Addr) {
	if c.IsLimited(address) {
		address = wire.UntranslateAddress(address)
		index, _ := slices.BinarySearchFunc(c.addresses, address, netip.Addr.Compare)
		c.addresses = slices.Insert(c.addresses, index, address)
	}
}

// Admit adds a node at address if the set has room for it, and reports whether it did.
func (c *SubnetCounter) Admit(address netip.Addr) bool {
	hasRoom := c.HasRoom(address)
	if hasRoom {
		c.Add(address)
	}
	return hasRoom
}

// MarkSubnets lets plans skip the limits for the members that share no subnet, and end a bounded search at them.
// It is optional, and Members must not change afterwards.
func (v *View) MarkSubnets() {
	memberCounts := make(map[netip.Prefix]int, len(v.Members))
	for index := range v.Members {
		memberCounts[wire.GetSubnetPrefix(v.Members[index].Address.Addr())]++
	}
	for index := range v.Members {
		v.Members[index].hasOwnSubnet = memberCounts[wire.GetSubnetPrefix(v.Members[index].Address.Addr())] == 1
	}
}
