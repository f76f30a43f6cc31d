package gateway

import (
	"net/http"
	"net/netip"
	"testing"
	"time"
)

// getPublicAddress returns an address that the tests never contact.
func getPublicAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{203, 0, 113, byte(index)})
}

func countAdmitted(l *limits, client netip.Addr, now time.Time, shouldRelease bool) (count int) {
	for ; l.admitFetch(client, now); count++ {
		if shouldRelease {
			l.fetches.release(client, 1)
		}
	}
	return count
}

func TestEachHostGetsAShareOfTheLimits(t *testing.T) {
	for shouldRelease, total := range map[bool]int{true: burstSeconds * fetchesPerSecond, false: maxFetchCount} {
		l, now := newLimits(), time.Now()
		for index := range hostShare {
			if count := countAdmitted(l, getPublicAddress(index), now, shouldRelease); count != total/hostShare {
				t.Errorf("host %d got %d requests, expected %d", index, count, total/hostShare)
			}
		}
		if l.admitFetch(getPublicAddress(hostShare), now) {
			t.Errorf("admitted more than %d requests in total", total)
		}
		if count := countAdmitted(newLimits(), netip.IPv6Loopback(), now, shouldRelease); count != total {
			t.Errorf("loopback got %d requests, expected %d", count, total)
		}
	}
}

func TestRateLimitRefills(t *testing.T) {
	l, now := newLimits(), time.Now()
	countAdmitted(l, getPublicAddress(1), now, true)
	if count := countAdmitted(l, getPublicAddress(1), now.Add(time.Second), true); count != fetchesPerSecond/hostShare || len(l.fetches.usedByHost) > 0 {
		t.Errorf("got %d requests in 1 s and %d tracked hosts, expected %d and 0", count, len(l.fetches.usedByHost), fetchesPerSecond/hostShare)
	}
}

func TestOnlyALocalOrTrustedProxyCanNameTheClient(t *testing.T) {
	forwarded := http.Header{"X-Forwarded-For": {"203.0.113.9", "203.0.113.8, 203.0.113.2"}}
	trusted := []netip.Prefix{netip.MustParsePrefix("203.0.113.0/30")}
	for index, test := range []struct{ actual, expected netip.Addr }{
		{findClientAddress(getPublicAddress(1), forwarded, nil), getPublicAddress(1)},
		{findClientAddress(netip.IPv6Loopback(), forwarded, nil), getPublicAddress(2)},
		{findClientAddress(netip.IPv6Loopback(), nil, nil), netip.IPv6Loopback()},
		{findClientAddress(getPublicAddress(1), forwarded, trusted), getPublicAddress(8)},
		{findClientAddress(netip.IPv6Loopback(), forwarded, trusted), getPublicAddress(8)},
		{findClientAddress(getPublicAddress(4), forwarded, trusted), getPublicAddress(4)},
		{findClientAddress(getPublicAddress(1), http.Header{"X-Forwarded-For": {"203.0.113.9, unknown"}}, trusted), getPublicAddress(1)},
		{findClientAddress(getPublicAddress(1), http.Header{"X-Forwarded-For": {"203.0.113.9:4711, [::1]:80, [::1]"}}, trusted), getPublicAddress(9)},
	} {
		if test.actual != test.expected {
			t.Errorf("case %d: got client %v, expected %v", index, test.actual, test.expected)
		}
	}
}

func TestOneHostCannotTakeAllBuffersOrOpenRequests(t *testing.T) {
	l := newLimits()
	if !l.bufferedBytes.tryAcquire(getPublicAddress(1), maxReservedBytes) || l.bufferedBytes.tryAcquire(getPublicAddress(1), 1) ||
		!l.bufferedBytes.tryAcquire(getPublicAddress(2), maxBufferedBytes/hostShare) {
		t.Error("expected the largest piece and nothing more for one host, and a share for another")
	}
	openCount := 0
	for l.openRequests.tryAcquire(getPublicAddress(1), 1) {
		openCount++
	}
	if openCount != maxOpenRequestsPerHost || !l.openRequests.tryAcquire(getPublicAddress(2), 1) {
		t.Errorf("one host opened %d requests, expected %d and room for another host", openCount, maxOpenRequestsPerHost)
	}
}
