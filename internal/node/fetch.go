package node

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// fetchTimeout bounds a node's own fetches while they make no progress.
const fetchTimeout = 10 * time.Second

var errForgedReply = errors.New("a reply failed verification")

// fetchPiece fetches a verified piece from other nodes.
func (n *node) fetchPiece(ctx context.Context, request fetch.Request) (*fetch.Result, error) {
	request.ProgressTimeout = fetchTimeout
	return n.fetcher.Fetch(ctx, n.endpoint, request)
}

// hasSpareCapacity reports whether the node may take on optional work.
func (n *node) hasSpareCapacity() bool {
	return n.meter.GetService() == uplink.ServiceFull && n.uplink.HasSpareCapacity() &&
		n.endpoint.GetLateness() < wire.BusyBacklog && !n.endpoint.IsShortOfCPU()
}

// tableDirectory implements fetch.Directory on a node's routing table.
type tableDirectory struct {
	*node
}

func (d tableDirectory) FindClosest(target uint64, count int) []wire.Contact {
	return d.table.FindHolders(target, count, time.Now())
}

func (d tableDirectory) SampleContacts(count int) []wire.Contact {
	return d.table.SamplePeers(0, 0, count, time.Now())
}

// ReportAnswer does nothing, because only a probe admits a peer.
func (tableDirectory) ReportAnswer(wire.Contact) {}

func (tableDirectory) ReportReferral([]wire.Contact) {}

// ReportSilence spares a peer that has just answered a probe, because it may be shedding load.
func (d tableDirectory) ReportSilence(contact wire.Contact) {
	if peer, isKnown := d.table.GetPeer(contact); isKnown && peer.DownSince.IsZero() && time.Since(peer.LastSeen) >= liveness.SweepMinAge {
		d.prober.Schedule(peer.Contact)
	}
}

func (d tableDirectory) Ban(contact wire.Contact) {
	d.penalties.newRejecter(reasonReply)(contact, errForgedReply)
}

// IsBanned also keeps the node from asking itself when a referral names it.
func (d tableDirectory) IsBanned(contact wire.Contact) bool {
	return contact.PublicKey == d.self.PublicKey || d.table.IsBanned(contact, time.Now())
}

func (d tableDirectory) ReportRejection(contact wire.Contact) { d.ReportSilence(contact) }
