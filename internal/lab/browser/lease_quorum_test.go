package browser

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
)

// delayingTransport answers with a lease version after the delay of the request's host.
type delayingTransport map[string]time.Duration

func (d delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case <-time.After(d[request.URL.Host]):
		reply := content.Reply{Envelope: content.Envelope{LeaseVersion: 1}}
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/vnd.nuvola.reply"}}, Body: io.NopCloser(bytes.NewReader(reply.Encode()))}, nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func TestEmulatedPageWaitsForAQuorumOfEntryNodes(t *testing.T) {
	for _, test := range []struct {
		nearCount        int
		farDelay         time.Duration
		minHold, maxHold time.Duration
	}{
		{8, time.Minute, time.Millisecond, time.Millisecond},
		{4, time.Minute, time.Millisecond, replacementDelay + time.Millisecond},
		{2, time.Second, time.Second, time.Second},
		{2, time.Minute, maxHoldDuration, maxHoldDuration},
	} {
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
			signers := commitment.NewPolicyTracker(commitmenttest.NewSigners(1).Network.Policy(), nil)
			quorum, startTime := newLeaseQuorum(signers, pool), time.Now()
			pool.SendProbe = quorum.sendProbe
			quorum.askCandidates(t.Context(), false)
			synctest.Wait()
			err := quorum.holdOutcome(t.Context())
			if elapsed := time.Since(startTime); err != nil || elapsed < test.minHold || elapsed > test.maxHold {
				t.Errorf("%+v: the hold took %v, error %v", test, elapsed, err)
			}
		})
	}
}
