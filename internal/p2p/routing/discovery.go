package routing

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// MinDiscoveryInterval is the first of the growing intervals between lookups
	// of the neighborhood, so that nodes that start together find each other.
	MinDiscoveryInterval = 500 * time.Millisecond
	// MaxDiscoveryInterval can be long, because later arrivals introduce themselves.
	MaxDiscoveryInterval = 15 * time.Minute
	// discoveryGrowthFactor multiplies the interval while the neighborhood changes.
	discoveryGrowthFactor time.Duration = 3
	// SettledGrowthFactor applies after a lookup that adds nothing to a complete neighborhood.
	SettledGrowthFactor time.Duration = 9
	// isolatedDiscoveryInterval bounds the interval while no peer answers.
	isolatedDiscoveryInterval = 5 * time.Second
	// BucketRefreshInterval is the pace at which churn in far buckets is repaired.
	BucketRefreshInterval = 20 * time.Second
	// NeighborhoodAnswerCount independent answers make it unlikely that all lie.
	NeighborhoodAnswerCount = 3
	// seedCount is the number of table entries that start a lookup.
	seedCount = 16
	// probeSettleTime is how long discovery waits for its last probes. Live peers answer within it.
	probeSettleTime = 500 * time.Millisecond
	maxProbeWait    = 4 * time.Second
)

// Discovery fills a table and keeps it filled.
type Discovery struct {
	Prober *Prober
	// Seeds are the bootnodes and the peers of the previous run.
	Seeds []wire.Contact
	// SelectSeeds, if set, replaces Seeds before the first lookup, and whenever the table has no usable peer.
	SelectSeeds func(context.Context) []wire.Contact
	// IsTableFilled skips the first SelectSeeds, and the early lookups of Run if the neighborhood is complete.
	IsTableFilled bool
	// PrepareJoin, if set, gets the closest nodes before a node without a usable peer introduces itself to them.
	PrepareJoin func(context.Context, []wire.Contact)
}

// FindNeighbors looks up the node's own position and probes the nodes around it.
func (d *Discovery) FindNeighbors(ctx context.Context) {
	table := d.Prober.table
	isJoining := table.CountUsable(time.Now()) == 0
	if d.SelectSeeds != nil && (isJoining || d.Seeds == nil && !d.IsTableFilled) {
		d.Seeds = d.SelectSeeds(ctx)
	}
	seeds := slices.Concat(table.FindClosest(table.self, seedCount, time.Now()), d.Seeds)
	// The node may be referred to itself, and its own answer must not count.
	request := &wire.FindNodes{Target: table.self, Count: wire.MaxNodeCount}
	contacts, _ := d.lookUpCandidates(ctx, seeds, request, NeighborhoodAnswerCount+1, math.MaxInt)
	if isJoining && d.PrepareJoin != nil {
		d.PrepareJoin(ctx, contacts)
	}
	// The closest contacts establish the depth, and with it how many of the others have room.
	nearCount := countInNeighborhood(contacts, table.self)
	d.Prober.scheduleCandidates(contacts[:nearCount])
	if !isJoining { // A survey needs the depth.
		d.Prober.scheduleCandidates(SurveyNeighborhood(ctx, d.Prober.endpoint, table, table.self, contacts))
	}
	d.waitForCandidates(ctx)
	if selected, _ := table.selectCandidates(contacts[nearCount:], true, time.Now()); len(selected) > 0 {
		d.Prober.scheduleCandidates(selected)
		d.waitForCandidates(ctx)
	}
}

// countInNeighborhood returns how many of contacts, which are closest to position first, share the longest
// prefix with it that MinNeighborhoodSize of them share. That is all of them unless they exceed one reply.
func countInNeighborhood(contacts []wire.Contact, position uint64) int {
	if len(contacts) <= wire.MaxNodeCount {
		return len(contacts)
	}
	depth := placement.CountCommonBits(contacts[MinNeighborhoodSize].Position, position)
	return sort.Search(len(contacts), func(index int) bool {
		return placement.CountCommonBits(contacts[index].Position, position) < depth
	})
}

// waitForCandidates returns once the candidates' probes have ended, or probeSettleTime after the last has begun.
func (d *Discovery) waitForCandidates(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxProbeWait)
	defer cancel()
	d.Prober.stepped.WaitUntil(ctx, func() bool {
		waitingCount, _ := d.Prober.countCandidates()
		return waitingCount == 0
	})
	ctx, cancelSettling := context.WithTimeout(ctx, probeSettleTime)
	defer cancelSettling()
	d.Prober.stepped.WaitUntil(ctx, func() bool {
		waitingCount, runningCount := d.Prober.countCandidates()
		return waitingCount+runningCount == 0
	})
}

