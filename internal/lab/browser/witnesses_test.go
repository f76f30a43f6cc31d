package browser

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
)

// delayingTransport answers with an empty page after the delay of the request's host.
type delayingTransport map[string]time.Duration

func (d delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case <-time.After(d[request.URL.Host]):
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/vnd.nuvola.reply"}}, Body: http.NoBody}, nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func TestEmulatedPageWaitsForAMajorityOfEntryNodes(t *testing.T) {
	for _, test := range []struct {
		nearCount          int
		farDelay, expected time.Duration
	}{{5, time.Minute, time.Millisecond}, {4, time.Second, time.Second}, {4, time.Minute, maxHoldDuration}} {
		synctest.Test(t, func(t *testing.T) {
			var urls []string
			delays := delayingTransport{}
			for index := range 8 {
				host := fmt.Sprintf("entry-%d.test", index)
				if urls, delays[host] = append(urls, "http://"+host), test.farDelay; index < test.nearCount {
					delays[host] = time.Millisecond
				}
			}
			pool := gatewayclient.NewPool(urls, &http.Client{Transport: delays})
			round, startTime := newWitnessRound("0x00", pool), time.Now()
			pool.SendProbe = round.sendProbe
			round.advanceRequests(t.Context())
			synctest.Wait()
			if err := round.holdOutcome(t.Context()); err != nil || time.Since(startTime) != test.expected {
				t.Errorf("%+v: the hold took %v, error %v", test, time.Since(startTime), err)
			}
		})
	}
}
