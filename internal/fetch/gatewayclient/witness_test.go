package gatewayclient

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// measureWitnessTime returns the time until 3 peers have answered. Peers are ranked by their index in
// isLive, and have a round trip of about 50 ms.
func measureWitnessTime(t *testing.T, isLive []bool, startsNoLookup bool) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(nil, http.DefaultClient)
		for index := range isLive {
			var connection Connection = scriptedConnection{}
			if isLive[index] {
				connection = liveConnection(func(context.Context, Request) (Response, error) {
					return validResponse, nil
				})
			}
			pool.AddSession(fmt.Sprint(index), connection).roundTrip = time.Duration(50+index) * time.Millisecond
		}
		startTime := time.Now()
		answerCount := 0
		err := pool.RunQuery(t.Context(), Query{
			NeedsWitnesses: true, StartsNoLookup: startsNoLookup,
			Accept: func(string, Response) (bool, error) {
				answerCount++
				return answerCount == witnessCount, nil
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		duration = time.Since(startTime)
	})
	return duration
}

func TestSilentWitnessesAreReplacedInOneRoundTrip(t *testing.T) {
	const maxDuration = 150 * time.Millisecond // One timeout and one round trip.
	for _, isLive := range [][]bool{
		{false, true, true, true, true, true, true, true},
		{false, true, true, false, false, true, true, true},
		{false, false, true, false, true, false, true, true},
	} {
		duration := measureWitnessTime(t, isLive, true)
		t.Logf("%v: %v, and %v with probes first", isLive, duration, measureWitnessTime(t, isLive, false))
		if duration > maxDuration {
			t.Errorf("%v: the witnesses took %v, expected at most %v", isLive, duration, maxDuration)
		}
	}
}
