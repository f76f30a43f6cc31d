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
	for ; l.admitRequest(client, now); count++ {
		if shouldRelease {
			l.releaseRequest(client)
		}
	}
	return count
}

func TestEachHostGetsAShareOfTheLimits(t *testing.T) {
	for shouldRelease, total := range map[bool]int{true: burstSeconds * totalRequestsPerSecond, false: maxActiveRequests} {
		l, now := newLimits(), time.Now()
		for index := range hostShare {
			if count := countAdmitted(l, getPublicAddress(index), now, shouldRelease); count != total/hostShare {
				t.Errorf("host %d got %d requests, expected %d", index, count, total/hostShare)
			}
		}
		if l.admitRequest(getPublicAddress(hostShare), now) {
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
	if count := countAdmitted(l, getPublicAddress(1), now.Add(time.Second), true); count != totalRequestsPerSecond/hostShare || len(l.activeByHost) > 0 {
		t.Errorf("got %d requests in 1 s and %d tracked hosts, expected %d and 0", count, len(l.activeByHost), totalRequestsPerSecond/hostShare)
	}
}

func TestOnlyALocalProxyCanNameTheClient(t *testing.T) {
	forwarded := http.Header{"X-Forwarded-For": {"203.0.113.9", "203.0.113.8, 203.0.113.2"}}
	for expected, actual := range map[netip.Addr]netip.Addr{
		getPublicAddress(1):  findClientAddress(getPublicAddress(1), forwarded),
		getPublicAddress(2):  findClientAddress(netip.IPv6Loopback(), forwarded),
		netip.IPv6Loopback(): findClientAddress(netip.IPv6Loopback(), nil),
	} {
		if actual != expected {
			t.Errorf("got client %v, expected %v", actual, expected)
		}
	}
}
