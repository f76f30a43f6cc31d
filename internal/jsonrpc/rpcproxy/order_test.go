package rpcproxy

import (
	"encoding/json"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
)

func TestBatchKeepsOrderOfCallsWithEffects(t *testing.T) {
	t.Parallel()
	geth, _ := testgeth.StartExtremeNode(t)
	key, err := crypto.GenerateKey()
	requireNoError(t, err)
	sender := crypto.PubkeyToAddress(key.PublicKey)
	var accounts struct{ Result [1]string }
	requireNoError(t, json.Unmarshal([]byte(postCall(t, geth.URL, "eth_accounts", "")), &accounts))
	assertContains(t, postCall(t, geth.URL, "eth_sendTransaction", `{"from":%q,"to":%q,"value":"0xde0b6b3a7640000"}`, accounts.Result[0], sender), `"result"`)
	// Nonce 0 is never sent, so these transactions stay in the pool.
	formatSendAndRead := func(nonce uint64, gasPrice int64) []string {
		transaction := types.MustSignNewTx(key, types.LatestSigner(params.AllDevChainProtocolChanges),
			&types.LegacyTx{Nonce: nonce, Gas: 100_000, GasPrice: big.NewInt(gasPrice * params.GWei), To: &common.Address{}})
		encoded, err := transaction.MarshalBinary()
		requireNoError(t, err)
		return []string{rpctest.FormatCall("eth_sendRawTransaction", `"%#x"`, encoded), rpctest.FormatCall("eth_getTransactionByHash", "%q", transaction.Hash())}
	}
	for deadline := time.Now().Add(time.Minute); strings.Contains(rpctest.PostRequest(t, geth.URL, formatSendAndRead(1, 10)[0]), `"error"`); {
		if time.Now().After(deadline) {
			t.Fatal("the sender was not funded")
		}
	}

	url := startEndpoint(t, rpctest.NewFetcher(nil), Options{URL: geth.URL}, rpc.Options{})
	for nonce := uint64(2); nonce < 52; nonce++ {
		calls := append(formatSendAndRead(nonce, 10), formatSendAndRead(nonce, 20)...)
		if reply := rpctest.PostRequest(t, url, "["+strings.Join(calls, ",")+"]"); strings.Contains(reply, `"error"`) || strings.Count(reply, `"result":{`) != 2 {
			t.Fatalf("nonce %d: got %s, expected both transactions to be accepted and found", nonce, reply)
		}
	}
}
