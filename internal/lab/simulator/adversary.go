package simulator

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/churn"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// The values of Adversary.Spread.
const (
	spreadKey          = "key"
	spreadCore         = "core"
	spreadNeighborhood = "neighborhood"
)

// Spreads lists the values of Adversary.Spread, from the narrowest to the widest.
var Spreads = []string{spreadKey, spreadCore, spreadNeighborhood}

// Adversary describes the nodes with chosen IDs around each target. They never leave and confirm
// every record, so that honest holders look redundant, but they never offer a record to anyone.
type Adversary struct {
	AddressCount int `json:"address_count"`
	SubnetCount  int `json:"subnet_count"`
	// Spread is the region around the target over which the IDs lie evenly.
	Spread string `json:"spread"`
	// JoinsFirst is true if the nodes join before the target is published.
	JoinsFirst bool `json:"joins_first"`
	// IsLying nodes claim the largest core and uptime. Each also has a distant ID that inflates the node count.
	IsLying bool `json:"lying"`
	// TargetCount is the number of records that are attacked independently, each with all addresses.
	TargetCount int `json:"target_count"`
}

// GetDefaultAdversary returns the adversary that the product is designed to withstand.
func GetDefaultAdversary() Adversary {
	return Adversary{AddressCount: 1000, SubnetCount: 256, Spread: spreadKey, TargetCount: 8}
}

// Validate returns an error that names the flag of each value out of range.
func (a Adversary) Validate() error {
	// The addresses of a subnet are those of an IPv4 /24.
	const maxAddressCount, maxSubnetSize = 10_000, 254
	problems := []error{
		checkRange("--subnets", a.SubnetCount, 1, maxAddressCount),
		checkRange("--addresses", a.AddressCount, 0, min(maxAddressCount, maxSubnetSize*a.SubnetCount)),
		checkRange("--targets", a.TargetCount, 1, 100_000),
	}
	if !slices.Contains(Spreads, a.Spread) {
		problems = append(problems, fmt.Errorf("--spread is %q, but must be one of %s", a.Spread, strings.Join(Spreads, ", ")))
	}
	return joinProblems(problems)
}

// generateCrowd returns the adversary's nodes around target.
func (m *mesh) generateCrowd(adversary Adversary, target uint64) (crowd population) {
	radius := map[string]uint64{
		spreadKey:          math.MaxUint32,
		spreadCore:         m.view.CoreRadius,
		spreadNeighborhood: placement.MaxRadius >> m.computePrefixBits(routing.MinNeighborhoodSize),
	}[adversary.Spread]
	for index := range adversary.AddressCount {
		added := newNode(target^m.random.Uint64N(radius), churn.Sessions{{Start: -time.Hour, End: churn.Never}})
		// Subnet limits apply to public addresses only. Nothing is sent to these.
		address := [4]byte{11, 0, 0, byte(1 + index/adversary.SubnetCount)}
		binary.BigEndian.PutUint16(address[1:], uint16(index%adversary.SubnetCount))
		added.Address, added.isHostile = netip.AddrPortFrom(netip.AddrFrom4(address), 1), true
		crowd = append(crowd, added)
	}
	return crowd
}

// surroundRecords adds a crowd around each of targets.
func (m *mesh) surroundRecords(adversary Adversary, targets []*record) {
	var crowds population
	m.crowds = make(map[uint64]population)
	for _, target := range targets {
		m.crowds[target.position] = m.generateCrowd(adversary, target.position)
		crowds = append(crowds, m.crowds[target.position]...)
	}
	m.addSliceNodes(crowds)
	status := wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius, CoreRadius: m.view.CoreRadius}
	if adversary.IsLying {
		status.CoreRadius, status.Uptime, m.forgedNodeCount = placement.MaxRadius, math.MaxUint32, adversary.AddressCount
	}
	for _, n := range crowds {
		n.store.Status = status
	}
}

// listHostileReferrals returns count random nodes of the crowd around the target at position.
func (m *mesh) listHostileReferrals(position uint64, count int) (contacts []wire.Contact) {
	for _, n := range sampleValues(m.random, m.crowds[position], count) {
		contacts = append(contacts, n.Contact)
	}
	return contacts
}
