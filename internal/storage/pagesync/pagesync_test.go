package pagesync_test

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/pagesync"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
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

func newPlacer(mesh *testmesh.Mesh) *pagesync.Placer {
	return &pagesync.Placer{Endpoint: mesh.Requester.Endpoint, Streams: mesh.Requester.Streams, MaxConcurrentOffers: 2}
}

func TestPeerThatNeverConfirmsGetsFewOffers(t *testing.T) {
	for name, stallDuration := range map[string]time.Duration{"reset": 0, "stall": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
				var offerCount atomic.Int32
				peer := mesh.StartPeer(testmesh.Script{
					OnRequest: func(request *transport.Request) { request.Reply(&wire.HeldPages{HasCapacity: true}) },
					OnStream: func(wire.Request, transport.Stream) {
						offerCount.Add(1)
						time.Sleep(stallDuration)
					},
				})
				placer := newPlacer(mesh)
				for range 120 {
					view := pagesync.NewView([]pagesync.Peer{{Contact: peer.Contact}}, mesh.Config.SubnetLimits)
					view.CopyCount = 1
					pages := []*pagesync.Page{{}}
					placer.SurveyOwners(t.Context(), view, pages)
					placer.SendPages(t.Context(), view, pages, func(content.ID) []byte { return []byte{1} })
					time.Sleep(10 * time.Second)
				}
				if count := offerCount.Load(); count < 3 || count > 12 {
					t.Errorf("offer count in 120 rounds is %d, expected 3 to 12", count)
				}
			})
		})
	}
}

func TestPageOfABusyHolderIsLostOnlyIfThatLasts(t *testing.T) {
	for busyDuration, expectedLostCount := range map[time.Duration]int{5 * time.Minute: 0, time.Hour: 1} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			run := indextest.BuildRunOfEntries(t, mesh.Signers, commitment.RunRoot{Level: 8}, nil)
			stored := run.Pages[0]
			busyEndTime := time.Now().Add(busyDuration)
			holder := mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
				if get, isGet := request.Message.(*wire.GetBucket); !isGet {
					request.Reply(&wire.HeldPages{Held: wire.PartSet{1}})
				} else if time.Now().Before(busyEndTime) {
					request.ReplyBusy()
				} else {
					prefix, _ := index.DecodePrefix(get.Prefix)
					proof, _ := stored.ProveBucket(prefix)
					request.Reply(&wire.BucketReply{Proof: proof})
				}
			}})
			peers := []pagesync.Peer{{Contact: holder.Contact}}
			for range network.SavedCopies {
				replyEmpty := func(request *transport.Request) { request.Reply(&wire.HeldPages{HasCapacity: true}) }
				peers = append(peers, pagesync.Peer{Contact: mesh.StartPeer(testmesh.Script{OnRequest: replyEmpty}).Contact})
			}
			buildView := func() *pagesync.View { return pagesync.NewView(slices.Clone(peers), mesh.Config.SubnetLimits) }
			page := &pagesync.Page{ID: content.PageID(run.Root, stored.Prefix)}
			audited := []pagesync.AuditedPage{{Page: page, Root: run.Root, Prefix: stored.Prefix}}
			lost := newPlacer(mesh).FindLostPages(t.Context(), buildView, audited)
			testmesh.RequireEqual(t, "lost pages after "+busyDuration.String(), len(lost), expectedLostCount)
		})
	}
}
