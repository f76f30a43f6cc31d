package simulator

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// observerCount nodes give the mean traffic. Maintaining their tables is a large part of a run.
const observerCount = 8

// observer is a node whose routing.Table is maintained step by step, for its traffic.
type observer struct {
	*mesh
	*traffic
	self  *node
	table *routing.Table
	// The sweep has sweepBacklog probes left, for the peers last seen before sweepCutoff.
	sweepBacklog int
	sweepCutoff  time.Time
}

// selectObservers returns random nodes of the slice that are live from now until the outage.
func (m *mesh) selectObservers(counters *traffic) (observers []*observer) {
	candidates := slices.DeleteFunc(slices.Clone(m.members), func(n *node) bool { return !n.isLive(m.now) || !n.isLive(m.Duration-stepInterval) })
	for _, n := range sampleValues(m.random, candidates, observerCount) {
		observers = append(observers, &observer{mesh: m, traffic: counters, self: n, table: m.buildTable(n)})
	}
	return observers
}

func (o *observer) advanceTable() {
	now := convertTime(o.now)
	if o.now%time.Minute == 0 {
		partners := o.self.listPartners()
		o.table.SetPartners(func(contact wire.Contact) bool { return partners[contact.Position] })
		// New neighbors introduce themselves. Their pings count as traffic of joins.
		for _, n := range o.findAdmissible(o.self.Position, wire.MaxNodeCount) {
			o.table.RecordAnswer(n.Contact, n.getStatus(), now)
		}
	}
	o.advanceDiscovery()
	o.stateCount++
	peers := o.table.SelectGossipPeers(now)
	// The leading peers come from an unseeded generator, so they are drawn again.
	partners := o.table.ListContacts(func(peer *routing.Peer) bool { return peer.IsPartner && peer.IsUsable(now) })
	randomCount := len(peers) - min(len(partners), routing.PartnerGossipCount)
	copy(peers, sampleValues(o.random, o.table.ListContacts(func(peer *routing.Peer) bool { return peer.IsUsable(now) }), randomCount))
	for _, contact := range peers {
		o.gossipCount += o.probePeer(contact)
	}
	o.probePeers(o.table.ListDueProbes(now))
	o.advanceSweep()
}

// findAdmissible returns those of the count live nodes closest to target that the table has room for.
func (o *observer) findAdmissible(target uint64, count int) []*node {
	closest := o.nodes.findClosest(target, count, func(n *node) bool { return n.isLive(o.now) })
	return slices.DeleteFunc(closest, func(n *node) bool { return !o.table.NeedsProbe(n.Contact, nil, convertTime(o.now)) })
}

// advanceDiscovery follows the schedule of routing.Discovery on a node that joined long ago.
func (o *observer) advanceDiscovery() {
	now, bucketLimit := convertTime(o.now), 1
	if o.now%routing.MaxDiscoveryInterval < stepInterval {
		o.neighborhoodCount++
		bucketLimit = routing.MaxTableSize
	} else if o.now%routing.BucketRefreshInterval >= stepInterval {
		return
	}
	for _, request := range sampleValues(o.random, o.table.ListSparseBuckets(now), bucketLimit) {
		o.bucketCount++
		o.bucketContactCount += int(request.Count)
		for _, n := range o.findAdmissible(request.Target, int(request.Count)) {
			if o.table.NeedsProbe(n.Contact, nil, now) {
				o.probeCount += o.probePeer(n.Contact)
			}
		}
	}
}

// extendSweep reacts to the failure of a live peer.
func (o *observer) extendSweep(isPartner bool) {
	cutoff := convertTime(o.now - liveness.SweepMinAge)
	if o.sweepBacklog == 0 {
		o.sweepCutoff = cutoff
	}
	o.sweepBacklog = min(o.sweepBacklog+liveness.SweepFanout, liveness.MaxSweepBacklog)
	if isPartner {
		o.probePeers(o.table.ListContacts(func(peer *routing.Peer) bool { return peer.IsPartner && isStale(peer, cutoff) }))
	}
}

// advanceSweep makes one step's paced probes, closest peer first.
func (o *observer) advanceSweep() {
	count := min(o.sweepBacklog, int(stepInterval/liveness.SweepInterval))
	o.sweepBacklog -= count
	var contacts []wire.Contact
	for peer := range o.table.WalkClosest(o.self.Position) {
		if len(contacts) == count {
			break
		}
		if isStale(peer, o.sweepCutoff) {
			contacts = append(contacts, peer.Contact)
		}
	}
	o.probePeers(contacts)
}

func isStale(peer *routing.Peer, cutoff time.Time) bool {
	return peer.DownSince.IsZero() && peer.LastSeen.Before(cutoff)
}

// probePeers skips the peers that a nested sweep has probed in this step.
func (o *observer) probePeers(contacts []wire.Contact) {
	now := convertTime(o.now)
	for _, contact := range contacts {
		if peer, _ := o.table.GetPeer(contact); peer.LastSeen.Before(now) && peer.LastFailure.Before(now) {
			pingCount := o.probePeer(contact)
			o.probeCount += pingCount
		}
	}
}

// probePeer records the outcome of one probe, and returns the pings sent to contact.
func (o *observer) probePeer(contact wire.Contact) (pingCount int) {
	now := convertTime(o.now)
	if n := o.nodes.findNode(contact); n.isLive(o.now) {
		o.table.RecordAnswer(contact, n.getStatus(), now)
		return 1
	}
	if failed, _ := o.table.GetPeer(contact); o.table.RecordFailure(contact, now) {
		o.extendSweep(failed.IsPartner)
	}
	return liveness.PingsPerProbe
}
