package wire

import "net/netip"

// Reachability is what a node knows about whether strangers reach it.
type Reachability uint8

// The values of Reachability.
const (
	// ReachabilityUnreported is that of a node of an earlier release.
	ReachabilityUnreported Reachability = iota
	ReachabilityUnknown
	ReachabilityConfirmed
	ReachabilityFailed
)

// IsUnreachable reports whether the node says that strangers cannot reach it. An earlier release
// shows that only by FlagLeaving, as it does a spent upload budget. Either way it serves no wallet.
func (s *Status) IsUnreachable() bool {
	if s.Reachability == ReachabilityUnreported {
		return s.Flags.Has(FlagLeaving) && !s.IsDraining()
	}
	return s.Reachability == ReachabilityFailed
}

// IsShared reports whether address is in the range of carrier-grade NAT.
func IsShared(address netip.Addr) bool {
	return sharedAddressSpace.Contains(address)
}
