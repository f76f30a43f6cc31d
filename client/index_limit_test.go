package client_test

import (
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestLargeBucketsAreCompleteInSeparateReplies(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.extraPaymentCounts = map[int]int{1: 100, 1 + commitment.RunStride: 4200}
		m.publishIndexed(0, 2+commitment.RunStride, 0)
		// Each node caches the older run, so that one reply could have both buckets.
		for _, holder := range m.Nodes {
			key := content.Key{Kind: content.KindBucket, Reference: content.ByNumber(1)}
			holder.Exchange(wire.NewGet(key), new(wire.GetReply))
		}
		isRequested := make(chan struct{}, 100)
		prefix := index.ComputeFingerprint(frequentAddress[:])[0]
		m.intercept = func(_ int, request *transport.Request, _ transport.Handler) bool {
			get := request.Message.(*wire.Get)
			if get.Key().Reference == content.ByHash(m.hashes[1]) && byte(get.GetItemIndex()) == prefix {
				isRequested <- struct{}{}
			}
			return false
		}
		m.requireHistory(newClient(t, mesh, client.Options{}), frequentAddress, 0)
		if len(isRequested) == 0 {
			t.Error("block 1 was not requested, expected its bucket in a reply of its own")
		}
	})
}
