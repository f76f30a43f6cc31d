package node_test

import (
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// Half of the nodes answer at once, with the headers of another fork and with true ones under wrong numbers.
func TestFalseRecentHeadersNeitherSpreadNorBlockTheTrueOnes(t *testing.T) {
	const blockCount = 40
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		history := testmesh.NewLedger(t, mesh.Signers, blockCount, blockCount, 100)
		var falseReply wire.RecentHeaders
		for number := blockCount - 1; number > blockCount-10; number-- {
			falseReply.Headers = append(falseReply.Headers,
				wire.NumberedHeader{Number: uint64(number), Header: testmesh.NewBlock(t, number, 101).Header},
				wire.NumberedHeader{Number: uint64(number), Header: history.Records[number-1].Header})
		}
		var falseReplyCount atomic.Int64
		honest := mesh.StartNodes(10, nil)
		mesh.StartNodes(10, func(config *node.Config) {
			config.WrapHandler = func(wrapped transport.Handler, _ ed25519.PrivateKey) transport.Handler {
				return testmesh.Script{OnStream: wrapped.HandleStream, OnRequest: func(request *transport.Request) {
					if _, isForHeaders := request.Message.(*wire.GetRecentHeaders); !isForHeaders {
						wrapped.HandleRequest(request)
						return
					}
					falseReplyCount.Add(1)
					request.Reply(&falseReply)
				}}
			}
		})
		publishRecords(mesh.Nodes, history.State, history.Records...)
		for range 3 {
			time.Sleep(12 * time.Second)
			publishRecords(mesh.Nodes, mesh.Signers.BuildState(t, history.Hashes, nil), history.Records[0])
		}
		time.Sleep(12 * time.Second)
		testmesh.RequireEqual(t, "presence of false replies", falseReplyCount.Load() > 0, true)
		for number := range uint64(blockCount) {
			// countHolders verifies each header against the checkpoint.
			holderCount := countHolders(t, mesh, honest, content.KindHeader, content.ByNumber(number))
			testmesh.RequireEqual(t, "honest holders", holderCount, len(honest))
		}
	})
}
