package serving_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestHeaderIsServedWithoutReadingItsPayload(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const dataSize, scrubInterval = 500_000, 5 * time.Second
		nodes, history := mesh.StartHolders(2, 1, dataSize)
		var reply wire.GetReply
		// The counter covers the whole process, so the request starts right after the scrub has read its batch.
		timing.SleepAligned(t.Context(), scrubInterval)
		synctest.Wait()
		countBefore := countReadBytes(t)
		nodes[0].Exchange(&wire.Get{Kind: content.KindHeader}, &reply)
		testmesh.RequireEqual(t, "header", reply.Envelope.Header, history.Blocks[0].Header)
		if count := countReadBytes(t) - countBefore; count >= dataSize {
			t.Errorf("the holder read %d bytes for a header", count)
		}
		nodes[0].Exchange(&wire.Get{Kind: content.KindBlock}, &reply)
		testmesh.RequireEqual(t, "payload size", reply.Layout.GetSize(), len(history.Records[0].Payload))
	})
}
