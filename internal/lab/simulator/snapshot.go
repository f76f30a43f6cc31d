package simulator

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

const (
	// clientCount contact lists are shared by the lookups, which bounds the tables to build.
	clientCount = 64
	// tableSampleCount is large because sizes have two modes, by the depth of the neighborhood.
	tableSampleCount = 200
	// learnedContactCount is the capacity of a routing.ContactCache.
	learnedContactCount = routing.ContactsPerPrefix << routing.CachePrefixBits
	// warmReferrerCount nodes have answered a warm client, and are its near peers.
	warmReferrerCount = 4
	// crowdReferralCount contacts fit the first reply to a new client, beside a proof.
	crowdReferralCount = 24
)

// The lookup classes.
const (
	classHash         = "hash"
	classRecentNumber = "recent number"
	classOldNumber    = "old number"
)

var lookupClasses = []string{classHash, classRecentNumber, classOldNumber}

// buildTable returns the table of self at the current time. A node that left
// stays in it for a random fraction of its probe interval.
func (m *mesh) buildTable(self *node) *routing.Table {
	table, partners := routing.NewTable(self.Position, m.view.SubnetLimits), self.listPartners()
	isListed := func(n *node) bool {
		if latest, hasStarted := n.sessions.FindLatest(m.now); !hasStarted || m.now < latest.End {
			return hasStarted
		}
		delays := m.detections.far
		if partners[n.Position] {
			delays = m.detections.partner
		} else if table.IsNeighbor(n.Position) {
			delays = m.detections.neighbor
		}
		return n.isLive(max(m.now-time.Duration(m.random.Int64N(int64(delays.suspected))), 0))
	}
	// The slice's crowds fill a minority of the ID space, so they do not change the median vote.
	density := wire.Density{Depth: uint8(m.computePrefixBits(routing.MinNeighborhoodSize)), StoringNodeCount: uint32(m.NodeCount)}
	addClosest := func(target uint64, count int) {
		for _, n := range m.nodes.findClosest(target, count, isListed) {
			status := n.getStatus()
			status.Density = density
			table.RecordAnswer(n.Contact, status, convertTime(m.now))
		}
	}
	addClosest(self.Position, wire.MaxNodeCount)
	for _, request := range table.ListSparseBuckets(convertTime(m.now)) {
		addClosest(request.Target, int(request.Count))
	}
	table.UpdateDensity(m.view.TargetCopies, convertTime(m.now))
	// A survey finds the neighbors that a crowd has displaced from the lookup.
	for position, crowd := range m.crowds {
		if table.IsNeighbor(position) {
			addClosest(self.Position, wire.MaxNodeCount+len(crowd))
			table.UpdateDensity(m.view.TargetCopies, convertTime(m.now))
		}
	}
	return table
}

// snapshot runs lookups against the tables of one instant, which it builds on first use.
type snapshot struct {
	*mesh
	tables map[*node]*routing.Table
	// clients holds "new" clients, which know only the bootnodes, and of "warm" ones.
	clients map[string][]simulatedClient
}

type simulatedClient struct {
	contacts *routing.ContactCache
	// referrers have answered its earlier fetches.
	referrers []*node
}

func (m *mesh) takeSnapshot() *snapshot {
	s := &snapshot{mesh: m, tables: make(map[*node]*routing.Table), clients: make(map[string][]simulatedClient)}
	var contacts []wire.Contact
	for _, n := range m.nodes {
		if n.isLive(max(m.now-contactAge, 0)) {
			contacts = append(contacts, n.Contact)
		}
	}
	addClient := func(name string, contactCount, referrerCount int) {
		known := slices.Clone(sampleValues(m.random, contacts, contactCount))
		routing.SortByDistance(known, 0)
		added := simulatedClient{contacts: routing.NewContactCache(known)}
		for _, referrer := range sampleValues(m.random, contacts, referrerCount) {
			added.referrers = append(added.referrers, m.nodes.findNode(referrer))
		}
		s.clients[name] = append(s.clients[name], added)
	}
	for range clientCount {
		addClient("new", m.BootnodeCount, 0)
		addClient("warm", m.BootnodeCount+learnedContactCount, warmReferrerCount)
	}
	return s
}

// measureTableSize returns the distribution of the peers that a node takes for live.
func (s *snapshot) measureTableSize() history.Quantiles {
	liveNodes := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !n.isLive(s.now) })
	var sizes []float64
	for _, n := range sampleValues(s.random, liveNodes, tableSampleCount) {
		sizes = append(sizes, float64(s.buildTable(n).CountUsable(convertTime(s.now))))
	}
	return history.ComputeQuantiles(sizes)
}

// measureLookups runs every class of lookup. The nodes that are live at answerTime answer.
func (s *snapshot) measureLookups(ctx context.Context, answerTime time.Duration) (results []Lookups) {
	for _, class := range lookupClasses {
		for _, client := range []string{"new", "warm"} {
			results = append(results, summarizeLookups(class, client, s.runLookups(ctx, class, client, answerTime)))
		}
	}
	return results
}

func (s *snapshot) runLookups(ctx context.Context, class, client string, answerTime time.Duration) (latencies []float64) {
	for index := 0; index < s.LookupCount && ctx.Err() == nil; index++ {
		latencies = append(latencies, s.runLookup(class, s.clients[client][index%clientCount], answerTime))
	}
	return latencies
}

// countRoundTrips converts a latency in milliseconds to the nearest number of mean round trips.
func countRoundTrips(latency float64) float64 {
	return math.Round(latency / workload.ToMilliseconds(netsim.Reference.RTT+netsim.Reference.Jitter/2))
}

func summarizeLookups(class, client string, latencies []float64) Lookups {
	result := Lookups{Class: class, Client: client}
	var roundTrips []float64
	for _, latency := range latencies {
		count := countRoundTrips(latency)
		if roundTrips = append(roundTrips, count); math.IsInf(count, 1) {
			result.FailureCount++
		} else {
			result.MeanRoundTrips += (count - result.MeanRoundTrips) / float64(len(roundTrips)-result.FailureCount)
		}
	}
	result.RoundTrips, result.LatencyMs = history.ComputeQuantiles(roundTrips), history.ComputeQuantiles(latencies)
	return result
}

// listReferrals returns referrer's answer to a request for count contacts for the record at position.
func (s *snapshot) listReferrals(referrer *node, position uint64, count int) ([]wire.Contact, wire.ReferralKind) {
	if referrer.isHostile {
		return s.listHostileReferrals(position, max(count, crowdReferralCount)), wire.ReferralOwners
	}
	if s.tables[referrer] == nil {
		s.tables[referrer] = s.buildTable(referrer)
	}
	return s.tables[referrer].SelectReferral(position, count, crowdReferralCount, s.random, convertTime(s.now))
}
