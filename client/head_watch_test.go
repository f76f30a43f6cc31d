package client_test

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const blockInterval, gossipTime = 12 * time.Second, 200 * time.Millisecond

// headReplier passes a node's answers to WatchHead through sendHead.
type headReplier struct {
	transport.Replier
	sendHead func(transport.Replier, *wire.Head)
}

func (r headReplier) Reply(message any) { r.sendHead(r.Replier, message.(*wire.Head)) }

// headHandler applies sendHead to the requests for which isAffected is true.
type headHandler struct {
	transport.Handler
	isAffected func(*wire.WatchHead) bool
	sendHead   func(transport.Replier, *wire.Head)
}

func (h headHandler) HandleRequest(request *transport.Request) {
	if message, isWatch := request.Message.(*wire.WatchHead); isWatch && h.isAffected != nil && h.isAffected(message) {
		request.Replier = headReplier{request.Replier, h.sendHead}
	}
	h.Handler.HandleRequest(request)
}

func TestSubscriptionDeliversEveryHeadInTime(t *testing.T) {
	isAny := func(*wire.WatchHead) bool { return true }
	// The first 5 nodes that a client selects give their first answer, and then fail.
	selectHeld := func() func(*wire.WatchHead) bool {
		var heldCount atomic.Int64
		return func(request *wire.WatchHead) bool { return request.KnownTime > 0 && heldCount.Add(1) <= 5 }
	}
	// The third and the fifth held answer are lost.
	selectLost := func() func(*wire.WatchHead) bool {
		var heldCount atomic.Int64
		return func(request *wire.WatchHead) bool {
			return request.KnownTime > 0 && slices.Contains([]int64{3, 5}, heldCount.Add(1))
		}
	}
	// The node lacks the fourth head, however often it is asked.
	selectLagging := func() func(*wire.WatchHead) bool {
		var heldCount, laggingTime atomic.Uint64
		return func(request *wire.WatchHead) bool {
			if request.KnownTime > 0 && heldCount.Add(1) == 4 {
				laggingTime.Store(request.KnownTime)
			}
			return request.KnownTime > 0 && request.KnownTime == laggingTime.Load()
		}
	}
	dropHead := func(transport.Replier, *wire.Head) {}
	for name, test := range map[string]struct {
		headHandler
		maxDelay time.Duration
	}{
		"honest":          {maxDelay: time.Second},
		"earlier release": {headHandler{isAffected: isAny, sendHead: dropHead}, 3 * time.Second},
		"withholding":     {headHandler{isAffected: selectHeld(), sendHead: dropHead}, 10 * time.Second},
		"lost datagram":   {headHandler{isAffected: selectLost(), sendHead: dropHead}, 3 * time.Second},
		"lagging node":    {headHandler{isAffected: selectLagging(), sendHead: dropHead}, 3 * time.Second},
		"delaying": {headHandler{isAffected: selectHeld(), sendHead: func(replier transport.Replier, head *wire.Head) {
			time.AfterFunc(11*time.Second, func() { replier.Reply(head) })
		}}, 10 * time.Second},
		"unsigned checkpoint": {headHandler{isAffected: isAny, sendHead: func(replier transport.Replier, head *wire.Head) {
			head.Envelope.Checkpoint[len(head.Envelope.Checkpoint)-2]++
			replier.Reply(head)
		}}, 3 * time.Second},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			headCount := 7
			if test.sendHead == nil {
				headCount = 30 // The client changes its node once.
			}
			holder := mesh.StartNodes(8, func(config *node.Config) {
				config.WrapHandler = func(inner transport.Handler, _ ed25519.PrivateKey) transport.Handler {
					handler := test.headHandler
					handler.Handler = inner
					return handler
				}
			})[0]
			hashes, records := buildChain(t, slices.Repeat([]int{100}, headCount+1)...)
			publishHead := func(number int) {
				state := mesh.Signers.BuildState(t, hashes[:1], hashes[1:number+1])
				holder.StoreRecords(state, records[number])
				time.Sleep(gossipTime)
				for _, other := range mesh.Nodes {
					if other.FetchStatus().Version != wire.NewVersion(state.Version()) {
						other.StoreRecords(state) // Gossip misses 1% of the nodes.
					}
				}
			}
			publishHead(0)
			time.Sleep(time.Second)

			reader, deliveredCount := newClient(t, mesh, client.Options{}), new(atomic.Int64)
			ctx, cancel := context.WithCancel(t.Context())
			var subscription sync.WaitGroup
			defer subscription.Wait()
			defer cancel()
			subscription.Go(func() {
				for head, err := range reader.SubscribeHeads(ctx) {
					if expected := deliveredCount.Add(1) - 1; err != nil || head.Hash != hashes[expected] {
						t.Errorf("result %d is not that block's header, error %v", expected, err)
						return
					}
				}
			})
			time.Sleep(blockInterval - time.Second)
			before := reader.GetStats()
			for number := 1; number <= headCount; number++ {
				publishHead(number)
				time.Sleep(test.maxDelay - gossipTime)
				testmesh.RequireEqual(t, "delivered heads", deliveredCount.Load(), int64(number+1))
				time.Sleep(blockInterval - test.maxDelay)
			}
			after := reader.GetStats()
			bytesPerHead := (after.SentBytes + after.ReceivedBytes - before.SentBytes - before.ReceivedBytes) / uint64(headCount)
			if t.Logf("%d bytes per head", bytesPerHead); test.sendHead == nil && bytesPerHead > 1500 {
				t.Error("expected at most 1,500")
			}
		})
	}
}
