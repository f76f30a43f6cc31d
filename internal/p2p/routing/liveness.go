package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// Partners come first, because their failure is what starts repair.
	partnerProbeInterval = time.Minute
	// Partners tell each other of failures, so many of them share the work: each adds
	// partnerProbeSpacing to the interval, and a partner gets a probe from somebody about that often.
	partnerProbeSpacing     = 4 * time.Second
	maxPartnerProbeInterval = 4 * time.Minute
	// Neighbors share their work in the same way, through their failure reports.
	neighborProbeInterval    = 15 * time.Minute
	neighborProbeSpacing     = 20 * time.Second
	maxNeighborProbeInterval = time.Hour
	farProbeInterval         = time.Hour
	// reportedFarProbeInterval applies while reports arrive. Gossip reaches each of 1,000 far peers sooner.
	reportedFarProbeInterval = 2 * time.Hour
	// A peer's own pings postpone its probe by up to maxPostponementFactor intervals.
	// They do not show that it receives datagrams, or what the round trip is.
	maxPostponementFactor = 2
	// A peer that is down is probed again after half its downtime, within these bounds.
	minRetryInterval = 10 * time.Second
	maxRetryInterval = 5 * time.Minute
	// minFarRetryInterval applies to a peer that is no partner.
	minFarRetryInterval = 75 * time.Second
	// AbsenceGracePeriod is how long repair waits for a silent peer. It outlasts
	// a reboot or a partition of minutes, and leaves paced repair its time within 15 minutes.
	AbsenceGracePeriod = 330 * time.Second
	// Churn leaves about 1 in 20 peers down. More than 1 in partitionDivisor may be a partition.
	partitionDivisor = 6
	// removalDelay is how long a peer is down before it leaves the table.
	removalDelay = 15 * time.Minute
	// banDuration doubles with each further offense, up to maxBanDoublings times.
	banDuration     = 10 * time.Minute
	maxBanDoublings = 7
)

// GetLiveness classifies the peer for placement.
func (p *Peer) GetLiveness(now time.Time) placement.Liveness {
	switch {
	case p.IsUsable(now):
		return placement.Live
	case now.Before(p.BannedUntil) || p.LastFailure.Sub(p.DownSince) >= AbsenceGracePeriod:
		return placement.Dead
	default:
		return placement.Suspected
	}
}

// IsPlacementEqual compares the fields of a status that placement depends on.
func IsPlacementEqual(a, b wire.Status) bool {
	return a.Radius == b.Radius && a.Epoch == b.Epoch && (a.Flags^b.Flags)&^wire.QuorumFlags == 0 &&
		a.CoreRadius == b.CoreRadius && a.RankLimit == b.RankLimit && a.IsUnreachable() == b.IsUnreachable()
}

// IsPlacementEqualExceptCore ignores the core radius, which follows every change of the node count.
// A node announces it once it has settled.
func IsPlacementEqualExceptCore(a, b wire.Status) bool {
	a.CoreRadius = b.CoreRadius
	return IsPlacementEqual(a, b)
}

// NeedsProbe reports whether an answer from contact would add, move, restore or remove an entry, or change placement.
// claimed is the status that contact is said to have, or nil.
func (t *Table) NeedsProbe(contact wire.Contact, claimed *wire.Status, now time.Time) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	peer := t.findPeer(contact)
	switch {
	case t.isExcluded(contact, claimed):
		return claimed != nil && peer != nil && peer.Address == contact.Address // The answer removes the entry.
	case peer == nil:
		return t.hasRoom(contact, now)
	case peer.Address != contact.Address:
		return true
	case !peer.DownSince.IsZero():
		return claimed != nil || peer.IsUnconfirmed
	case claimed == nil || claimed.Flags.Has(wire.FlagSyncing): // A syncing peer announces its status once it is ready.
		return false
	}
	return t.affectsPlacement(peer) && !IsPlacementEqual(*claimed, peer.Status) || t.clampNearRadius(peer.Position, claimed.NearRadius) > peer.Status.NearRadius
}

