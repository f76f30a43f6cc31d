package browser

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

// witnessSet has the peers that have shown a valid checkpoint during one fetch, as in sdk/js/src/mesh/witnesses.ts.
type witnessSet struct {
	page      *EmulatedPage
	key       content.Key
	startTime time.Time
	// ended is nil until a query has started, and is closed when that ends.
	ended chan struct{}

	mutex sync.Mutex
	urls  map[string]bool
}

// addWitnesses returns the new number of witnesses.
func (w *witnessSet) addWitnesses(urls map[string]bool) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.Copy(w.urls, urls)
	return w.page.quorum.collectWitnesses(w.urls, w.startTime)
}

// runQuery asks for checkpoints until there are quorum witnesses.
func (w *witnessSet) runQuery(ctx context.Context, quorum int) error {
	if w.addWitnesses(nil) >= quorum {
		return nil
	}
	return w.page.pool.RunQuery(ctx, gatewayclient.Query{
		Path: "/v1/checkpoint", SizeLimit: gatewayclient.MaxControlSize,
		NeedsWitnesses: true, ProgressTimeout: client.DefaultTimeout,
		Accept: func(url string, response gatewayclient.Response) (isFinal bool, err error) {
			response.Status = http.StatusAccepted // It has no piece.
			seen := newEvidence()
			err = w.page.acceptResponse(w.key, url, response, seen)
			return w.addWitnesses(seen.witnesses) >= quorum, err
		},
	})
}

func (w *witnessSet) getPendingQuorum() int {
	return lookup.ComputeQuorum(len(w.page.quorum.candidates))
}

// startQuery runs the query for a non-final block in the background, and then calls onEnd.
func (w *witnessSet) startQuery(ctx context.Context, onEnd func()) {
	w.ended = make(chan struct{})
	go func() {
		defer close(w.ended)
		defer onEnd()
		_ = w.runQuery(ctx, w.getPendingQuorum()) // Without witnesses, the holder's word suffices.
	}()
}

// askEarly starts the query if the latest known checkpoint predicts a non-final block by number.
func (w *witnessSet) askEarly(ctx context.Context) {
	number, isByNumber := w.key.Reference.Number()
	finalCount := w.page.finalCount.Load()
	if isByNumber && finalCount > 0 && number >= finalCount && w.page.isAskingEarly.CompareAndSwap(false, true) {
		w.startQuery(ctx, func() { w.page.isAskingEarly.Store(false) })
	}
}

// waitForWitnesses is for a non-final block. It returns after at most checkpointWitnessTimeout.
func (w *witnessSet) waitForWitnesses(ctx context.Context) {
	if w.addWitnesses(nil) >= w.getPendingQuorum() {
		return
	}
	if w.ended == nil {
		w.startQuery(ctx, func() {})
	}
	select {
	case <-w.ended:
	case <-time.After(checkpointWitnessTimeout):
	}
}
