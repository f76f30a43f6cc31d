package pages_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/node/pages"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// busyFingerprint is in every block of a run of buildRun.
var busyFingerprint = index.ComputeFingerprint(indextest.CollidingAddresses[0][:])

// buildRun returns a run with randomCount entries besides those of busyFingerprint.
func buildRun(
	t *testing.T, signers *commitmenttest.Signers, level uint8, first uint64, randomCount int,
) indextest.StoredRun {
	var entries []index.Entry
	for offset := range uint64(1) << level {
		entries = append(entries, index.NewEntry(busyFingerprint, index.Position{BlockNumber: first + offset}))
	}
	random := rand.NewChaCha8([32]byte{})
	for range randomCount {
		var fingerprint index.Fingerprint
		_, _ = random.Read(fingerprint[:])
		entries = append(entries, index.NewEntry(fingerprint, index.Position{BlockNumber: first}))
	}
	return indextest.BuildRunOfEntries(t, signers, commitment.RunRoot{Level: level, FirstNumber: first}, entries)
}

func listHolders(nodes []*testmesh.Node, page *index.Page) []*testmesh.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *testmesh.Node) bool { return !node.HasPage(page) })
}

// waitUntilRepaired waits until the 16 closest of nodes hold each page.
func waitUntilRepaired(t *testing.T, timeout time.Duration, nodes []*testmesh.Node, stored ...*index.Page) {
	t.Helper()
	testmesh.WaitUntil(t, timeout, "the closest nodes hold each page", func() bool {
		time.Sleep(4 * time.Second)
		return !slices.ContainsFunc(stored, func(page *index.Page) bool {
			owners := testmesh.SortByPageDistance(nodes, page)[:min(len(nodes), 16)]
			return len(listHolders(owners, page)) < len(owners)
		})
	})
}

func listRuns(node *testmesh.Node, maxLevel uint8) (runs []index.RunID) {
	var reply wire.Runs
	node.Exchange(&wire.ListRuns{EndNumber: commitment.MaxSize, MaxLevel: maxLevel}, &reply)
	for _, encoded := range reply.Encoded {
		root, _ := commitment.DecodeRunRoot(encoded)
		runs = append(runs, index.GetRunID(root))
	}
	return runs
}

// pageCounter counts the pages that are offered to a node.
type pageCounter struct {
	transport.Handler
	count *atomic.Int64
}

func (h pageCounter) HandleStream(request wire.Request, stream transport.Stream) {
	if offer, isOffer := request.(*wire.OfferPages); isOffer {
		h.count.Add(int64(offer.Count))
	}
	h.Handler.HandleStream(request, stream)
}

func TestPagesAreServedAndRepaired(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var offeredCount atomic.Int64
		nodes := mesh.StartNodes(24, func(config *node.Config) {
			config.WrapHandler = func(handler transport.Handler, _ ed25519.PrivateKey) transport.Handler {
				return pageCounter{handler, &offeredCount}
			}
		})
		time.Sleep(10 * time.Second)
		run := buildRun(t, mesh.Signers, 12, 4096, 13_000)
		testmesh.StorePages(nodes, run.Pages...)
		waitUntilRepaired(t, time.Minute, nodes, run.Pages...)
		time.Sleep(2 * time.Minute)
		copyCount := 0
		for _, page := range run.Pages {
			copyCount += len(listHolders(nodes, page))
		}
		testmesh.RequireEqual(t, "offered pages", int(offeredCount.Load()), copyCount)

		// The farthest node refers a reader to a holder.
		positions := indextest.ReadPositions(t, run.Root, busyFingerprint, func(request index.BucketRequest) []byte {
			asked := testmesh.SortByPageDistance(nodes, &index.Page{Root: run.Root, Prefix: request.Page})[len(nodes)-1]
			get := &wire.GetBucket{PageID: content.PageID(run.Root, request.Page), Prefix: request.Prefix.Encode()}
			get.ReferralCount = 1
			var reply wire.BucketReply
			if asked.Exchange(get, &reply); len(reply.Proof) == 0 {
				err := mesh.Requester.Endpoint.Exchange(t.Context(), reply.Contacts[0], get, &reply)
				testmesh.RequireNoError(t, err)
			}
			return reply.Proof
		})
		testmesh.RequireEqual(t, "position count", len(positions), 4096)

		// All holders of one page but the farthest fail, and the nearest returns with a damaged copy.
		holders := listHolders(testmesh.SortByPageDistance(nodes, run.Pages[0]), run.Pages[0])
		failed := holders[1:9]
		for _, holder := range holders[:9] {
			holder.Stop()
		}
		path := filepath.Join(holders[0].Config.DataDirectory, "near-copies")
		path = filepath.Join(path, content.PageID(run.Root, run.Pages[0].Prefix).String())
		data, err := os.ReadFile(path)
		testmesh.RequireNoError(t, err)
		data[len(data)-1] ^= 1
		testmesh.RequireNoError(t, os.WriteFile(path, data, 0o600))
		holders[0].Start()
		holders[0].WaitUntilReady()
		live := slices.DeleteFunc(nodes, func(node *testmesh.Node) bool { return slices.Contains(failed, node) })
		waitUntilRepaired(t, 30*time.Minute, live, run.Pages...)
		testmesh.WaitUntil(t, 30*time.Minute, "the damaged page is replaced", func() bool {
			time.Sleep(9 * time.Second)
			repaired, err := os.ReadFile(path)
			return err == nil && repaired[len(repaired)-1] == data[len(data)-1]^1
		})
	})
}

