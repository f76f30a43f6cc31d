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
	if size := admitted.sumIncoming(netip.AddrPort{}, now.Add(time.Hour)).Total; size != received.size {
		t.Fatalf("%d bytes count as incoming, expected %d", size, received.size)
	}
}

func TestBufferedBytesOfOneSubnetDoNotEndOtherTransfers(t *testing.T) {
	first, neighbor := &claim{from: netip.MustParseAddrPort("198.19.0.1:1")}, &claim{from: netip.MustParseAddrPort("198.19.0.2:1")}
	other := &claim{from: netip.MustParseAddrPort("198.19.1.1:1")}
	admitted := admission{claims: map[*claim]struct{}{first: {}, neighbor: {}, other: {}}}
	if !admitted.chargeBufferedBytes(first, maxBufferedBytes/2) {
		t.Error("the largest record was ended")
	}
	if admitted.chargeBufferedBytes(neighbor, maxBufferedBytes/3) {
		t.Error("one subnet may buffer over 75% of maxBufferedBytes")
	}
	if !admitted.chargeBufferedBytes(other, 2*MaxBatchSize) {
		t.Error("the transfer of another subnet was ended")
	}
}
