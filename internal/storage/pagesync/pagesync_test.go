package pagesync_test

import (
	"math"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/pagesync"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// claimAllPages claims every page, and answers a request for a bucket with proof.
func claimAllPages(proof []byte) testmesh.Script {
	return testmesh.Script{OnRequest: func(request *transport.Request) {
		if _, isInventory := request.Message.(*wire.PageInventory); isInventory {
			request.Reply(&wire.HeldPages{Held: wire.PartSet{0xff}})
		} else {
			request.Reply(&wire.BucketReply{Proof: proof})
		}
	}}
}

func TestPageIsPlacedPastSilentAndLyingPeers(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		run := indextest.BuildRunOfEntries(t, mesh.Signers, commitment.RunRoot{Level: 8}, nil)
		stored := run.Pages[0]
		page := &pagesync.Page{ID: content.PageID(run.Root, stored.Prefix)}
		nodes := mesh.StartNodes(3, nil)
		var peers []pagesync.Peer
		for _, node := range nodes {
			peers = append(peers, pagesync.Peer{Contact: node.Contact})
		}
		// These peers have chosen the positions next to the page.
		onlyRoot := append([]byte{0}, run.Root.TrieRoot[:]...)
		for distance, script := range []testmesh.Script{{}, claimAllPages(nil), claimAllPages(onlyRoot)} {
			peer := pagesync.Peer{Contact: mesh.StartPeer(script).Contact}
			peer.Position = page.ID.Position() ^ uint64(distance)
			peers = append(peers, peer)
		}
		view := pagesync.NewView(peers, mesh.Config.SubnetLimits)
		view.CopyCount = 2
		placer := &pagesync.Placer{Endpoint: mesh.Requester.Endpoint, Streams: mesh.Requester.Streams}
		placer.MaxConcurrentOffers = 2
		placeAndCount := func() (holderCount int) {
			placer.SurveyOwners(t.Context(), view, []*pagesync.Page{page})
			readPage := func(content.ID) []byte { return stored.Encode() }
			placer.SendPages(t.Context(), view, []*pagesync.Page{page}, readPage)
			for _, node := range nodes {
				if node.HasPage(stored) {
					holderCount++
				}
			}
			return holderCount
		}
		isProven := func() bool { return placer.FindProvenHolder(t.Context(), view, page, run.Root, stored.Prefix) }

		testmesh.RequireEqual(t, "holders while the claims count", placeAndCount(), 0)
		testmesh.RequireEqual(t, "silent peers", len(view.ListDown()), 1)
		testmesh.RequireEqual(t, "whether a false claim is proven", isProven(), false)
		testmesh.RequireEqual(t, "holders after the failed proofs", placeAndCount(), 2)
		testmesh.RequireEqual(t, "whether a true claim is proven", isProven(), true)

		// A core keeps its copies, however many closer peers claim the page.
		page = &pagesync.Page{ID: page.ID}
		view.CoreRadius = math.MaxUint64
		testmesh.RequireEqual(t, "holders with a core", placeAndCount(), len(nodes))
	})
}
