package signer

import (
	"encoding/json"
	"math/big"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/history/source/ethrpc"
)

// The endpoint has one block, which is not final and has a timestamp in 1970.
func TestSignerCommitsOldHeadOfRPCSourceUnlessItIsSyncing(t *testing.T) {
	head := &types.Header{Number: new(big.Int), Difficulty: new(big.Int)}
	for syncStatus, expected := range map[string]error{
		`false`: nil, `null`: nil, `{"highestBlock":"0x0"}`: errOutdated, `{"highestBlock":"0x1"}`: errOutdated, `{"highestBlock":"0x2"}`: errOutdated,
	} {
		t.Run(syncStatus, func(t *testing.T) {
			results := map[string]any{"eth_blockNumber": "0x0", "eth_getHeaderByNumber": head, "eth_getBlockByNumber": head, "eth_syncing": json.RawMessage(syncStatus)}
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				var call struct {
					ID     int
					Method string
				}
				_ = json.NewDecoder(request.Body).Decode(&call)
				httpio.WriteJSON(writer, http.StatusOK, map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": results[call.Method]})
			}))
			t.Cleanup(server.Close)
			source, err := ethrpc.Open(t.Context(), server.URL, ethrpc.Options{Confirmations: new(uint64(64))})
			expectError(t, err, nil)
			_, configs := createConfigs(t)
			configs[0].Source = source
			s, _ := startService(t, configs[0])
			expectError(t, s.follower.Poll(t.Context()), nil)
			expectDecision(t, s, buildProposal(nil, []commitment.Hash{head.Hash()}), expected)
			if isReady := s.getStatus().Ready; isReady != (expected == nil) {
				t.Errorf("ready is %t with decision %v", isReady, expected)
			}
		})
	}
}
