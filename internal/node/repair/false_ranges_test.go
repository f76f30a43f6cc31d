package repair_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// falseRangeReplier shows a full occupancy map, and calls every range equal.
type falseRangeReplier struct {
	transport.Replier
	comparisonCount *atomic.Int64
}

func (r falseRangeReplier) Reply(message any) {
	switch reply := message.(type) {
	case *wire.RangeResults:
		reply.Results = slices.Repeat([]wire.RangeResult{wire.RangeEqual}, len(reply.Results))
		r.comparisonCount.Add(1)
	case *wire.InventoryReply:
		if occupancy := reply.Changes.Occupancy; occupancy != nil {
			for index := range occupancy.Cells {
				occupancy.Cells[index] = 0xff
			}
		}
	}
	r.Replier.Reply(message)
}

func TestEmptyNodeThatCallsRangesEqualIsBanned(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const recordCount = 1024
		var comparisonCount atomic.Int64
		// Only the first node gets records, so only the second is asked about them.
		nodes := mesh.StartNodes(2, func(config *node.Config) {
			config.WrapHandler = interceptRequests(func(request *transport.Request, next transport.Handler) {
				request.Replier = falseRangeReplier{request.Replier, &comparisonCount}
				next.HandleRequest(request)
			})
		})
		holder := nodes[0]
		history := testmesh.NewLedger(t, mesh.Signers, recordCount, recordCount, 1)
		storeInBatches(holder, history, history.Records)
		time.Sleep(time.Minute)
		var reply wire.Nodes
		holder.Exchange(&wire.FindNodes{Count: 8}, &reply)
		testmesh.RequireEqual(t, "presence of a comparison", comparisonCount.Load() > 0, true)
		testmesh.RequireEqual(t, "referral count", len(reply.Contacts), 0)
	})
}
