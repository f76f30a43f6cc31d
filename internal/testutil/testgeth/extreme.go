package testgeth

import (
	"context"
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

const receiptPollInterval = 20 * time.Millisecond

// listExtremeTransactions returns valid transactions with consecutive nonces,
// whose fields are at the limits of what consensus allows.
func listExtremeTransactions() []types.TxData {
	const gasLimit, gasPrice = 5_000_000, 10 * params.GWei
	maxWord := *new(uint256.Int).SetAllOne()
	emitEmptyLog, invalidOpcode := []byte{0x5f, 0x5f, 0xa0}, []byte{0xfe}
	return []types.TxData{
		&types.LegacyTx{Nonce: 0, Gas: gasLimit, GasPrice: big.NewInt(gasPrice), Data: emitEmptyLog},
		&types.AccessListTx{Nonce: 1, Gas: gasLimit, GasPrice: big.NewInt(gasPrice), To: &common.Address{}, AccessList: types.AccessList{{}, {StorageKeys: []common.Hash{{}, {}}}}},
		&types.DynamicFeeTx{Nonce: 2, Gas: gasLimit, GasFeeCap: big.NewInt(gasPrice), GasTipCap: big.NewInt(gasPrice), Data: invalidOpcode},
		&types.SetCodeTx{Nonce: 3, Gas: gasLimit, GasFeeCap: uint256.NewInt(gasPrice), GasTipCap: uint256.NewInt(gasPrice), AuthList: []types.SetCodeAuthorization{
			{}, {V: 27}, {ChainID: maxWord, Nonce: math.MaxUint64, V: math.MaxUint8, R: maxWord, S: maxWord},
		}},
	}
}

// StartExtremeNode returns a developer-mode node with only the eth API, and its
// block count. It has mined transactions with unusual but valid field values. The
// last block has authorizations whose yParity is 27 and 255.
func StartExtremeNode(t testing.TB, flags ...string) (node *Node, blockCount uint64) {
	t.Helper()
	node = createNode(t)
	node.Start(t, append([]string{"--dev", "--http.api", "eth"}, flags...)...)
	client, err := rpc.Dial(node.URL)
	requireNoError(t, err)
	defer client.Close()
	key, err := crypto.GenerateKey()
	requireNoError(t, err)
	var accounts []common.Address
	requireNoError(t, client.Call(&accounts, "eth_accounts"))
	mineTransaction(t, client, "eth_sendTransaction", map[string]any{"from": accounts[0], "to": crypto.PubkeyToAddress(key.PublicKey), "value": hexutil.Uint64(params.Ether)})
	for _, fields := range listExtremeTransactions() {
		encoded, err := types.MustSignNewTx(key, types.LatestSigner(params.AllDevChainProtocolChanges), fields).MarshalBinary()
		requireNoError(t, err)
		blockCount = mineTransaction(t, client, "eth_sendRawTransaction", hexutil.Bytes(encoded)) + 1
	}
	return node, blockCount
}

// mineTransaction sends a transaction with method, and returns the number of its block.
func mineTransaction(t testing.TB, client *rpc.Client, method string, transaction any) uint64 {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	var hash common.Hash
	for {
		// The transaction pool can still have the previous block's balances when a receipt is served.
		err := client.CallContext(ctx, &hash, method, transaction)
		if err == nil {
			break
		}
		if !timing.Sleep(ctx, receiptPollInterval) {
			t.Fatalf("%s failed for %s: %v", method, startTimeout, err)
		}
	}
	for {
		var receipt *types.Receipt
		err := client.CallContext(ctx, &receipt, "eth_getTransactionReceipt", hash)
		if err == nil && receipt != nil {
			return receipt.BlockNumber.Uint64()
		}
		if !timing.Sleep(ctx, receiptPollInterval) {
			t.Fatalf("transaction %s was not mined within %s: %v", hash, startTimeout, err)
		}
	}
}

func requireNoError(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}
