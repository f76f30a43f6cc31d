package node

import (
	"context"
	"errors"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/pages"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/pagesync"
)

// maxConcurrentPageOffers leaves most of the uplink's share for repair to blocks.
const maxConcurrentPageOffers = 2

// buildPages builds the part that keeps the stored runs of the transaction index.
func (n *node) buildPages() *pages.Keeper {
	return pages.New(pages.Node{
		Self:    n.self,
		Network: n.config.Network,
		Store:   n.archive.Store,
		Table:   n.table,
		Placer: &pagesync.Placer{
			Endpoint:            n.endpoint,
			Streams:             n.streams,
			Throttle:            n.uplink.NewThrottle(uplink.PriorityBackground),
			MaxConcurrentOffers: maxConcurrentPageOffers,
		},
		Signers:          n.archive.Keeper.Signers,
		Logger:           n.logger,
		Now:              n.fetcher.Now,
		GetState:         n.archive.GetState,
		GetStatus:        n.GetStatus,
		HasSpareCapacity: n.hasSpareCapacity,
		LookUpPeers:      n.lookUpPeers,
	})
}

// receivePages answers an offer of pages, and bans the sender of a forged one.
func (h *handler) receivePages(ctx context.Context, offer *wire.OfferPages, stream transport.Stream) {
	err := h.pages.ReceivePages(offer, transport.EnforceProgress(ctx, stream, nil))
	if errors.Is(err, content.ErrForged) {
		h.penalties.rejectSender(stream.RemoteAddress(), err)
	}
}
