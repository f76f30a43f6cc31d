package gatewayclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
)

// pooledConnection adds the two round trips of a handshake to a request that finds no idle connection.
type pooledConnection struct {
	slowStartConnection
	idle chan struct{}
}

func (c pooledConnection) SendRequest(ctx context.Context, request Request) (Response, error) {
	select {
	case <-c.idle:
	default:
		timing.Sleep(ctx, 2*c.roundTrip)
	}
	response, err := c.slowStartConnection.SendRequest(ctx, request)
	if err == nil {
		select {
		case c.idle <- struct{}{}:
		default:
		}
	}
	return response, err
}

// measureWithholding returns the p99 of queryCount concurrent queries to 8 entry nodes, of which 3 answer only probes.
func measureWithholding(t *testing.T, queryCount int, isNew bool) time.Duration {
	var latencies []time.Duration
	var requestCount atomic.Int64
	random := rand.New(rand.NewPCG(1, 0))
	for range 2400 / queryCount {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool(nil, http.DefaultClient)
			pool.ProbesFirst = true
			roles := random.Perm(8)
			for _, index := range random.Perm(8) {
				connection := slowStartConnection{time.Duration(60+24*index) * time.Millisecond, 3, &requestCount}
				if roles[index] < 3 {
					connection.flightCount = 0
				}
				pool.peers = append(pool.peers, &Peer{URL: fmt.Sprint(index), Connection: pooledConnection{connection, make(chan struct{}, maxIdleConnections)}})
			}
			if !isNew {
				for _, peer := range pool.peers {
					pool.ProbePeer(t.Context(), peer)
				}
				time.Sleep(30 * time.Second)
			}
			query, durations, start := pieceQuery, make([]time.Duration, queryCount), time.Now()
			query.SizeLimit = 1 << 20
			var queries sync.WaitGroup
			for index := range durations {
				queries.Go(func() {
					runQueries(pool, 1, query)
					durations[index] = time.Since(start)
				})
			}
			queries.Wait()
			latencies = append(latencies, durations...)
		})
	}
	slices.Sort(latencies)
	t.Logf("%.2f requests per query", float64(requestCount.Load())/float64(len(latencies)))
	return latencies[len(latencies)*99/100]
}

func TestOneQueryOfAnOpenClientPassesWithholdingEntryNodes(t *testing.T) {
	requireLatencyPromise(t, measureWithholding(t, 1, false))
}

func TestWithholdingEntryNodesMeetLatencyPromise(t *testing.T) {
	for _, test := range []struct {
		queryCount int
		isNew      bool
	}{{1, true}, {24, true}, {24, false}} {
		latency := measureWithholding(t, test.queryCount, test.isNew)
		knownissue.ExpectFailure(t, "F84", func(t testing.TB) { requireLatencyPromise(t, latency) })
	}
}

func requireLatencyPromise(t testing.TB, latency time.Duration) {
	t.Helper()
	if latency >= 2*time.Second {
		t.Errorf("the p99 is %v, expected under 2s", latency)
	}
}
