package testmesh

import (
	"cmp"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/pagesync"
	"github.com/nuvola-mesh/nuvola/network"
)

// OfferPage sends one encoded page to the node, and reports whether it then holds the page.
func (n *Node) OfferPage(encoded []byte) (bool, error) {
	placer := &pagesync.Placer{Streams: n.mesh.Requester.Streams}
	reply, err := placer.OfferPages(n.mesh.t.Context(), n.Contact, 1, func(int) []byte { return encoded })
	return reply.Held.Contains(0), err
}

// HasPage reports whether the node claims to hold page.
func (n *Node) HasPage(page *index.Page) bool {
	var reply wire.HeldPages
	n.Exchange(&wire.PageInventory{Positions: []uint64{content.PageID(page.Root, page.Prefix).Position()}}, &reply)
	return reply.Held.Contains(0)
}

// SortByPageDistance returns nodes, closest to page first.
func SortByPageDistance(nodes []*Node, page *index.Page) []*Node {
	position := content.PageID(page.Root, page.Prefix).Position()
	return slices.SortedFunc(slices.Values(nodes), func(a, b *Node) int {
		return cmp.Compare(a.Position^position, b.Position^position)
	})
}

// StorePages stores each of pages on the 8 closest of nodes, as a bridge does. Their repair adds further copies.
func StorePages(nodes []*Node, pages ...*index.Page) {
	for _, page := range pages {
		for _, owner := range SortByPageDistance(nodes, page)[:min(len(nodes), network.SavedCopies)] {
			isHeld, err := owner.OfferPage(page.Encode())
			RequireNoError(owner.mesh.t, err)
			RequireEqual(owner.mesh.t, "whether the owner holds the page", isHeld, true)
		}
	}
}

// AnnounceRun tells nodes that the stored run of root is saved.
func AnnounceRun(nodes []*Node, root *commitment.RunRoot) {
	for _, node := range nodes {
		node.Exchange(&wire.OfferRun{Encoded: root.Encode()}, new(wire.Runs))
	}
}
