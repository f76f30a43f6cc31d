package gatewayclient

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestNearSessionTakesOverFromAFarEntryNodeOnce(t *testing.T) {
	const sessionOpenTime = 150 * time.Millisecond
	slowEntry := scriptedConnection{10, 20_000, "valid"}
	for name, test := range map[string]struct {
		entryRoundTrip  time.Duration
		entry, session  scriptedConnection
		expectedLatency time.Duration
	}{
		"far entry node":  {230 * time.Millisecond, slowEntry, secondConnection, 310 * time.Millisecond},
		"no response yet": {230 * time.Millisecond, scriptedConnection{5, 0, "valid"}, secondConnection, 310 * time.Millisecond},
		"near entry node": {110 * time.Millisecond, slowEntry, secondConnection, time.Second},
		"small response":  {230 * time.Millisecond, scriptedConnection{5, 10_000, "valid"}, secondConnection, 500 * time.Millisecond},
		// The first session fails at 300 ms. The second one does not cancel the repeated request.
		"forging sessions": {230 * time.Millisecond, slowEntry, scriptedConnection{1, 1, "forged"}, 1300 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool([]string{"entry"}, http.DefaultClient)
			entry := pool.RankPeers()[0]
			entry.Connection = test.entry
			entry.roundTrip = test.entryRoundTrip
			entry.lastReceived = time.Now()
			openSession := func() { pool.ProbePeer(t.Context(), pool.AddSession(time.Now().String(), test.session)) }
			defer time.AfterFunc(sessionOpenTime, openSession).Stop()
			defer time.AfterFunc(3*sessionOpenTime, openSession).Stop()
			startTime := time.Now()
			err := pool.RunQuery(t.Context(), Query{Accept: acceptValid})
			if latency := time.Since(startTime); err != nil || latency != test.expectedLatency {
				t.Errorf("%s: error %v after %s, expected none after %s", name, err, latency, test.expectedLatency)
			}
		})
	}
}