// RecordAnswer notes an authenticated answer from contact at its address, and
// admits an unknown contact if its bucket has room. It removes a peer that strangers cannot reach.
func (t *Table) RecordAnswer(contact wire.Contact, status wire.Status, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.link.observeContact(now)
	status.NearRadius = t.clampNearRadius(contact.Position, status.NearRadius)
	peer := t.findPeer(contact)
	if t.isExcluded(contact, &status) {
		// A banned peer is unusable already, and its entry holds the ban.
		if peer != nil && peer.Address == contact.Address && !now.Before(peer.BannedUntil) {
			t.noteChange(peer)
			t.removePeer(peer)
		}
		return
	}
	if peer == nil {
		if t.hasRoom(contact, now) {
			peer = &Peer{Contact: contact, Status: status, FirstSeen: now, LastSeen: now, answerUptime: status.Uptime}
			t.insertPeer(peer)
		}
		return
	}
	if peer.Address != contact.Address && peer.hasAddressBan {
		peer.BannedUntil, peer.hasAddressBan = time.Time{}, false
	}
	if peer.Address != contact.Address || !peer.DownSince.IsZero() {
		defer t.updateNeighborhood(peer)
		t.noteChange(peer)
		// The bucket or the subnet may have filled while the peer was away.
		if !t.hasRoom(contact, now) {
			t.removePeer(peer)
			return
		}
	} else if !IsPlacementEqual(status, peer.Status) {
		t.noteChange(peer)
	}
	peer.refuteSuspicion(now)
	peer.isReportable = false
	peer.answerUptime = status.Uptime
	peer.Contact, peer.Status, peer.LastSeen = contact, status, now
	peer.DownSince, peer.LastFailure, peer.IsUnconfirmed = time.Time{}, time.Time{}, false
}

// recordPong notes an answer that took duration, of which sample is the last round trip.
func (t *Table) recordPong(contact wire.Contact, sessionKey [32]byte, duration, sample time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.findPeer(contact); peer != nil {
		peer.sessionKey = cmp.Or(sessionKey, peer.sessionKey)
		peer.RoundTrip = liveness.UpdateRoundTrip(peer.RoundTrip, duration)
		t.hasNewRoundTrip = t.hasNewRoundTrip || t.nearLimit == 0 || min(sample, peer.minRoundTrip.value)+NearMargin <= t.nearLimit
		peer.minRoundTrip.addSample(sample, peer.LastSeen)
	}
}

// RecordFailure notes a failed probe, and reports whether the peer was live before.
func (t *Table) RecordFailure(contact wire.Contact, now time.Time) (wasLive bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.findPeer(contact)
	if peer == nil || peer.Address != contact.Address {
		return false
	}
	previous := peer.GetLiveness(now)
	wasLive = peer.DownSince.IsZero()
	if wasLive {
		peer.DownSince = now
		t.updateNeighborhood(peer)
	}
	peer.LastFailure, peer.IsUnconfirmed = now, false
	peer.reporter = nil
	t.link.observeFailure(peer, now)
	if peer.GetLiveness(now) != previous {
		t.noteChange(peer)
	}
	// If nobody answers, the node's own link is down, and it keeps its table.
	if now.Sub(peer.DownSince) >= removalDelay && countUsable(t.peers, now) > 0 {
		t.dropPeer(peer)
	}
	return wasLive
}

func (t *Table) removePeer(peer *Peer) {
	if index := slices.Index(t.peers, peer); index >= 0 {
		t.peers = slices.Delete(t.peers, index, index+1)
		t.positions = slices.Delete(t.positions, index, index+1)
	}
	t.updateNeighborhood(peer)
}

func (t *Table) removeContact(contact wire.Contact) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.findPeer(contact); peer != nil {
		t.noteChange(peer)
		t.removePeer(peer)
	}
}

// Ban excludes a misbehaving peer from referrals and ownership for a while.
func (t *Table) Ban(contact wire.Contact, now time.Time) {
	t.banPeer(contact, now, false)
}

// BanAtAddress is Ban for an offense that only its source address links to contact. The ban ends
// when the peer moves, because the offender may have been relaying its pings.
func (t *Table) BanAtAddress(contact wire.Contact, now time.Time) {
	t.banPeer(contact, now, true)
}

func (t *Table) banPeer(contact wire.Contact, now time.Time, isAddressBan bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.findPeer(contact); peer != nil && now.Before(peer.BannedUntil) {
		peer.hasAddressBan = peer.hasAddressBan && isAddressBan
	} else if peer != nil {
		peer.hasAddressBan = isAddressBan
		peer.BannedUntil = now.Add(banDuration << peer.banCount)
		peer.banCount = min(peer.banCount+1, maxBanDoublings)
		t.noteChange(peer)
	}
}

