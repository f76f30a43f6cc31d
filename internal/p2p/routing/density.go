package routing

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// IDs are free, so the number of nearby ones says nothing about the size of the
// mesh. Each node reports what its own neighborhood shows, and believes the
// median of its voters: one peer in each cell of the ID space, next to a secret
// position. A crowd controls only the votes of the cells that it fills.
// See journal/crowded-routing.md.
const (
	// With 32 voters, 30% of lying nodes have a majority in 1.4% of tables.
	voterCellBits = 5
	// With fewer than minVoteCount votes, a node relies on its own neighborhood.
	minVoteCount = 5
	// maxVoteAge bounds the age of a vote while the neighborhood is unchanged.
	maxVoteAge = 15 * time.Minute
	// The voters are asked again once the local count has changed by 1/recountDivisor.
	recountDivisor = 8
	// They are asked once that count has settled for voteSettleTime, because they notice the change at the same time.
	voteSettleTime = 4 * time.Second
	// A neighborhood is counted in 8 cells of 16 to 32 nodes.
	localCellBits = 3
	// Honest counts differ from their median by less than 1/countMarginDivisor, or 3 standard deviations.
	countMarginDivisor = 4
	// maxDensityAge spares each status a walk over the neighborhood.
	maxDensityAge = time.Second
)

// densityState is the result of the latest UpdateDensity.
type densityState struct {
	// maxDepth is the depth at the median voter.
	maxDepth int
	// coreLimit is the greatest core radius that a referral honors.
	coreLimit uint64
	// More than maxOwnerCount owners of one record are a crowd.
	maxOwnerCount int
	// counted is the local density at changeTime, which outdated all earlier votes.
	counted    wire.Density
	changeTime time.Time
	// measured is the local density at measurementTime.
	measured        wire.Density
	measurementTime time.Time
}

// MeasureDensity returns what the node reports about its own neighborhood.
func (t *Table) MeasureDensity(now time.Time) wire.Density {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if age := now.Sub(t.density.measurementTime); 0 < age && age <= maxDensityAge {
		return t.density.measured
	}
	return t.measureDensity(now)
}

func (t *Table) measureDensity(now time.Time) wire.Density {
	var cellCounts, knownCounts [1 << localCellBits]int
	largeHostPeerCount := 0
	for _, peer := range t.getPrefixPeers(t.self, t.depth) {
		cell := peer.Position << t.depth >> (64 - localCellBits)
		switch {
		case peer.isSurplus || !peer.isStoring():
		case !peer.IsUsable(now):
			knownCounts[cell]++
		case peer.isOnLargeHost: // The table may hold only the host's nearest nodes, which would look like a crowd.
			largeHostPeerCount++
		default:
			cellCounts[cell]++
			knownCounts[cell]++
		}
	}
	slices.Sort(knownCounts[:])
	cellSum := sumWithoutCrowds(cellCounts[:], getLowerMedian(knownCounts[:]))
	count := (cellSum + largeHostPeerCount + 1) << min(t.depth, maxMeshDepth)
	return wire.Density{Depth: uint8(t.localDepth), StoringNodeCount: uint32(count)}
}

// sumWithoutCrowds extrapolates the sum of Poisson counts from those that are
// at most about 4 standard deviations above the median. It sorts cellCounts.
// The median omits empty cells, and is at least minMedian, so that the survivors of an outage are no crowd.
func sumWithoutCrowds(cellCounts []int, minMedian int) int {
	const maxDeviationCount = 4
	slices.Sort(cellCounts)
	emptyCount, _ := slices.BinarySearch(cellCounts, 1)
	if emptyCount == len(cellCounts) {
		return 0
	}
	median, sum, includedCount := max(getLowerMedian(cellCounts[emptyCount:]), minMedian), 0, 0
	for _, count := range cellCounts {
		if excess := max(0, count-median); excess*excess <= maxDeviationCount*maxDeviationCount*(median+2) {
			sum, includedCount = sum+count, includedCount+1
		}
	}
	return sum * len(cellCounts) / includedCount
}

func getLowerMedian(sorted []int) int {
	return sorted[(len(sorted)-1)/2]
}

