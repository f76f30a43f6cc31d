package byzantine

import (
	"context"
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

const (
	// forgedOfferInterval separates two forged offers, and is the timeout of each.
	forgedOfferInterval = time.Second
	// offerCandidateCount peers reach past a record's owners, which already have it.
	offerCandidateCount = 48
)

// installOfferForger offers forged versions of real blocks to their neighbors.
func installOfferForger(h *handler) {
	forgeries := []func(*handler, *wire.Get, *wire.GetReply){forgePayload, forgeHeader, substituteBlock, substituteBomb}
	go timing.Repeat(h.ctx, forgedOfferInterval, func() {
		reply := h.findHeldBlock(content.KindBlock, math.MaxUint64)
		if reply == nil {
			return
		}
		number := reply.Envelope.Number
		forgeries[rand.IntN(len(forgeries))](h, &wire.Get{Kind: content.KindBlock}, reply)
		forged := &record.Record{Number: number, Header: reply.Envelope.Header, Payload: reply.Payload}
		peers := queryHonestHandler[wire.Nodes](h, &wire.FindNodes{Target: forged.ID().Position(), Count: offerCandidateCount}).Contacts
		if len(peers) > 0 {
			h.offerRecord(peers[rand.IntN(len(peers))], forged)
		}
	})
}

// offerRecord uses a new socket, because a receiver bans the address of a forged offer.
func (h *handler) offerRecord(peer wire.Contact, forged *record.Record) {
	networkID := h.config.Network.ID
	endpoint, err := transport.OpenEndpoint(netip.AddrPortFrom(h.config.Listen.Addr(), 0), h.config.WrapSocket, networkID, new(transport.Counters))
	if err != nil {
		return
	}
	defer endpoint.Close()
	sender := replication.Sender{Streams: quicstream.NewStreams(endpoint), NetworkID: networkID}
	defer sender.Streams.Close()
	ctx, cancel := context.WithTimeout(h.ctx, forgedOfferInterval)
	defer cancel()
	_, _ = sender.Offer(ctx, peer, new(commitment.State), []replication.Item{replication.NewMemoryItem(forged, nil)}, true)
}

// installFalseConfirmer stores nothing, claims to hold every record, and signs
// storage proofs that do not cover the record's bytes.
func installFalseConfirmer(h *handler) {
	editReplies(h, func(_ *wire.Inventory, reply *wire.InventoryReply) {
		for index := range reply.IsHeld {
			reply.IsHeld[index] = true
		}
	})
	interceptRequests(h, func(challenge *wire.Challenge, request *transport.Request) {
		request.Reply(h.forgeConfirmation(challenge))
	})
	interceptStreams(h, func(offer *wire.Offer, stream transport.Stream) {
		challenge, reply := &wire.Challenge{Nonce: offer.Nonce}, &wire.OfferReply{Status: h.readStatus()}
		for _, item := range offer.Items {
			challenge.IDs, reply.Verdicts = append(challenge.IDs, item.ID), append(reply.Verdicts, wire.VerdictHeld)
		}
		if wire.WriteMessage(stream, reply) == nil {
			_ = wire.WriteMessage(stream, h.forgeConfirmation(challenge))
		}
	})
}

func (h *handler) readStatus() wire.Status {
	return queryHonestHandler[wire.Nodes](h, new(wire.FindNodes)).Status
}

func (h *handler) forgeConfirmation(challenge *wire.Challenge) *wire.Confirmation {
	nodeID := content.NodeID([ed25519.PublicKeySize]byte(h.key.Public().(ed25519.PublicKey)))
	var proofs [][]byte
	for _, id := range challenge.IDs {
		proofs = append(proofs, record.Canonical{id[:]}.ProveStorage(challenge.Nonce, nodeID))
	}
	return record.SignConfirmation(h.key, h.config.Network.ID, h.readStatus(), challenge, proofs)
}
