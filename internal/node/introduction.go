package node

import (
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// openSecondEndpoint opens an endpoint on a port to which no peer has sent. It shares the node's sessions.
func (n *node) openSecondEndpoint() (*transport.Endpoint, error) {
	address := netip.AddrPortFrom(n.config.Listen.Addr(), 0)
	endpoint, err := transport.OpenEndpoint(address, n.wrapSocket, n.config.Network.ID, &n.counters)
	if err != nil {
		return nil, err
	}
	endpoint.SetSessions(n.endpoint.GetSessions())
	return endpoint, nil
}

// resolveSender fills in the source address for a sender that advertises none.
func resolveSender(sender wire.Contact, request *transport.Request) wire.Contact {
	if !sender.Address.IsValid() {
		sender.Address = request.From
	}
	return sender
}

// handleDialBack pings only the requester's own host, or an address at which the
// sender's key has answered before, so that nobody can aim the node at a third party.
func (h *handler) handleDialBack(request *transport.Request, sender wire.Contact) {
	source := wire.Address{AddrPort: request.From}
	if peer, _ := h.table.GetPeer(sender); sender.Address.Addr() != request.From.Addr() && peer.Contact != sender {
		request.Reply(&wire.DialBackResult{IsReachable: false, Source: source})
		return
	}
	h.startTask(h.dialBacks, request, func() {
		if result := h.reachability.DialBack(h.ctx, sender); result != nil {
			result.Source = source
			request.Reply(result)
		} else {
			request.ReplyBusy()
		}
	})
}

func (h *handler) buildPong() *wire.Pong {
	return &wire.Pong{Status: h.GetStatus(), Advertised: wire.Address{AddrPort: h.GetContact().Address}}
}

func (h *handler) handlePing(request *transport.Request, ping *wire.Ping) {
	if ping.Sender == nil {
		pong := h.buildPong()
		pong.CertificateHashes = h.gateway.GetCertificateHashes(time.Now())
		if ping.WantsReport {
			pong.Report = h.buildNodeReport()
		}
		request.Reply(pong)
		return
	}
	sender := resolveSender(*ping.Sender, request)
	needsProbe := !h.prober.ObservePing(sender, ping, request) && h.table.NeedsProbe(sender, &ping.Status, time.Now())
	known, _ := h.table.GetPeer(sender)
	if known.Contact != sender || !known.DownSince.IsZero() {
		h.prober.ObserveIntroduction(sender, &ping.Status)
	}
	// Validation protects third parties. A table entry has answered at its address, and padding pays for the probe.
	isPaid := known.Contact == sender || request.ReplyLimit >= routing.IntroductionReplyLimit
	mayProbe := request.IsValidated || isPaid && sender.Address == request.From
	if needsProbe && !mayProbe && h.prober.PromoteProbe(sender) {
		needsProbe = false // Nodes that start together probe each other anyway.
	}
	if needsProbe && !mayProbe || !request.IsValidated && h.syncer.IsAhead(&ping.Status) {
		request.RequireValidation() // Acting on the ping sends more than the amplification limit.
		return
	}
	needsProbe = needsProbe && wire.CanRefer(request.From.Addr(), sender.Address)
	if needsProbe {
		h.prober.PrepareSession(sender)
	}
	pong := h.buildPong()
	pong.SessionKey = h.endpoint.GetSessions().GetSessionKey(sender.PublicKey)
	// Without a token, the ping pays for a report or for a probe, not for both.
	if request.IsValidated || !needsProbe {
		pong.Failures = h.prober.BuildFailureReport()
	}
	request.Reply(pong)
	if needsProbe {
		h.prober.Schedule(sender)
	}
	source := sender
	source.Address = request.From
	h.syncer.ObserveStatus(source, &ping.Status)
}
