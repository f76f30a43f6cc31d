package replay

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

const (
	// liveOwnerCount of a record's 17 owners remain after an outage of 30%.
	liveOwnerCount = 12
	// A packet carries packetDataSize bytes of a piece, and packetOverhead bytes of IP, UDP and transport headers
	// and authentication tag. They are fixed here, so that floors stay comparable between releases.
	packetDataSize = 1171
	packetOverhead = 57
)

// computeWireSize returns the bytes that encodedSize bytes of a piece occupy on a link.
func computeWireSize(encodedSize uint64) int64 {
	packetCount := (encodedSize + packetDataSize - 1) / packetDataSize
	return int64(encodedSize + packetCount*packetOverhead)
}

// computeFloor returns the latency of entry without loss, failure or computation,
// with a referrer and a gateway in the client's region, and the nearest live owner.
func (d *device) computeFloor(entry *history.Entry) time.Duration {
	// After the referral, a header or an item takes one exchange with the owner, and a payload two.
	localCount, ownerCount := time.Duration(1), time.Duration(2)
	switch isHeader := entry.Kind == workload.KindHeader; {
	case entry.Outcome == history.NotYetAvailable, isHeader && entry.IsRecent():
		// Any node can keep the checkpoint and a day of headers, and so answer in place of a referral.
		ownerCount = 0
	case isHeader, entry.Kind == workload.KindItem:
		ownerCount = 1
	}
	accessCount := localCount + ownerCount
	if d.IsBrowser() {
		// The page asks a gateway, after the TCP and TLS handshakes if it is new.
		if accessCount = 1; entry.IsNewClient {
			accessCount = 3
		}
		if ownerCount == 0 {
			localCount = 0 // The gateway has the answer.
		}
		localCount += accessCount
	}
	return localCount*d.getLocalRoundTrip() + ownerCount*d.drawOwnerRoundTrip(*entry.Number) +
		accessCount*d.linkConfig.AccessRTT + d.linkConfig.ComputeDownloadTime(computeWireSize(entry.EncodedBytes))
}

// drawOwnerRoundTrip returns the round trip to the nearest live owner of a block. Placement ignores
// regions, so owners that are drawn from the block's number have the distribution of the real ones.
func (d *device) drawOwnerRoundTrip(number uint64) time.Duration {
	random, shortest := rand.New(rand.NewPCG(number, 3)), time.Duration(math.MaxInt64)
	for range liveOwnerCount {
		owner := netip.AddrFrom4([4]byte{127, 0, 0, byte(random.IntN(netsim.RegionCycleLength))})
		shortest = min(shortest, d.linkConfig.GetRoundTrip(d.PublicAddress, owner))
	}
	return shortest
}
