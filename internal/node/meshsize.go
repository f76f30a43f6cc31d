package node

import (
	"errors"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/node/repair"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	meshSizeMetadataName = "mesh-size"
	// The stored size is within 1/meshSizeToleranceDivisor of the known one, so that noise causes no writes.
	meshSizeToleranceDivisor = 32
	// peakTimeTolerance does the same for the time of the peak.
	peakTimeTolerance = 6 * time.Hour
	// maxStoredGroupCount groups of each count keep the file within 4 kB.
	maxStoredGroupCount = 64
)

// storedMeshSize keeps a node that restarts inside a partition from taking its side for the whole mesh.
type storedMeshSize struct {
	NodeCount uint32
	PeakCount uint32 `rlp:"optional"`
	// PeakTime is in Unix seconds.
	PeakTime                uint64        `rlp:"optional"`
	CutOffCount             uint32        `rlp:"optional"`
	KnownLimits, PeakLimits storedLimits  `rlp:"optional"`
	KnownGroups, PeakGroups []storedGroup `rlp:"optional"`
	GroupDepth              uint8         `rlp:"optional"`
	// These are a repair.Inheritance, with its time in Unix seconds.
	SizeState       wire.SizeState `rlp:"optional"`
	InheritedFlags  wire.Flags     `rlp:"optional"`
	InheritanceTime uint64         `rlp:"optional"`
}

// storedGroup is a placement.GroupPeak, with its time in Unix seconds.
type storedGroup struct {
	Prefix      []byte
	CountsHosts bool
	Size        uint32
	Time        uint64
}

func encodeGroups(peaks []placement.GroupPeak) (stored []storedGroup) {
	for _, peak := range peaks {
		prefix, _ := peak.Prefix.MarshalBinary() // It cannot fail.
		stored = append(stored, storedGroup{prefix, peak.CountsHosts, uint32(peak.Size), uint64(peak.Time.Unix())})
	}
	return stored
}

// decodeGroups returns the peaks with times between minTime and maxTime.
func decodeGroups(stored []storedGroup, minTime, maxTime int64) (peaks []placement.GroupPeak) {
	for _, group := range stored {
		peak := placement.GroupPeak{Size: int(min(group.Size, population.MaxNodeCount)), Time: time.Unix(min(max(int64(group.Time), minTime), maxTime), 0)}
		if peak.CountsHosts = group.CountsHosts; peak.Prefix.UnmarshalBinary(group.Prefix) == nil {
			peaks = append(peaks, peak)
		}
	}
	return peaks
}

func areGroupsCurrent(known, stored []placement.GroupPeak) bool {
	return slices.EqualFunc(known, stored, func(a, b placement.GroupPeak) bool {
		return a.Group == b.Group && a.Size == b.Size && a.Time.Sub(b.Time) <= peakTimeTolerance
	})
}

type storedLimits struct {
	PerAddress, PerSubnet uint32
}

func encodeLimits(limits network.SubnetLimits) storedLimits {
	return storedLimits{uint32(min(limits.PerAddress, population.MaxNodeCount)), uint32(min(limits.PerSubnet, population.MaxNodeCount))}
}

func decodeLimits(stored storedLimits) network.SubnetLimits {
	return network.SubnetLimits{PerAddress: int(stored.PerAddress), PerSubnet: int(stored.PerSubnet)}
}

// decodeTime returns a time that is not after now.
func decodeTime(unixSeconds uint64, now time.Time) time.Time {
	return time.Unix(int64(min(unixSeconds, uint64(now.Unix()))), 0)
}

