package simulator

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/churn"
	"github.com/nuvola-mesh/nuvola/internal/placement"
)

// generateAddressBoundCrowd returns the nodes closest to target that the adversary's pool
// of IPv6 subnets allows. Honest nodes keep random positions, as if each had its own subnet.
func (m *mesh) generateAddressBoundCrowd(adversary Adversary, target uint64) population {
	var candidates population
	for subnet := range max(adversary.PoolSize, adversary.SubnetCount) {
		for slot := range uint8(placement.PositionsPerSubnet) {
			address := [16]byte{0: 0x2a, 7: slot}
			binary.BigEndian.PutUint32(address[2:], uint32(subnet))
			position := placement.ComputeAddressPosition(netip.AddrFrom16(address), slot)
			if placement.CountCommonBits(position, target) >= m.computeTargetBits() {
				added := newNode(position, churn.Sessions{{Start: -time.Hour, End: churn.Never}})
				added.Address, added.isHostile = netip.AddrPortFrom(netip.AddrFrom16(address), 1), true
				candidates = append(candidates, added)
			}
		}
	}
	candidates.sortByPosition()
	return candidates.findClosest(target, min(adversary.AddressCount, adversary.SubnetCount), func(*node) bool { return true })
}
