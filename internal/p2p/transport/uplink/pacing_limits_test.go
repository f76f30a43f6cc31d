package uplink

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh/property"
)

func TestTransfersBeyondThePacingLimitsLeaveWholeAndInOrder(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var s scheduler
		portCount := rapid.IntRange(1, 8).Draw(t, "portCount")
		size := rapid.SampledFrom([]int{transport.FragmentSize + 1, wire.MaxCreditSize}).Draw(t, "size")
		transferCount := min(maxPacedCount, maxPacedSize/size) + 20
		sentSizes := map[uint16]int{}
		addedCount, sentSize := 0, 0
		addTransfer := func() {
			s.addTransfer(&transfer{
				host: makeHost(0), port: uint16(addedCount % portCount), priority: PriorityInteractive,
				size: size, pacing: Pacing{max(1, transport.CountFragments(size)/2), time.Second / 2},
			})
			addedCount++
			if s.exceedsPacingLimits() {
				t.Fatalf("the limits are exceeded after %d transfers", addedCount)
			}
		}
		for range transferCount - 25 {
			addTransfer()
		}
		floodIndex := rapid.IntRange(0, 20).Draw(t, "floodIndex")
		runScheduler(&s, time.Hour, func(due batch, _ time.Duration) {
			port := due.transfer.port
			if due.offset != sentSizes[port]%size {
				t.Fatalf("offset for port %d is %d, expected %d", port, due.offset, sentSizes[port]%size)
			}
			sentSizes[port] += due.size
			sentSize += due.size
			for floodIndex--; floodIndex < 0 && addedCount < transferCount; {
				addTransfer()
			}
		})
		if sentSize != transferCount*size || s.transferCount != 0 {
			t.Fatalf("%d of %d bytes were sent, and %d transfers remain", sentSize, transferCount*size, s.transferCount)
		}
	})
}
