package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
)

func TestBudgetNeverOverflowsOrDeadlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := new(memoryBudget)
		var requests sync.WaitGroup
		for seed := range uint64(200) {
			requests.Go(func() {
				account, random := &memoryAccount{budget: budget}, rand.New(rand.NewPCG(seed, 0))
				defer account.releaseAll()
				var blocks sync.WaitGroup
				defer blocks.Wait()
				for range 1 + random.IntN(8) {
					sizes := []int{fetchSizeEstimate, random.IntN(2 * budgetSize >> random.IntN(8)), random.IntN(budgetSize / 8)}
					blocks.Go(func() {
						reserved := &reservation{account: account}
						for _, size := range sizes {
							if err := reserved.setSize(t.Context(), size); err != nil {
								t.Error(err)
							}
							budget.mutex.Lock()
							if sharedSize := budget.getSharedSize(); sharedSize > budgetSize {
								t.Errorf("%d bytes are reserved", sharedSize)
							}
							budget.mutex.Unlock()
							time.Sleep(time.Duration(size % 1000))
						}
					})
				}
			})
		}
		requests.Wait()
		if budget.usedSize != 0 || budget.exempt != nil || len(budget.waiters) > 0 {
			t.Errorf("the idle budget is %+v", budget)
		}
	})
}

func TestFullBudgetGivesRetryableError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := new(memoryBudget)
		for index, expected := range []error{nil, nil, errBusy} {
			if err := (&reservation{account: &memoryAccount{budget: budget}}).setSize(t.Context(), budgetSize); !errors.Is(err, expected) {
				t.Errorf("reservation %d: error = %v, expected %v", index, err, expected)
			}
		}
	})
}

func TestRequestForOneBlockPassesWaitingLogQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetcher := createLogFetcher(t, slices.Repeat([]int{1}, 100)...)
		fetcher.InterceptFetch = func(_ context.Context, kind content.Kind, _ content.Reference) error {
			if kind == content.KindBlock {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		}
		handler := createHandler(t, fetcher, Options{})
		var queries sync.WaitGroup
		defer queries.Wait()
		for range 40 {
			queries.Go(func() { serveRequest(handler, createRequest(rpctest.FormatCall("eth_getLogs", `{"fromBlock":"0x0"}`))) })
		}
		synctest.Wait()
		start := time.Now()
		reply := serveRequest(handler, createRequest(rpctest.FormatCall("eth_getBlockByNumber", `"0x1",true`))).Body.String()
		if !strings.Contains(reply, `"number":"0x1"`) || time.Since(start) > 0 {
			t.Errorf("got %.200s after %v", reply, time.Since(start))
		}
	})
}

// connectionWriter is an http.ResponseWriter with the deadlines of a connection.
type connectionWriter struct{ net.Conn }

func (connectionWriter) Header() http.Header { return http.Header{} }
func (connectionWriter) WriteHeader(int)     {}

func TestClientThatStopsReadingIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, _ := net.Pipe()
		start := time.Now()
		if _, err := (progressWriter{connectionWriter{connection}}).Write([]byte("{}")); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(start) >= maxBudgetWait {
			t.Errorf("error = %v after %v", err, time.Since(start))
		}
	})
}
