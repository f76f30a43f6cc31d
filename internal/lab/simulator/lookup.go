package simulator

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// clientCount contact lists are shared by the lookups, which bounds the tables to build.
const clientCount = 64

// The lookup classes.
const (
	classHash         = "hash"
	classRecentNumber = "recent number"
	classOldNumber    = "old number"
)

// discoverPeers visits the matching nodes that discovery finds for table, and
// returns the number of buckets that it looked up.
func (m *mesh) discoverPeers(self *node, table *routing.Table, matches func(*node) bool, visit func(*node)) int {
	lookUpNodes := func(target uint64, count int) {
		for _, n := range m.nodes.findClosest(target, count, matches) {
			visit(n)
		}
	}
	lookUpNodes(self.Position, wire.MaxNodeCount)
	requests := table.ListSparseBuckets(convertTime(m.now))
	for _, request := range requests {
		lookUpNodes(request.Target, int(request.Count))
	}
	return len(requests)
}

// buildTable returns the table of self at the current time. A node that left
// stays in it for a random fraction of its probe interval.
func (m *mesh) buildTable(self *node) *routing.Table {
	table, partners := routing.NewTable(self.Position, network.SubnetLimits{}), self.listPartners()
	m.discoverPeers(self, table, func(n *node) bool {
		if m.now < n.leaveTime {
			return n.isLive(m.now)
		}
		delays := m.detections.far
		if partners[n.Position] {
			delays = m.detections.partner
		} else if table.IsNeighbor(n.Position) {
			delays = m.detections.neighbor
		}
		return n.isLive(max(m.now-time.Duration(m.random.Int64N(int64(delays.suspected))), 0))
	}, func(n *node) { table.RecordAnswer(n.Contact, n.getStatus(), convertTime(m.now)) })
	return table
}

// snapshot runs lookups against the tables of one instant, which it builds on first use.
type snapshot struct {
	*mesh
	tables map[*node]*routing.Table
	// clients holds the contact caches of "new" clients, which know only the bootnodes, and of "warm" ones.
	clients map[string][]*routing.ContactCache
}

func (m *mesh) takeSnapshot() *snapshot {
	s := &snapshot{mesh: m, tables: make(map[*node]*routing.Table), clients: make(map[string][]*routing.ContactCache)}
	var contacts []wire.Contact
	for _, n := range m.nodes {
		if n.isLive(max(m.now-contactAge, 0)) {
			contacts = append(contacts, n.Contact)
		}
	}
	addClient := func(name string, contactCount int) {
		known := slices.Clone(sampleValues(m.random, contacts, contactCount))
		routing.SortByDistance(known, 0)
		s.clients[name] = append(s.clients[name], routing.NewContactCache(known))
	}
	for range clientCount {
		addClient("new", m.BootnodeCount)
		addClient("warm", m.BootnodeCount+learnedContactCount)
	}
	return s
}

// measureLookups runs every class of lookup. The nodes that are live at answerTime answer.
func (s *snapshot) measureLookups(ctx context.Context, answerTime time.Duration) (results []Lookups) {
	for _, class := range []string{classHash, classRecentNumber, classOldNumber} {
		for _, client := range []string{"new", "warm"} {
			result := Lookups{Class: class, Client: client}
			var samples []float64
			for index := 0; index < s.LookupCount && ctx.Err() == nil; index++ {
				roundTrips := s.runLookup(class, s.clients[client][index%clientCount], answerTime)
				if samples = append(samples, roundTrips); math.IsInf(roundTrips, 1) {
					result.FailureCount++
				} else {
					result.MeanRoundTrips += (roundTrips - result.MeanRoundTrips) / float64(len(samples)-result.FailureCount)
				}
			}
			result.RoundTrips = history.ComputeQuantiles(samples)
			results = append(results, result)
		}
	}
	return results
}

// runLookup returns the round trips until a holder of a random block has
// answered, or infinity if none does.
func (s *snapshot) runLookup(class string, client *routing.ContactCache, answerTime time.Duration) float64 {
	halfCount, half := len(s.records)/2, s.random.IntN(2)
	block, tile := s.records[half*halfCount+s.random.IntN(halfCount)], s.records[(1-half)*halfCount+s.random.IntN(halfCount)]
	l := lookup{snapshot: s, client: client, answerTime: answerTime, block: block, needed: block, target: tile.position}
	switch class {
	case classHash:
		l.target, l.hasHash = block.position, true
	case classOldNumber:
		l.needed = tile
	}
	for round := range referralCounts {
		if l.runRound(round) {
			return float64(l.roundTripCount)
		}
		l.target = l.needed.position
	}
	return math.Inf(1)
}

// lookup is one fetch, in synchronous waves of one round trip each.
type lookup struct {
	*snapshot
	client     *routing.ContactCache
	answerTime time.Duration
	// needed is the tile until one of its holders has resolved the number, and then the block.
	block, needed *record
	// target selects the first contacts. For a lookup by number it is unrelated to the block.
	target         uint64
	hasHash        bool
	roundTripCount int
}

// runRound asks candidates, newest referral first, and reports whether one holds the block.
func (l *lookup) runRound(round int) bool {
	candidates, isAsked := l.client.FindClosest(l.target, seedCounts[round]), make(map[wire.Contact]bool)
	for waveIndex := 0; ; waveIndex++ {
		var answering []*node
		askedCount := 0
		for ; len(candidates) > 0 && askedCount < waveWidths[min(waveIndex, len(waveWidths)-1)]; candidates = candidates[1:] {
			if contact := candidates[0]; !isAsked[contact] {
				isAsked[contact], askedCount = true, askedCount+1
				answering = append(answering, l.nodes.findNode(contact))
			}
		}
		if askedCount == 0 {
			return false
		}
		l.roundTripCount++
		answering = slices.DeleteFunc(answering, func(n *node) bool { return !n.isLive(l.answerTime) })
		if index := slices.IndexFunc(answering, func(n *node) bool { return slices.Contains(l.needed.holders, n) }); index >= 0 {
			if l.needed == l.block {
				return true
			}
			// The tile's holder refers to the block's holders in the same reply.
			l.needed, answering, candidates = l.block, answering[index:index+1], l.client.FindClosest(l.block.position, seedCounts[round])
			clear(isAsked)
		}
		for _, referrer := range sampleValues(l.random, answering, len(answering)) {
			referral := l.listReferrals(referrer, referralCounts[round])
			candidates = slices.Concat(l.listOwnContacts(referral), referral, candidates)
		}
		l.hasHash = l.hasHash || l.needed == l.block && len(answering) > 0
	}
}

// listOwnContacts returns the client's contacts that precede referral if it resolves the number.
func (l *lookup) listOwnContacts(referral []wire.Contact) []wire.Contact {
	if l.hasHash || l.needed != l.block {
		return nil
	}
	sorted, position := slices.Clone(referral), l.block.position
	routing.SortByDistance(sorted, position)
	return slices.DeleteFunc(l.client.FindClosest(position, ownContactCount), func(own wire.Contact) bool {
		return len(sorted) > maxCloserCount && sorted[maxCloserCount].Position^position < own.Position^position
	})
}

func (l *lookup) listReferrals(referrer *node, count int) []wire.Contact {
	if l.tables[referrer] == nil {
		l.tables[referrer] = l.buildTable(referrer)
	}
	table, position := l.tables[referrer], l.needed.position
	contacts := table.FindHolders(position, max(count, shuffledHolderCount), convertTime(l.now))
	if count <= shuffledHolderCount && table.IsNeighbor(position) {
		return sampleValues(l.random, contacts, count)
	}
	return contacts[:min(count, len(contacts))]
}
