package browser

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

// These are the constants of query.ts and witnesses.ts in sdk/js/src/mesh, which give their reasons.
const (
	maxWitnessAge   = time.Second
	witnessLeadTime = maxWitnessAge / 2
)

// witnessSet has the peers that have shown a valid checkpoint during one fetch, as in sdk/js/src/mesh/witnesses.ts.
type witnessSet struct {
	page      *EmulatedPage
	key       content.Key
	startTime time.Time

	mutex sync.Mutex
	// askTimes has the start of the latest query that each URL has answered.
	askTimes map[string]time.Time
	// arrivalTime is when the piece has arrived, or is expected to.
	arrivalTime time.Time
	// ended is nil until a query has started at queryTime, and is closed when that ends.
	ended     chan struct{}
	queryTime time.Time
}

func newWitnessSet(page *EmulatedPage, key content.Key) *witnessSet {
	return &witnessSet{page: page, key: key, startTime: time.Now(), askTimes: map[string]time.Time{}}
}

// addWitnesses returns the new number of recent witnesses.
func (w *witnessSet) addWitnesses(urls map[string]bool, askTime time.Time) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for url := range urls {
		if askTime.After(w.askTimes[url]) {
			w.askTimes[url] = askTime
		}
	}
	return w.countRecent()
}

// countRecent requires the mutex.
func (w *witnessSet) countRecent() int {
	oldestTime := w.arrivalTime.Add(-maxWitnessAge)
	recent := map[string]bool{}
	for url, askTime := range w.askTimes {
		if !askTime.Before(oldestTime) {
			recent[url] = true
		}
	}
	return w.page.quorum.collectWitnesses(recent, w.startTime.Add(max(oldestTime.Sub(w.startTime), 0)))
}

// runQuery asks for checkpoints until there are quorum witnesses.
func (w *witnessSet) runQuery(ctx context.Context, quorum int) error {
	askTime := time.Now()
	if w.addWitnesses(nil, askTime) >= quorum {
		return nil
	}
	return w.page.pool.RunQuery(ctx, gatewayclient.Query{
		Path: "/v1/checkpoint", SizeLimit: gatewayclient.MaxControlSize,
		NeedsWitnesses: true, StartsNoLookup: true, ProgressTimeout: client.DefaultTimeout,
		Accept: func(url string, response gatewayclient.Response) (isFinal bool, err error) {
			response.Status = http.StatusAccepted // It has no piece.
			seen := newEvidence()
			err = w.page.acceptResponse(w.key, url, response, seen)
			return w.addWitnesses(seen.witnesses, askTime) >= quorum, err
		},
	})
}

// askWitnesses returns nil if there are enough witnesses for a non-final
// piece of arrivalTime, or else a channel that is closed when the query for them ends.
func (w *witnessSet) askWitnesses(ctx context.Context, arrivalTime time.Time) <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.arrivalTime = arrivalTime
	quorum := lookup.ComputeQuorum(len(w.page.quorum.candidates))
	if w.countRecent() >= quorum {
		return nil
	}
	if w.ended != nil && arrivalTime.Sub(w.queryTime) <= maxWitnessAge {
		return w.ended
	}
	ended := make(chan struct{})
	w.ended = ended
	w.queryTime = time.Now()
	go func() {
		defer close(ended)
		_ = w.runQuery(ctx, quorum) // Without witnesses, the holder's word suffices.
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.ended == ended {
			w.ended = nil
		}
	}()
	return ended
}

// askEarly asks if the latest known checkpoint predicts a non-final block by number, which arrives within remaining.
func (w *witnessSet) askEarly(ctx context.Context, remaining time.Duration) {
	number, isByNumber := w.key.Reference.Number()
	finalCount := w.page.quorum.finalCount.Load()
	if isByNumber && finalCount > 0 && number >= finalCount && remaining <= witnessLeadTime {
		w.askWitnesses(ctx, time.Now().Add(remaining))
	}
}

// waitForWitnesses is for a non-final block. It returns after at most checkpointWitnessTimeout.
func (w *witnessSet) waitForWitnesses(ctx context.Context) {
	if ended := w.askWitnesses(ctx, time.Now()); ended != nil {
		select {
		case <-ended:
		case <-time.After(checkpointWitnessTimeout):
		}
	}
}
