package placement

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// PositionsPerSubnet is the number of positions that a subnet can occupy if positions are bound to addresses.
const PositionsPerSubnet = 8

// ComputeAddressPosition returns one of the positions of the subnet of address. slot is below PositionsPerSubnet.
func ComputeAddressPosition(address netip.Addr, slot uint8) uint64 {
	digest := sha256.Sum256(append(wire.GetSubnetPrefix(address).Addr().AsSlice(), slot))
	return binary.BigEndian.Uint64(digest[:])
}

// BindToRank returns the goal for address-bound positions, which have no cores: the closest nodes own a record.
func (g Goal) BindToRank() Goal {
	g.ClosestCopies = g.Copies
	return g
}
