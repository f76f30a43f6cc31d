package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
)

// delayingBackend counts its lookups, and answers after the delay for the block's number.
type delayingBackend struct {
	checkingBackend
	lookupCount *atomic.Int64
	getDelay    func(number uint64) time.Duration
}

func (b delayingBackend) FetchReply(_ context.Context, key content.Key, _ func(fetch.Segment)) (*content.Reply, error) {
	b.lookupCount.Add(1)
	number, _ := key.Reference.Number()
	time.Sleep(b.getDelay(number))
	return new(content.Reply), nil
}

func TestGatewayStartsFewLookupsWhileMostAreLate(t *testing.T) {
	t.Run("one local host", func(t *testing.T) { checkLookupCounts(t, func(int) netip.Addr { return netip.Addr{} }) })
	t.Run("200 public hosts", func(t *testing.T) {
		checkLookupCounts(t, func(number int) netip.Addr { return netip.AddrFrom4([4]byte{1, byte(number % 200), 3, 4}) })
	})
}

func checkLookupCounts(t *testing.T, getClient func(number int) netip.Addr) {
	const requestsPerSecond = 40
	synctest.Test(t, func(t *testing.T) {
		var lookupCount, slowPercent atomic.Int64
		g := createGateway(1)
		g.config.Backend = delayingBackend{checkingBackend{t}, &lookupCount, func(number uint64) time.Duration {
			if int64(number*37%100) < slowPercent.Load() {
				return 2 * time.Second
			}
			return 200 * time.Millisecond
		}}
		var requests sync.WaitGroup
		defer requests.Wait()
		number := 0
		// sendRequests returns the lookups that started meanwhile.
		sendRequests := func(seconds int) int64 {
			lookupCount.Store(0)
			for range seconds * requestsPerSecond {
				number++
				path := fmt.Sprint("/v1/header/", number)
				client := getClient(number)
				requests.Go(func() {
					g.serveRequest(t.Context(), client, path, func(result response) {
						if result.status != http.StatusOK && result.status != http.StatusTooManyRequests {
							t.Errorf("%s has status %d", path, result.status)
						}
					})
				})
				time.Sleep(time.Second / requestsPerSecond)
			}
			return lookupCount.Load()
		}
		slowPercent.Store(30)
		if count := sendRequests(10); count != 10*requestsPerSecond {
			t.Errorf("%d lookups started while 30%% were late, expected all", count)
		}
		slowPercent.Store(100)
		sendRequests(3)
		if count := sendRequests(30); count > 30*requestsPerSecond/8 {
			t.Errorf("%d lookups started while all were late, expected at most an eighth of the requests", count)
		}
		slowPercent.Store(0)
		sendRequests(3)
		if count := sendRequests(5); count != 5*requestsPerSecond {
			t.Errorf("%d lookups started from 3 s after the overload, expected all", count)
		}
	})
}

func TestLateLookupsOfOneHostDoNotRefuseAnother(t *testing.T) {
	const firstLateNumber = 1000
	synctest.Test(t, func(t *testing.T) {
		g := createGateway(1)
		g.config.Backend = delayingBackend{checkingBackend{t}, new(atomic.Int64), func(number uint64) time.Duration {
			if number >= firstLateNumber {
				return 3 * time.Second // That is a search for a block whose owners are silent.
			}
			return 200 * time.Millisecond
		}}
		var requests sync.WaitGroup
		var refusedCount atomic.Int64
		for index := range 600 {
			requests.Go(func() {
				path := fmt.Sprint("/v1/header/", firstLateNumber+index)
				g.serveRequest(t.Context(), netip.MustParseAddr("1.2.3.4"), path, func(response) {})
			})
			time.Sleep(25 * time.Millisecond)
			if index%10 == 0 {
				requests.Go(func() {
					path := fmt.Sprint("/v1/header/", index)
					g.serveRequest(t.Context(), netip.MustParseAddr("5.6.7.8"), path, func(result response) {
						if result.status != http.StatusOK {
							refusedCount.Add(1)
						}
					})
				})
			}
			time.Sleep(25 * time.Millisecond)
		}
		requests.Wait()
		if refusedCount.Load() > 0 {
			t.Errorf("%d of 60 requests for available blocks were refused, expected none", refusedCount.Load())
		}
	})
}
