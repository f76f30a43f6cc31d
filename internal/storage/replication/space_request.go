package replication

import (
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// spaceRequestLifetime covers a trim and the sender's next offer. It also bounds the downloads that a full node discards.
const spaceRequestLifetime = 2 * time.Minute

// spaceRequest is an essential copy that was larger than the free space. A node has at most one. The record
// was verified first, because an announced size could make any node trim at no cost to a liar.
type spaceRequest struct {
	id     content.ID
	size   int64
	expiry time.Time
}

// getSpaceRequest returns the zero value if no request is pending.
func (a *Archive) getSpaceRequest(now time.Time) spaceRequest {
	if request := a.spaceRequest.Load(); request != nil && now.Before(request.expiry) && !a.Has(request.id) {
		return *request
	}
	return spaceRequest{}
}

// GetRequestedBytes returns the size of the record for which package handoff should make room, or 0.
func (a *Archive) GetRequestedBytes(now time.Time) int64 {
	return a.getSpaceRequest(now).size
}

// requestSpace asks for room for a verified record of encodedSize bytes, unless another request is pending or the node frees space anyway.
func (a *Archive) requestSpace(id content.ID, encodedSize int, now time.Time) {
	if a.GetRequestedBytes(now) == 0 && !a.GetFill().NeedsSpace() {
		a.spaceRequest.Store(&spaceRequest{id, a.EstimateSize(encodedSize), now.Add(spaceRequestLifetime)})
	}
}

// canMakeRoom reports whether item fits only after trims. fill must leave a gap, because a node that needs space trims anyway.
func (a *Archive) canMakeRoom(fill placement.Fill, item wire.OfferItem) bool {
	size := a.EstimateSize(int(item.Size))
	return !fill.NeedsSpace() && !fill.HasRoom(size, placement.PriorityEssential) && fill.HasRoom(size-a.TrimmableBytes.Load(), placement.PriorityEssential)
}
