package handoff_test

import (
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// heldRecordCount records fit one challenge, and exceed a spot check.
const heldRecordCount = 8

// startConfirmers starts nodes that all hold heldRecordCount records. Once the node at index has
// confirmed a deletion, it answers each heartbeat after the delay that getDelay returns.
func startConfirmers(t *testing.T, mesh *testmesh.Mesh, nodeCount int, getDelay func(index int) time.Duration) []*testmesh.Node {
	nextIndex := 0
	nodes := mesh.StartNodes(nodeCount, func(config *node.Config) {
		index, hasConfirmed := nextIndex, new(atomic.Bool)
		nextIndex++
		config.WrapHandler = func(next transport.Handler, _ ed25519.PrivateKey) transport.Handler {
			return testmesh.Script{OnStream: next.HandleStream, OnRequest: func(request *transport.Request) {
				if challenge, isChallenge := request.Message.(*wire.Challenge); isChallenge && len(challenge.IDs) > 2 {
					hasConfirmed.Store(true)
				}
				if ping, isPing := request.Message.(*wire.Ping); isPing && ping.Sender == nil && hasConfirmed.Load() {
					replier, delay := request.Replier, getDelay(index)
					request.Replier = interceptedReplier{replier, func(message any) { time.AfterFunc(delay, func() { replier.Reply(message) }) }}
				}
				next.HandleRequest(request)
			}}
		}
	})
	history := testmesh.NewLedger(t, mesh.Signers, heldRecordCount, heldRecordCount, 100)
	for _, holder := range nodes {
		holder.StoreRecords(history.State, history.Records...)
	}
	time.Sleep(30 * time.Second)
	return nodes
}

// Node 1 fails after its confirmation, which leaves the quorum but only 7 other holders.
func TestFailureOfConfirmerStopsDeletion(t *testing.T) {
	for name, triggerIndex := range map[string]int{"before its first heartbeat": 1, "while a slow confirmer is awaited": 2} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			failOnce := sync.OnceFunc(func() { mesh.PartitionNodes(mesh.Nodes[1:2]) })
			nodes := startConfirmers(t, mesh, network.SavedCopies+1, func(index int) time.Duration {
				switch {
				case index != triggerIndex:
				case index == 1:
					failOnce()
				default:
					time.AfterFunc(testmesh.RoundTrip, failOnce)
					return 300 * time.Millisecond
				}
				return 0
			})
			err := drainNodes(t, nodes[:1], 0)
			if count := len(nodes[0].ReadStoredRecords()); err == nil || count < heldRecordCount {
				t.Fatalf("the drain kept %d of %d records with error %v", count, heldRecordCount, err)
			}
		})
	}
}

func TestSlowConfirmersDoNotBlockDeletion(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := startConfirmers(t, mesh, network.SavedCopies+1, func(index int) time.Duration { return time.Duration(index) * 60 * time.Millisecond })
		mesh.SetLink(nodes[0].Address.Addr(), netsim.Config{RTT: 1200 * time.Millisecond})
		testmesh.RequireNoError(t, drainNodes(t, nodes[:1], 0))
	})
}

func TestConfirmerThatIgnoresHeartbeatsIsReplaced(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var ignoredCount atomic.Int32
		nodes := startConfirmers(t, mesh, network.SavedCopies+2, func(index int) time.Duration {
			if index != 1 {
				return 0
			}
			ignoredCount.Add(1)
			return time.Minute
		})
		testmesh.RequireNoError(t, drainNodes(t, nodes[:1], 0))
		testmesh.RequireEqual(t, "presence of ignored heartbeats", ignoredCount.Load() > 0, true)
	})
}

type heartbeatDropper struct {
	transport.Handler
	droppedCount *atomic.Int64
}

func (h heartbeatDropper) HandleRequest(request *transport.Request) {
	if ping, isPing := request.Message.(*wire.Ping); isPing && ping.Sender == nil && request.From.Port() == 9000 {
		h.droppedCount.Add(1)
	} else {
		h.Handler.HandleRequest(request)
	}
}

func TestFailingTrimsSendFewPings(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const duration = 8 * time.Minute
		var droppedCount atomic.Int64
		mesh.Config.TargetCopies = network.SavedCopies
		nodes := mesh.StartNodes(30, func(config *node.Config) {
			config.WrapHandler = func(inner transport.Handler, _ ed25519.PrivateKey) transport.Handler {
				return heartbeatDropper{inner, &droppedCount}
			}
		})
		history := testmesh.NewLedger(t, mesh.Signers, 10, 10, 100)
		for _, holder := range nodes {
			holder.StoreRecords(history.State, history.Records...)
		}
		time.Sleep(duration)
		if rate := float64(droppedCount.Load()) / float64(len(nodes)) / duration.Seconds(); rate == 0 || rate > 2.5 {
			t.Errorf("each node sent %.1f pings/s for its trims, expected above 0 and at most 2.5", rate)
		}
	})
}
