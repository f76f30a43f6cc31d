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
				requests.Go(func() {
					g.serveRequest(t.Context(), netip.Addr{}, path, func(result response) {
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