// listVoters returns up to one usable peer for each cell of the ID space.
func (t *Table) listVoters(now time.Time) (voters []*Peer) {
	for cell := range uint64(1 << voterCellBits) {
		position := cell<<(64-voterCellBits) | t.secret>>voterCellBits
		for peer := range t.walkPrefix(position, voterCellBits) {
			if peer.isCounted(now) && peer.Status.Density.StoringNodeCount > 0 {
				voters = append(voters, peer)
				break
			}
		}
	}
	if len(voters) < minVoteCount {
		return nil
	}
	return voters
}

func sortVotes(voters []*Peer, getVote func(wire.Density) int) []int {
	votes := make([]int, len(voters))
	for index, voter := range voters {
		votes[index] = getVote(voter.Status.Density)
	}
	slices.Sort(votes)
	return votes
}

// EstimateStoringNodeCount returns the number of live nodes that are not on
// probation in the whole mesh. A crowd in a minority of the ID space cannot raise it.
// It falls with the node's own neighbors, without waiting for new votes.
func (t *Table) EstimateStoringNodeCount(now time.Time) int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.combineCounts(t.measureDensity(now), t.listVoters(now))
}

func (t *Table) combineCounts(local wire.Density, voters []*Peer) int {
	localCount := int(local.StoringNodeCount)
	if t.depth == 0 || voters == nil {
		return localCount
	}
	votes := sortVotes(voters, func(vote wire.Density) int { return int(min(vote.StoringNodeCount, MaxTableSize<<maxMeshDepth)) })
	median, sum, includedCount := getLowerMedian(votes), 0, 0
	for _, vote := range votes {
		if max(vote-median, median-vote) <= median/countMarginDivisor {
			sum, includedCount = sum+vote, includedCount+1
		}
	}
	return min(sum/includedCount, localCount+localCount/countMarginDivisor)
}

// UpdateDensity adapts the neighborhood and the referrals to the current votes,
// for records with targetCopies copies. It returns the voters to probe.
func (t *Table) UpdateDensity(targetCopies int, now time.Time) (staleVoters []wire.Contact) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasNewRoundTrip || t.nearLimit == 0 {
		t.nearLimit, t.hasNewRoundTrip = t.computeNearLimit(), false
	}
	state, voters := &t.density, t.listVoters(now)
	if voters != nil {
		state.maxDepth = getLowerMedian(sortVotes(voters, func(vote wire.Density) int { return int(vote.Depth) }))
		t.updateDepth()
	}
	local := t.measureDensity(now)
	state.measured, state.measurementTime = local, now
	state.coreLimit = placement.ComputeCoreRadius(targetCopies*3/2, t.combineCounts(local, voters))
	state.maxOwnerCount = targetCopies * 5 / 2
	if local.Depth != state.counted.Depth || !isCountSimilar(local, state.counted) {
		state.counted, state.changeTime = local, now
	}
	for _, voter := range voters {
		if t.localDepth > 0 && state.isVoteStale(voter.Status.Density, voter.getContactTime(), now) {
			staleVoters = append(staleVoters, voter.Contact)
		}
	}
	return staleVoters
}

func isCountSimilar(density, reference wire.Density) bool {
	count, referenceCount := density.StoringNodeCount, reference.StoringNodeCount
	difference := max(count, referenceCount) - min(count, referenceCount)
	return difference <= referenceCount/recountDivisor
}

// isVoteStale reports whether vote, from voteTime, must be renewed. A voter may notice
// a change later than this node, so it is asked at growing intervals until it agrees.
func (s *densityState) isVoteStale(vote wire.Density, voteTime, now time.Time) bool {
	const minVoteInterval, growthFactor = 4 * time.Second, 3
	if now.Sub(s.changeTime) < voteSettleTime || voteTime.After(s.changeTime) && isCountSimilar(vote, s.measured) {
		return now.Sub(voteTime) >= maxVoteAge
	}
	return now.Sub(voteTime) >= min(max(growthFactor*voteTime.Sub(s.changeTime), minVoteInterval), maxVoteAge)
}
