package node

import (
	"errors"
	"log/slog"
	"net/netip"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// The reason label of nuvola_rejected_total names what failed verification.
const (
	reasonState = "state"
	reasonOffer = "offer"
	reasonReply = "reply"
	// reasonStorage is a wrong storage proof.
	reasonStorage = "storage"
)

const (
	// addressBanDuration applies to the sender of a forged offer, which is known by its address only.
	addressBanDuration = 10 * time.Minute
	maxBannedAddresses = 1024
	// maxDisputes offers wait for another copy of their block. Repair brings that within minutes.
	maxDisputes = 1024
	// rejectionLogInterval keeps peers from flooding the log.
	rejectionLogInterval = time.Second
)

// penalties counts the data that fails verification, and bans proven forgers. It is safe for concurrent use.
type penalties struct {
	table      *routing.Table
	logger     *slog.Logger
	logLimiter rate.Sometimes
	rejections *prometheus.CounterVec
	banExpiry  *lru.Cache[netip.AddrPort, time.Time]
	// disputes has the address of the latest sender of each block that failed with a content.DisputedError.
	disputes *lru.Cache[content.ID, netip.AddrPort]
}

func newPenalties(table *routing.Table, logger *slog.Logger) *penalties {
	p := &penalties{table: table, logger: logger, logLimiter: rate.Sometimes{Interval: rejectionLogInterval}}
	p.banExpiry, _ = lru.New[netip.AddrPort, time.Time](maxBannedAddresses)
	p.disputes, _ = lru.New[content.ID, netip.AddrPort](maxDisputes)
	p.rejections = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "nuvola_rejected_total", Help: "Messages from peers that failed verification.",
	}, []string{"reason"})
	for _, reason := range []string{reasonState, reasonOffer, reasonReply, reasonStorage} {
		p.rejections.WithLabelValues(reason)
	}
	return p
}

// newRejecter returns a function that counts a peer's offense under reason and bans the peer.
func (p *penalties) newRejecter(reason string) func(wire.Contact, error) {
	return func(peer wire.Contact, err error) {
		p.countRejection(reason, peer.Address, true, err)
		p.table.Ban(peer, time.Now())
	}
}

// rejectState counts a state that failed verification, and bans its sender if err proves forgery.
func (p *penalties) rejectState(peer wire.Contact, err error) {
	isForged := errors.Is(err, content.ErrForged)
	p.countRejection(reasonState, peer.Address, isForged, err)
	if isForged {
		p.table.Ban(peer, time.Now())
	}
}

// rejectSender counts an offer that failed verification. If err proves forgery, it
// bans the offer's validated source address, and any peer while it has that address.
func (p *penalties) rejectSender(address netip.AddrPort, err error) {
	isForged := errors.Is(err, content.ErrForged)
	p.countRejection(reasonOffer, address, isForged, err)
	if isForged {
		p.banSender(address)
	} else if disputed, isDisputed := errors.AsType[*content.DisputedError](err); isDisputed {
		p.disputes.Add(content.BlockID(disputed.BlockHash), address)
	}
}

// resolveDispute bans the sender that offered another payload for the block id, which has now verified.
func (p *penalties) resolveDispute(id content.ID) {
	if address, isDisputed := p.disputes.Peek(id); isDisputed {
		p.disputes.Remove(id)
		p.banSender(address)
	}
}

func (p *penalties) banSender(address netip.AddrPort) {
	p.banExpiry.Add(wire.GetSenderKey(address), time.Now().Add(addressBanDuration))
	for _, peer := range p.table.ListContacts(func(peer *routing.Peer) bool { return peer.Address == address }) {
		p.table.BanAtAddress(peer, time.Now())
	}
}

func (p *penalties) isSenderBanned(address netip.AddrPort) bool {
	expiry, _ := p.banExpiry.Get(wire.GetSenderKey(address))
	return time.Now().Before(expiry)
}

func (p *penalties) countRejection(reason string, address netip.AddrPort, isBanned bool, err error) {
	p.rejections.WithLabelValues(reason).Inc()
	p.logLimiter.Do(func() {
		p.logger.Warn("rejected a peer's data", "address", address, "reason", reason, "is_banned", isBanned, "error", err)
	})
}