// loadMeshSize returns the node counts that the previous run knew, unless the operator has replaced them.
func (n *node) loadMeshSize() repair.MeshSize {
	now := time.Now()
	if count := n.config.ExpectedNodeCount; count > 0 {
		return repair.MeshSize{KnownCount: count, PeakCount: count, PeakTime: now, IsConfigured: true}
	}
	var stored storedMeshSize
	err := loadMetadata(n.archive.Store, meshSizeMetadataName, &stored)
	if err != nil {
		peerCount, size := len(n.loadPeers()), repair.MeshSize{Inheritance: repair.Inheritance{SizeState: wire.SizeLost}}
		if peerCount == 0 && n.archive.GetUsage().RecordCount == 0 {
			size.SizeState = wire.SizeNew
		}
		// The stored peers stand in for a lost size. They include nodes on probation, so
		// they could cut off a node that is only upgraded from a release that stored none.
		if n.isDraining || !errors.Is(err, store.ErrNotFound) {
			size.KnownCount = peerCount
		}
		return size
	}
	if stored.NodeCount > 0 && stored.PeakCount == 0 { // An earlier release stored no peak, and counted every node of a subnet.
		stored.PeakLimits = storedLimits{population.MaxNodeCount, population.MaxNodeCount}
		stored.KnownLimits = stored.PeakLimits
		stored.PeakCount, stored.PeakTime = stored.NodeCount, uint64(now.Unix())
	}
	n.storedSize = repair.MeshSize{
		KnownCount: int(min(stored.NodeCount, population.MaxNodeCount)), PeakCount: int(min(stored.PeakCount, population.MaxNodeCount)),
		PeakTime: decodeTime(stored.PeakTime, now), CutOffCount: int(min(stored.CutOffCount, population.MaxNodeCount)),
		KnownLimits: decodeLimits(stored.KnownLimits), PeakLimits: decodeLimits(stored.PeakLimits),
		KnownGroups: decodeGroups(stored.KnownGroups, now.Unix(), now.Unix()), PeakGroups: decodeGroups(stored.PeakGroups, 0, now.Unix()),
		GroupDepth: int(stored.GroupDepth),
		Inheritance: repair.Inheritance{
			SizeState: stored.SizeState, InheritedFlags: stored.InheritedFlags & wire.QuorumFlags, InheritanceTime: decodeTime(stored.InheritanceTime, now),
		},
	}
	return n.storedSize
}

// persistMeshSize keeps the stored size up to date until the node stops.
func (n *node) persistMeshSize() {
	isClose := func(known, stored int) bool {
		return max(known-stored, stored-known) <= stored/meshSizeToleranceDivisor
	}
	timing.RepeatAligned(n.ctx, tickInterval, func() {
		known, stored := n.repairer.GetMeshSize(), n.storedSize
		known.KnownGroups = known.KnownGroups[:min(len(known.KnownGroups), maxStoredGroupCount)]
		known.PeakGroups = known.PeakGroups[:min(len(known.PeakGroups), maxStoredGroupCount)]
		isCurrent := isClose(known.KnownCount, stored.KnownCount) && isClose(known.PeakCount, stored.PeakCount) &&
			known.KnownLimits == stored.KnownLimits && known.PeakLimits == stored.PeakLimits && known.GroupDepth == stored.GroupDepth &&
			areGroupsCurrent(known.KnownGroups, stored.KnownGroups) && areGroupsCurrent(known.PeakGroups, stored.PeakGroups) &&
			known.SizeState == stored.SizeState && known.InheritedFlags == stored.InheritedFlags && known.InheritanceTime.Sub(stored.InheritanceTime) <= peakTimeTolerance &&
			known.CutOffCount == stored.CutOffCount && known.PeakTime.Sub(stored.PeakTime) <= peakTimeTolerance
		if isCurrent || n.archive.GetUsage().WriteFault != nil {
			return
		}
		// A failure starts a write fault, which monitorWrites reports.
		encoded := wire.Encode(&storedMeshSize{
			uint32(known.KnownCount), uint32(known.PeakCount), uint64(known.PeakTime.Unix()), uint32(known.CutOffCount),
			encodeLimits(known.KnownLimits), encodeLimits(known.PeakLimits),
			encodeGroups(known.KnownGroups), encodeGroups(known.PeakGroups), uint8(known.GroupDepth),
			known.SizeState, known.InheritedFlags, uint64(max(known.InheritanceTime.Unix(), 0)),
		})
		if n.archive.WriteMetadata(meshSizeMetadataName, encoded) == nil {
			n.storedSize = known
		}
	})
}
