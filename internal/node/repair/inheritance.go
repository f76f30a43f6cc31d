package repair

import (
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// A node without a stored size cannot tell one side of a partition from the mesh, so it
// has the quorum of the peers that can. See journal/bugs/f197-empty-node-in-minority.md.
const (
	// Objections from a minority of the peers need minObjectorCount addresses and 1/objectionDivisor
	// of the peers, so that a few nodes cannot stop a new mesh, in which no other node has a size yet.
	minObjectorCount, objectionDivisor = 2, 8
	// Each cell of a poll has at most maxCellVoteCount votes, so that a crowd of chosen IDs has few.
	maxCellVoteCount = 4
	// voteRefreshCount objectors are asked again in each RefreshQuorumVotes.
	voteRefreshCount = 8
)

// Inheritance is what stands in for a stored size.
type Inheritance struct {
	SizeState wire.SizeState
	// InheritedFlags are the wire.QuorumFlags that the peers' objections gave the node at InheritanceTime.
	InheritedFlags  wire.Flags
	InheritanceTime time.Time
}

// quorumVotes are the statuses of the live peers that have a size of their own.
type quorumVotes struct {
	// peerCount includes the peers without a vote.
	peerCount, approvalCount int
	objectors                []wire.Contact
	// cutOffCount and lossCount objectors have wire.FlagCutOff and wire.FlagQuorumLost.
	cutOffCount, lossCount int
}

// collectVotes counts a peer as an objector if it lacks a quorum, has not judged its quorum since its
// start, or knows a size of which nodeCount is no quorum: it may not have noticed the partition yet.
func collectVotes(table *routing.Table, nodeCount int, now time.Time) (votes quorumVotes) {
	var cellVoteCounts [1 << pollCellBits]int
	for peer := range table.All() {
		cell := peer.Position >> (64 - pollCellBits)
		if !peer.IsUsable(now) || peer.IsSurplus() || cellVoteCounts[cell] == maxCellVoteCount {
			continue
		}
		cellVoteCounts[cell]++
		votes.peerCount++
		switch status := &peer.Status; {
		case status.SizeState != wire.SizeKnown:
		case peer.IsUnconfirmed || status.Flags.Has(wire.QuorumFlags|wire.FlagSyncing) || !placement.HasQuorum(nodeCount, int(status.KnownNodeCount)):
			votes.objectors = append(votes.objectors, peer.Contact)
			if status.Flags.Has(wire.FlagCutOff) {
				votes.cutOffCount++
			}
			if status.Flags.Has(wire.FlagQuorumLost) {
				votes.lossCount++
			}
		default:
			votes.approvalCount++
		}
	}
	return votes
}

// computeFlags returns the flags to inherit, or 0 if the objections do not prevail.
func (v quorumVotes) computeFlags() wire.Flags {
	objectorCount, senders := len(v.objectors), map[netip.AddrPort]bool{}
	for _, objector := range v.objectors {
		senders[wire.GetSenderKey(objector.Address)] = true
	}
	isSufficient := 2*objectorCount > v.peerCount || len(senders) >= minObjectorCount && objectorCount*objectionDivisor >= v.peerCount
	if !isSufficient || objectorCount <= v.approvalCount {
		return 0
	}
	flags := wire.FlagMinority
	if 2*v.cutOffCount > objectorCount+v.approvalCount {
		flags |= wire.FlagCutOff
	}
	if 2*v.lossCount > objectorCount+v.approvalCount {
		flags |= wire.FlagQuorumLost
	}
	return flags
}

// applyVotes returns the next state. Inherited flags outlast the objectors by placement.DeletionWindow.
// They are never inherited again, so a sequence of new nodes cannot prolong them.
func (i Inheritance) applyVotes(votes quorumVotes, now time.Time) Inheritance {
	if flags := votes.computeFlags(); flags != 0 {
		return Inheritance{i.SizeState, flags, now}
	}
	isObjectionValid := i.InheritedFlags != 0 && votes.approvalCount == 0 && now.Sub(i.InheritanceTime) <= placement.DeletionWindow
	if votes.peerCount == 0 || isObjectionValid {
		return i
	}
	return Inheritance{}
}

// updateInheritance applies the peers' votes. Empty nodes may first meet only each other, so the size stays provisional
// for placement.PartitionWindow, or until the node lacks a quorum of it: most peers can show that they know a larger mesh.
func (q *Quorum) updateInheritance(table *routing.Table, nodeCount int, hasOwnQuorum bool, now time.Time) {
	switch {
	case q.SizeState != wire.SizeKnown:
		q.Inheritance, q.provisionalEndTime = q.applyVotes(collectVotes(table, nodeCount, now), now), now.Add(placement.PartitionWindow)
	case !hasOwnQuorum:
		q.provisionalEndTime = time.Time{}
	case now.Before(q.provisionalEndTime):
		votes, largerMeshCount := collectVotes(table, nodeCount, now), 0
		for _, objector := range votes.objectors {
			if peer, _ := table.GetPeer(objector); showsLargerMesh(peer.Status, q.PeakNodeCount) {
				largerMeshCount++
			}
		}
		if 2*largerMeshCount > votes.peerCount {
			q.Inheritance = Inheritance{SizeState: wire.SizeLost}.applyVotes(votes, now)
		}
	}
}

// showsLargerMesh reports whether a peer has lost its quorum of a mesh of more than peakCount nodes.
func showsLargerMesh(status wire.Status, peakCount int) bool {
	return status.Flags.Has(wire.FlagQuorumLost) &&
		(!placement.HasQuorum(peakCount, int(status.KnownNodeCount)) || placement.CanRegainQuorum(int(status.Density.StoringNodeCount), peakCount))
}

// RefreshQuorumVotes asks some objectors for their status, because nodes do not announce a change of their quorum.
func (r *Repairer) RefreshQuorumVotes() {
	if r.GetSummary().SizeState == wire.SizeKnown {
		return
	}
	now := time.Now()
	r.mutex.Lock()
	if !r.nextPassTime.IsZero() { // Otherwise the node has not joined yet, or a pass is due.
		r.updateQuorum(now)
	}
	r.mutex.Unlock()
	r.Prober.Refresh(routing.SampleSlice(collectVotes(r.Table, r.Table.EstimateStoringNodeCount(now), now).objectors, voteRefreshCount)...)
}
