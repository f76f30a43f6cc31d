package placement

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// Space is scarce once this share of the storing members is nearly full or has shrunk its radius.
	scarceShare = 1.0 / 3
	// The repair reserve is depleted once this share of the live members is full.
	depletedShare = 1.0 / 5
	// Below minMedianUptime the members started together, and uptime predicts nothing.
	minMedianUptime = time.Hour
	// maxProbation bounds what members can gain by overstating their uptime.
	maxProbation = 6 * time.Hour
	// Probation needs minStoringFactor storing members for each copy of a record.
	minStoringFactor = 3
)

// Liveness is what the planning party knows about a node's availability.
type Liveness uint8

const (
	// Live nodes answer.
	Live Liveness = iota
	// Suspected nodes stopped answering recently and may return with their records.
	Suspected
	// Dead nodes have been silent for long, or are banned.
	Dead
)

// Member is a node as placement sees it.
type Member struct {
	wire.Contact
	Status   wire.Status
	Liveness Liveness

	// hasOwnSubnet is true if no subnet limit can concern the member. See View.MarkSubnets.
	hasOwnSubnet bool
}

// View is the nodes that the planning party knows, and the network's parameters.
type View struct {
	// Members is in ascending order of position.
	Members      []Member
	TargetCopies int
	SubnetLimits network.SubnetLimits
	// CoreRadius is the planning party's own result of ComputeCoreRadius. It
	// bounds the core radius that a member can claim.
	CoreRadius uint64
}

func (v *View) getPosition(index int) uint64 {
	return v.Members[index].Position
}

// measureScarcity returns the number of live members that store records, and
// the share of them that is short of space, as a multiple of scarceShare.
func (v *View) measureScarcity() (storingCount int, scarcity float64) {
	constrainedCount := 0
	for index := range v.Members {
		if member := &v.Members[index]; member.Liveness == Live && member.Status.Radius > 0 {
			storingCount++
			if member.Status.Flags.Has(wire.FlagNearlyFull) || member.Status.Radius < MaxRadius {
				constrainedCount++
			}
		}
	}
	return storingCount, float64(constrainedCount) / float64(max(storingCount, 1)) / scarceShare
}

// IsSpaceScarce reports whether a full node should delete copies rather than move them to other members.
func (v *View) IsSpaceScarce() bool {
	_, scarcity := v.measureScarcity()
	return scarcity >= 1
}

// IsReserveDepleted reports whether many members have no repair reserve left.
func (v *View) IsReserveDepleted() bool {
	liveCount, fullCount := 0, 0
	for index := range v.Members {
		if member := &v.Members[index]; member.Liveness == Live {
			liveCount++
			if member.Status.Flags.Has(wire.FlagFull) {
				fullCount++
			}
		}
	}
	return float64(fullCount) >= depletedShare*float64(max(liveCount, 1))
}

// ComputeProbation returns the uptime before which an empty node stores nothing.
// Most nodes that join leave soon, and filling them is most of the repair
// traffic. The result falls to 0 as the members need the node's space.
func (v *View) ComputeProbation() time.Duration {
	storingCount, scarcity := v.measureScarcity()
	if storingCount < minStoringFactor*v.TargetCopies || scarcity >= 1 {
		return 0
	}
	var uptimes []time.Duration
	for index := range v.Members {
		if member := &v.Members[index]; member.Liveness == Live {
			uptimes = append(uptimes, time.Duration(member.Status.Uptime)*time.Second)
		}
	}
	slices.Sort(uptimes)
	median := uptimes[len(uptimes)/2]
	if median < minMedianUptime {
		return 0
	}
	return time.Duration(float64(min(median, maxProbation)) * (1 - scarcity))
}