// lookUpCandidates ends early if a node that shares finalBitCount bits with the target answers.
func (d *Discovery) lookUpCandidates(
	ctx context.Context, seeds []wire.Contact, request *wire.FindNodes, answerCount, finalBitCount int,
) ([]wire.Contact, roundTripErrors) {
	lookup := newNodeLookup(request.Target, seeds, finalBitCount)
	contacts := lookup.runQueries(ctx, d.Prober.endpoint, request, answerCount)
	// Each answer can consist of invented contacts, so all of them get their share.
	return contacts[:min(len(contacts), answerCount*int(request.Count))], lookup.roundTripErrors
}

// fillBuckets looks up contacts for up to limit random buckets that lack them. It
// probes one for each free slot, and the spare ones only where a slot has stayed free.
func (d *Discovery) fillBuckets(ctx context.Context, limit int) {
	table := d.Prober.table
	slices.SortFunc(d.Seeds, func(a, b wire.Contact) int { return cmp.Compare(a.Position, b.Position) })
	var spares []wire.Contact
	for _, request := range SampleSlice(table.ListSparseBuckets(time.Now()), limit) {
		seeds := slices.Concat(table.FindClosest(request.Target, seedCount, time.Now()), d.findSeeds(request.Target))
		// Any member of a bucket knows the others.
		bitCount := table.countBucketBits(request.Target)
		probeLimit := int(request.Count)
		request.Count = max(request.Count, bucketCandidateCount)
		contacts, errors := d.lookUpCandidates(ctx, seeds, &request, 1, bitCount)
		contacts = slices.DeleteFunc(contacts, func(contact wire.Contact) bool {
			return placement.CountCommonBits(contact.Position, request.Target) < bitCount
		})
		contacts = table.orderBucketCandidates(request.Target, contacts, errors, time.Now())
		selected, unselected := table.selectCandidates(contacts[:min(len(contacts), probeLimit)], false, time.Now())
		d.Prober.scheduleCandidates(selected)
		spares = append(spares, unselected...)
	}
	if len(spares) > 0 && timing.Sleep(ctx, probeSettleTime) {
		d.Prober.scheduleCandidates(spares)
	}
}

// findSeeds returns the seeds closest to target. d.Seeds must be in ascending order of position.
func (d *Discovery) findSeeds(target uint64) (closest []wire.Contact) {
	getPosition := func(index int) uint64 { return d.Seeds[index].Position }
	for index := range placement.WalkClosest(len(d.Seeds), getPosition, target) {
		if closest = append(closest, d.Seeds[index]); len(closest) == minBucketCapacity {
			break
		}
	}
	return closest
}

// waitForDiscoveryCheck returns false if ctx ended first. A settled node's check shares the wakeup of its other tasks.
func waitForDiscoveryCheck(ctx context.Context, interval time.Duration) bool {
	if interval <= BucketRefreshInterval {
		return timing.Sleep(ctx, min(interval, isolatedDiscoveryInterval))
	}
	return timing.SleepAligned(ctx, isolatedDiscoveryInterval)
}

// Run repeats discovery until ctx ends.
func (d *Discovery) Run(ctx context.Context) {
	table := d.Prober.table
	interval, depth, lastDiscovery := MinDiscoveryInterval, table.GetDepth(), time.Now()
	lastRefresh := lastDiscovery
	if d.IsTableFilled && len(table.CopyNeighborhood()) >= MinNeighborhoodSize {
		interval *= SettledGrowthFactor * SettledGrowthFactor
	}
	wasLeaving := false
	for waitForDiscoveryCheck(ctx, interval) {
		// While a node was unreachable, no newcomer could introduce itself to it.
		isLeaving := d.Prober.identity.GetStatus().Flags.Has(wire.FlagLeaving)
		if wasLeaving && !isLeaving {
			interval = isolatedDiscoveryInterval
		}
		wasLeaving = isLeaving
		now, previousDepth := time.Now(), depth
		depth = table.GetDepth()
		switch {
		case now.Sub(lastDiscovery) >= interval || table.CountUsable(now) == 0 || depth < previousDepth:
			neighborCount, growthFactor := len(table.CopyNeighborhood()), SettledGrowthFactor
			d.FindNeighbors(ctx)
			if len(table.CopyNeighborhood()) != neighborCount || neighborCount < MinNeighborhoodSize {
				growthFactor = discoveryGrowthFactor
			}
			if table.CountUsable(time.Now()) > 0 {
				d.fillBuckets(ctx, MaxTableSize)
			}
			interval, lastDiscovery = min(growthFactor*interval, MaxDiscoveryInterval), time.Now()
		case depth > previousDepth:
			d.fillBuckets(ctx, MaxTableSize)
		case now.Sub(lastRefresh) >= BucketRefreshInterval:
			table.pruneBuckets(now)
			d.fillBuckets(ctx, 1)
			lastRefresh = now
		}
	}
}
