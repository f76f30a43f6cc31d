package heads_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/heads"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestWaitersShareOneHeaderFromPeersOrTheOwners(t *testing.T) {
	for name, expectedFetchCount := range map[string]int32{"recent header": 0, "no recent header": 1} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			history := testmesh.NewLedger(t, mesh.Signers, 2, 2, 100)
			header := history.Records[1].Header
			var state atomic.Pointer[commitment.State]
			var fetchCount atomic.Int32
			state.Store(new(commitment.State))
			feed := heads.NewFeed(heads.Node{
				Lifetime: t.Context(), GetState: state.Load,
				WaitForHeader: func(ctx context.Context, _ content.ID) []byte {
					if expectedFetchCount == 0 {
						return header
					}
					<-ctx.Done()
					return nil
				},
				Fetch: func(context.Context, fetch.Request) (*fetch.Result, error) {
					fetchCount.Add(1)
					result := &fetch.Result{Piece: new(content.Piece)}
					result.Header = header
					return result, nil
				},
			})
			var waiters sync.WaitGroup
			for range 20 {
				waiters.Go(func() {
					reply := &content.Reply{Envelope: feed.WaitForHead(new(wire.WatchHead)).Envelope}
					if _, err := content.VerifyReply(content.TrustSigners(mesh.Config.Policy()), content.Key{Reference: content.ByNumber(1)}, reply); err != nil {
						t.Error(err)
					}
				})
			}
			time.Sleep(10 * time.Second)
			state.Store(history.State)
			feed.AnnounceState()
			waiters.Wait()
			testmesh.RequireEqual(t, "fetch count", fetchCount.Load(), expectedFetchCount)

			start := time.Now()
			known := &wire.WatchHead{KnownTime: uint64(history.State.Version().Time) - 1, KnownHead: wire.ComputeDigest(history.Hashes[1][:])}
			testmesh.RequireEqual(t, "answer with the known head", feed.WaitForHead(known), nil)
			testmesh.RequireEqual(t, "wait", time.Since(start), wire.MaxHeadWait)
		})
	}
}