// IsBanned reports whether contact is a banned peer.
func (t *Table) IsBanned(contact wire.Contact, now time.Time) bool {
	peer, _ := t.GetPeer(contact)
	return now.Before(peer.BannedUntil)
}

// SetPartners marks the peers that share records with this node.
func (t *Table) SetPartners(isPartner func(wire.Contact) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reportingPartnerCount = 0
	for _, peer := range t.peers {
		peer.IsPartner = isPartner(peer.Contact)
		if peer.IsPartner && peer.sendsReports() {
			t.reportingPartnerCount++
		}
	}
}

// ListDueProbes returns the peers whose probe is due at now. While the node may be
// partitioned, they include a peer that is down, so that each call tests whether that has ended.
func (t *Table) ListDueProbes(now time.Time) []wire.Contact {
	sample := t.selectPartitionSample()
	// Most peers are far, and are not due before the shortest of their intervals.
	t.mutex.RLock()
	farCutoff := now.Add(-t.getFarInterval() * 3 / 4)
	t.mutex.RUnlock()
	return t.ListContacts(func(peer *Peer) bool {
		if peer.DownSince.IsZero() && !t.affectsPlacement(peer) && peer.LastSeen.After(farCutoff) {
			return false
		}
		// An isolated failure may come from packet loss, so its first retry is early. The sample stands for a group.
		isIsolated := sample == wire.Contact{} && !peer.DownSince.IsZero() && peer.LastFailure.Equal(peer.DownSince)
		return peer.Contact == sample || isIsolated && now.Sub(peer.DownSince) >= minRetryInterval || !now.Before(t.getProbeTime(peer))
	})
}

// selectPartitionSample returns the down peer with the oldest probe, or the zero contact if few peers and few partners are down.
func (t *Table) selectPartitionSample() wire.Contact {
	var oldest Peer
	var peerExcess, partnerExcess int
	for peer := range t.All() {
		excess := -1
		if !peer.DownSince.IsZero() {
			excess += partitionDivisor
			if oldest.DownSince.IsZero() || peer.LastFailure.Before(oldest.LastFailure) {
				oldest = *peer
			}
		}
		if peerExcess += excess; peer.IsPartner {
			partnerExcess += excess
		}
	}
	if max(peerExcess, partnerExcess) <= 0 {
		return wire.Contact{}
	}
	return oldest.Contact
}

// ListContacts returns the contacts of the peers that match.
func (t *Table) ListContacts(matches func(*Peer) bool) []wire.Contact {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var contacts []wire.Contact
	for _, peer := range t.peers {
		if matches(peer) {
			contacts = append(contacts, peer.Contact)
		}
	}
	return contacts
}

func (t *Table) getFarInterval() time.Duration {
	if t.reports.isActive {
		return reportedFarProbeInterval
	}
	return farProbeInterval
}

func (t *Table) getProbeTime(peer *Peer) time.Time {
	interval := t.getFarInterval()
	switch downtime := peer.LastFailure.Sub(peer.DownSince); {
	case !peer.DownSince.IsZero() && peer.IsPartner:
		interval = min(max(downtime/2, minRetryInterval), maxRetryInterval)
		if downtime < AbsenceGracePeriod {
			interval = min(interval, AbsenceGracePeriod-downtime)
		}
		return peer.LastFailure.Add(interval)
	case !peer.DownSince.IsZero():
		return peer.LastFailure.Add(min(max(2*downtime, minFarRetryInterval), maxRetryInterval))
	case peer.Status.Flags.Has(wire.FlagSyncing) && peer.IsPartner:
		interval = minRetryInterval
	case peer.IsPartner:
		interval = t.getPartnerInterval()
	case t.isNeighbor(peer.Position) && !t.reports.isActive:
		interval = neighborProbeInterval
	case t.isNeighbor(peer.Position):
		interval = time.Duration(t.reports.neighborCount) * neighborProbeSpacing
		interval = min(max(interval, neighborProbeInterval), maxNeighborProbeInterval)
	}
	// Peers that were admitted together must not fall due together, so each
	// interval is scaled by a fixed factor between 0.75 and 1.25.
	spread := time.Duration(uint8(peer.Position ^ t.self>>8))
	postponement := min(peer.getContactTime().Sub(peer.LastSeen), maxPostponementFactor*interval)
	return peer.LastSeen.Add(postponement + interval*3/4 + interval/512*spread)
}