func TestNodeStoresOnlyWholeSignedPages(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(3, nil)
		page := buildRun(t, mesh.Signers, 8, 0, 500).Pages[0]
		foreign := buildRun(t, commitmenttest.NewSigners(2), 8, 0, 500)
		for _, declined := range [][]byte{nil, {2}, foreign.Pages[0].Encode()} {
			isHeld, err := nodes[0].OfferPage(declined)
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "whether an invalid page is held", isHeld, false)
		}
		testmesh.AnnounceRun(nodes, foreign.Root)
		testmesh.RequireEqual(t, "runs", listRuns(nodes[0], 16), nil)

		proof, err := page.ProveBucket(index.Prefix{})
		testmesh.RequireNoError(t, err)
		changed := page.Encode()
		changed[len(changed)-1] ^= 1
		pruned := append(page.Encode()[:6+len(page.Root.Encode())], proof...)
		for nodeIndex, forged := range [][]byte{changed, pruned} {
			_, forgedErr := nodes[nodeIndex].OfferPage(forged)
			_, bannedErr := nodes[nodeIndex].OfferPage(page.Encode())
			if forgedErr == nil || bannedErr == nil || nodes[nodeIndex].HasPage(page) {
				t.Errorf("forged page %d: errors are %v and %v, expected a ban", nodeIndex, forgedErr, bannedErr)
			}
		}
	})
}

func TestNodeWithoutSupportIsSentNothing(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var requestCount atomic.Int64
		nodes := mesh.StartNodes(3, nil)
		old := mesh.StartPeer(testmesh.Script{
			OnRequest: func(request *transport.Request) {
				switch request.Message.(type) {
				case *wire.Ping:
					status := wire.Status{Radius: 1<<64 - 1, Reachability: wire.ReachabilityConfirmed}
					request.Reply(&wire.Pong{Status: status})
				case *wire.PageInventory, *wire.OfferRun, *wire.ListRuns:
					requestCount.Add(1)
				}
			},
			OnStream: func(wire.Request, transport.Stream) { requestCount.Add(1) },
		})
		ping := &wire.Ping{Sender: &old.Contact}
		for _, node := range nodes {
			testmesh.RequireNoError(t, old.Endpoint.Exchange(t.Context(), node.Contact, ping, new(wire.Pong)))
		}
		testmesh.WaitUntil(t, time.Minute, "all nodes know the peer", func() bool {
			return testmesh.CountListings(nodes, old.Contact) == len(nodes)
		})
		run := buildRun(t, mesh.Signers, 8, 0, 0)
		testmesh.StorePages(nodes[:1], run.Pages...)
		testmesh.AnnounceRun(nodes[:1], run.Root)
		waitUntilRepaired(t, 5*time.Minute, nodes, run.Pages...)
		time.Sleep(3 * time.Minute)
		testmesh.RequireEqual(t, "requests to the peer", requestCount.Load(), 0)
		var reply wire.BucketReply
		nodes[0].Exchange(&wire.GetBucket{Prefix: []byte{0}, ReferralCount: 8}, &reply)
		testmesh.RequireEqual(t, "referred nodes", len(reply.Contacts), 2)
	})
}

