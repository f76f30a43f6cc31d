package routing

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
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
	probeSettleTime   = 500 * time.Millisecond
	maxProbeWait      = 4 * time.Second
	probePollInterval = 25 * time.Millisecond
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
	contacts := d.lookUpCandidates(ctx, seeds, request, NeighborhoodAnswerCount+1)
	if isJoining && d.PrepareJoin != nil {
		d.PrepareJoin(ctx, contacts)
	}
	d.Prober.scheduleCandidates(contacts)
	if !isJoining { // A survey needs the depth.
		d.Prober.scheduleCandidates(SurveyNeighborhood(ctx, d.Prober.endpoint, table, table.self, contacts))
	}
	ctx, cancel := context.WithTimeout(ctx, maxProbeWait)
	defer cancel()
	for settleEnd := time.Now().Add(probeSettleTime); time.Now().Before(settleEnd) && timing.Sleep(ctx, probePollInterval); {
		waitingCount, runningCount := d.Prober.countCandidates()
		if waitingCount+runningCount == 0 {
			break
		}
		if waitingCount > 0 {
			settleEnd = time.Now().Add(probeSettleTime)
		}
	}
}

func (d *Discovery) lookUpCandidates(ctx context.Context, seeds []wire.Contact, request *wire.FindNodes, answerCount int) []wire.Contact {
	contacts := LookUpNodes(ctx, d.Prober.endpoint, seeds, request, answerCount)
	// Each answer can consist of invented contacts, so all of them get their share.
	return contacts[:min(len(contacts), answerCount*int(request.Count))]
}

// fillBuckets looks up contacts for up to limit random buckets that lack them.
func (d *Discovery) fillBuckets(ctx context.Context, limit int) {
	table := d.Prober.table
	for _, request := range SampleSlice(table.ListSparseBuckets(time.Now()), limit) {
		SortByDistance(d.Seeds, request.Target)
		seeds := slices.Concat(table.FindClosest(request.Target, seedCount, time.Now()), d.Seeds[:min(len(d.Seeds), minBucketCapacity)])
		d.Prober.scheduleCandidates(d.lookUpCandidates(ctx, seeds, &request, 1))
	}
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
	for timing.Sleep(ctx, min(interval, isolatedDiscoveryInterval)) {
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
			d.fillBuckets(ctx, 1)
			lastRefresh = now
		}
	}
}
