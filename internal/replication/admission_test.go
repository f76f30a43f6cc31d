package replication

import (
	"net/netip"
	"testing"
	"time"
)

func TestReceivedBatchCountsUntilItIsStored(t *testing.T) {
	now := time.Unix(1, 0)
	stalled, received := &claim{size: 1, expiry: now}, &claim{size: 2, expiry: now}
	admitted := admission{claims: map[*claim]struct{}{stalled: {}, received: {}}}
	admitted.retainClaim(received)
	if size, _ := admitted.sumIncoming(netip.AddrPort{}, now.Add(time.Hour)); size != received.size {
		t.Fatalf("%d bytes count as incoming, expected %d", size, received.size)
	}
}
