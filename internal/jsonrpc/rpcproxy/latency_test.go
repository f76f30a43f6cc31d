package rpcproxy

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
)

// delayedTransport is a callTransport in memory, so that its round trip can pass in virtual time.
type delayedTransport struct {
	handler   http.Handler
	roundTrip time.Duration
}

func (d delayedTransport) exchangeMessages(ctx context.Context, request []byte, readReply func(io.Reader) error) error {
	if !timing.Sleep(ctx, d.roundTrip) {
		return ctx.Err()
	}
	recorder := httptest.NewRecorder()
	d.handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(request)))
	return readReply(recorder.Body)
}

func (delayedTransport) closeIdleConnections() {}

func TestDistantUpstreamServesLogsOfADayOfUncommittedBlocks(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 7201}) // Each has one log.
	replies, logs := createChainReplies(t, blocks)
	replies["eth_getLogs"] = encodeJSON(t, logs[1:])
	handler := serveCalls(func(request []byte) []byte {
		// replyTable compares all prefixes, which is too slow for this many.
		call, _, _ := parseMessage(request)
		prefix, _, _ := strings.Cut(strings.TrimSuffix(call.Method+string(call.Params), "]"), ",")
		if _, exists := replies[prefix]; !exists {
			prefix = call.Method
		}
		return replyTable{prefix: replies[prefix]}.formatReply(request)
	})
	queryLogs := func(roundTrip time.Duration) (answer reply) {
		synctest.Test(t, func(t *testing.T) {
			proxy, err := New(rpctest.NewFetcher(blocks[:1]), Options{URL: "http://upstream.invalid", Methods: []string{DefaultMethods}})
			requireNoError(t, err)
			proxy.upstream.calls = delayedTransport{handler, roundTrip}
			answer = (&call{Proxy: proxy, method: "eth_getLogs"}).routeCall(t.Context(), []byte(`[{"fromBlock":"0x1","toBlock":"0x1c20"}]`))
			if answer.err == nil && string(answer.result) != replies["eth_getLogs"] {
				t.Errorf("at a round trip of %s, got %.200s, expected the upstream's logs", roundTrip, answer.result)
			} else if answer.err != nil {
				assertContains(t, answer.err.Error(), context.DeadlineExceeded.Error())
			}
		})
		return answer
	}
	requireNoError(t, queryLogs(150*time.Millisecond).err)
	distant := queryLogs(300 * time.Millisecond)
	knownissue.ExpectFailure(t, "F261", func(t testing.TB) { requireNoError(t, distant.err) })
}
