package rpc

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
)

func TestLogQueryAboveALimitSuggestsARangeWithinIt(t *testing.T) {
	for name, test := range map[string]struct {
		dataSize int
		interval time.Duration
		expected string
	}{
		// 12 blocks have 96 MB of JSON.
		"size":    {4_000_000, time.Second, "narrow the block range or the filter. Try with this block range [0x1, 0xc]."},
		"timeout": {1, 70 * time.Second, "timeout of 4m0s. Try with this block range [0x1, 0x3]."},
	} {
		fetcher := createLogFetcher(t, slices.Repeat([]int{test.dataSize}, 15)...)
		synctest.Test(t, func(t *testing.T) {
			fetcher.InterceptFetch = func(ctx context.Context, kind content.Kind, reference content.Reference) error {
				if number, isByNumber := reference.Number(); isByNumber && kind == content.KindHeader && number < 14 {
					timing.Sleep(ctx, test.interval)
				}
				return ctx.Err()
			}
			request := createRequest(rpctest.FormatCall("eth_getLogs", `{"fromBlock":"0x1","toBlock":"0xe"}`))
			if reply := serveRequest(createHandler(t, fetcher, Options{}), request).Body.String(); !strings.Contains(reply, test.expected) {
				t.Errorf("%s: got %.300s, expected %q", name, reply, test.expected)
			}
		})
	}
}
