package routing

import (
	"iter"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// livenessView implements liveness.Table.
type livenessView struct {
	*Table
}

// convertPeer requires t.mutex.
func (t *Table) convertPeer(peer *Peer) liveness.Peer {
	converted := liveness.Peer{
		Contact: peer.Contact, IsLive: peer.DownSince.IsZero(), IsPartner: peer.IsPartner,
		LastProbeTime: peer.LastFailure, DownSince: peer.DownSince, RoundTrip: peer.RoundTrip,
		IsSuspected: peer.reporter != nil, IsReported: t.reports.isActive, IsFar: !t.affectsPlacement(peer),
	}
	if converted.IsLive {
		converted.LastProbeTime = peer.getContactTime()
	}
	return converted
}

func (v livenessView) GetPeer(contact wire.Contact) (liveness.Peer, bool) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	if peer := v.findPeer(contact); peer != nil && peer.Address == contact.Address {
		return v.convertPeer(peer), true
	}
	return liveness.Peer{}, false
}

func (v livenessView) WalkPeers() iter.Seq[liveness.Peer] {
	return func(yield func(liveness.Peer) bool) {
		for peer := range v.WalkClosest(v.self) {
			if !yield(v.convertPeer(peer)) {
				return
			}
		}
	}
}

func (v livenessView) NeedsContact(contact wire.Contact, now time.Time) bool {
	return v.NeedsProbe(contact, nil, now)
}