func TestRootsSpreadAndSurviveRestartUntilSignersRetire(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(4, nil)
		time.Sleep(10 * time.Second)
		const runCount = wire.MaxRootReplyCount + 8
		for runIndex := range uint64(runCount) {
			root := commitment.RunRoot{Level: 16, FirstNumber: runIndex << 16}
			testmesh.AnnounceRun(nodes[:1], indextest.ReplaceSignatures(mesh.Signers, root))
		}
		run := buildRun(t, mesh.Signers, 8, runCount<<16, 0)
		testmesh.StorePages(nodes[:1], run.Pages...)
		testmesh.AnnounceRun(nodes[:1], run.Root)
		time.Sleep(5 * time.Second)
		for _, node := range nodes {
			node.Stop()
		}
		for _, node := range nodes {
			node.Start()
		}
		time.Sleep(20 * time.Second)
		nodes = append(nodes, mesh.StartNodes(1, nil)...)
		for _, node := range nodes {
			var reply wire.Runs
			node.Exchange(new(wire.ListRuns), &reply)
			testmesh.RequireEqual(t, "progress", reply.Progress, runCount*16<<16+8<<8)
		}

		successors := mesh.Signers.Rotate(2)
		mesh.PublishLease(successors.Network.Policy().Lease)
		time.Sleep(5 * time.Second)
		testmesh.RequireEqual(t, "runs of retired signers", listRuns(nodes[0], 16), nil)
		testmesh.AnnounceRun(nodes, indextest.ReplaceSignatures(successors, *run.Root))
		mesh.Config.Lease = successors.Network.Lease
		mesh.Config.SignerRotations = successors.Network.SignerRotations
		waitUntilRepaired(t, 30*time.Minute, append(nodes, mesh.StartNodes(1, nil)...), run.Pages...)
	})
}

func TestPagesExpireADayAfterTheirSuccessorIsSaved(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var clockOffset atomic.Int64
		nodes := mesh.StartNodes(6, func(config *node.Config) {
			config.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
		})
		time.Sleep(10 * time.Second)
		contained := buildRun(t, mesh.Signers, 8, 256, 0)
		successor := buildRun(t, mesh.Signers, 12, 0, 0)
		// Anybody can announce a signed root, so this run's successor has no page.
		orphaned := buildRun(t, mesh.Signers, 8, 4096, 0)
		unplaced := buildRun(t, mesh.Signers, 12, 4096, 0)
		for _, run := range []indextest.StoredRun{contained, successor, orphaned} {
			testmesh.StorePages(nodes, run.Pages...)
			testmesh.AnnounceRun(nodes, run.Root)
		}
		testmesh.AnnounceRun(nodes, unplaced.Root)
		countHolders := func(run indextest.StoredRun) int { return len(listHolders(nodes, run.Pages[0])) }
		clockOffset.Store(int64(pages.ExpiryDelay - 15*time.Minute))
		time.Sleep(11 * time.Minute)
		testmesh.RequireEqual(t, "holders within a day", countHolders(contained), len(nodes))
		epoch := nodes[0].FetchStatus().PageEpoch
		time.Sleep(11 * time.Minute)
		counts := []int{countHolders(contained), countHolders(successor), countHolders(orphaned)}
		testmesh.RequireEqual(t, "holders after a day", counts, []int{0, len(nodes), len(nodes)})
		testmesh.RequireEqual(t, "epoch", nodes[0].FetchStatus().PageEpoch, epoch)

		testmesh.AnnounceRun(nodes, contained.Root)
		isHeld, err := nodes[0].OfferPage(contained.Pages[0].Encode())
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "whether an expired page is held", isHeld, false)
		testmesh.RequireEqual(t, "runs of level 8", listRuns(nodes[0], 8), []index.RunID{index.GetRunID(orphaned.Root)})
	})
}

func TestFullNodesKeepBlocksAndPassPagesOn(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		small := mesh.StartNodes(2, func(config *node.Config) { config.Cap = 3_000_000 })
		large := mesh.StartNodes(2, nil)
		time.Sleep(10 * time.Second)
		run := buildRun(t, mesh.Signers, 8, 0, 60_000)
		testmesh.StorePages(small, run.Pages...)
		waitUntilRepaired(t, 5*time.Minute, large, run.Pages...)
		blocks := testmesh.NewLedger(t, mesh.Signers, 16, 16, 100_000)
		small[0].StoreRecordsBesideRepair(blocks.State, blocks.Records...)
		time.Sleep(time.Minute)
		for _, page := range run.Pages {
			testmesh.RequireEqual(t, "whether a full node holds a page", small[0].HasPage(page), false)
			isHeld, err := small[0].OfferPage(page.Encode())
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "whether a full node accepts a page", isHeld, false)
		}
		waitUntilRepaired(t, time.Minute, large, run.Pages...)
		testmesh.RequireEqual(t, "stored blocks", len(small[0].ReadStoredRecords()), len(blocks.Records))
	})
}
