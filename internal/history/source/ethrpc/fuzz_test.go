package ethrpc

import (
	"encoding/json"
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"

	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// fixedReplies answers every method for a block or its receipts with the same JSON.
type fixedReplies struct{ block, receipts json.RawMessage }

func (r *fixedReplies) BlockNumber() hexutil.Uint64                    { return 0 }
func (r *fixedReplies) GetRawBlock(string) json.RawMessage             { return r.block }
func (r *fixedReplies) GetBlockByNumber(string, bool) json.RawMessage  { return r.block }
func (r *fixedReplies) GetRawReceipts(string) json.RawMessage          { return r.receipts }
func (r *fixedReplies) GetBlockReceipts(string) json.RawMessage        { return r.receipts }
func (r *fixedReplies) GetTransactionReceipt(string) json.RawMessage   { return r.receipts }
func (r *fixedReplies) GetRawTransactionByHash(string) json.RawMessage { return r.receipts }

func connectReplies(t testing.TB, block, receipts []byte) *Source {
	server, replies := rpc.NewServer(), &fixedReplies{block, receipts}
	target, _ := parseEndpoint("http://127.0.0.1")
	sender, err := newCaller(t.Context(), target)
	if err := errors.Join(err, server.RegisterName("eth", replies), server.RegisterName("debug", replies)); err != nil {
		t.Fatal(err)
	}
	sender.client, sender.attemptCount = rpc.DialInProc(server), 1
	t.Cleanup(server.Stop)
	t.Cleanup(sender.closeConnections)
	return &Source{caller: sender}
}

func encodeJSON(t testing.TB, value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

// FuzzReplies checks that no reply causes a panic or yields a block that does not verify.
func FuzzReplies(f *testing.F) {
	seed := eratest.GenerateBlocks(f, eratest.Chain{BlockCount: 1})[0]
	decoded, _ := ethjson.DecodeBlock(seed)
	decodedReceipts, _ := ledger.DecodeReceipts(seed.Receipts)
	rawBlock, _ := rlp.EncodeToBytes(decoded)
	rawReceipt, _ := rlp.EncodeToBytes(decodedReceipts[0])
	block, _ := ethjson.FormatBlock(seed, true)
	receipts, _ := ethjson.FormatReceipts(seed, nil)
	for _, replies := range [][2]any{{block, receipts}, {block, receipts[0]}, {hexutil.Bytes(rawBlock), []hexutil.Bytes{rawReceipt}}} {
		block, receipts := encodeJSON(f, replies[0]), encodeJSON(f, replies[1])
		if _, err := connectReplies(f, block, receipts).ReadBlock(f.Context(), 0); err != nil {
			f.Fatalf("a seed is invalid: %v", err)
		}
		f.Add(block, receipts)
	}
	f.Fuzz(func(t *testing.T, block, receipts []byte) {
		if !json.Valid(block) || !json.Valid(receipts) {
			return
		}
		opened := connectReplies(t, block, receipts)
		if extent, err := opened.GetExtent(t.Context()); err == nil && extent.FinalCount > extent.BlockCount {
			t.Errorf("extent = %+v", extent)
		}
		if _, hashes, err := opened.ReadHashes(t.Context(), 0, 1); err == nil && len(hashes) != 1 {
			t.Errorf("got %d hashes, expected 1", len(hashes))
		}
		if result, err := opened.ReadBlock(t.Context(), 0); err == nil {
			if header, err := ledger.VerifyBlock(result); err != nil || header.Number.Sign() != 0 {
				t.Errorf("the result is not a valid block 0: %v", err)
			}
		}
	})
}

// FuzzTransactionFields checks that JSON preserves every value of every transaction type.
func FuzzTransactionFields(f *testing.F) {
	f.Add([]byte{}, uint64(0), uint8(0))
	f.Add(common.MaxHash[:], ^uint64(0), uint8(255))
	f.Fuzz(func(t *testing.T, data []byte, number uint64, parity uint8) {
		hash, address := common.BytesToHash(data), common.BytesToAddress(data)
		word, accessList := new(uint256.Int).SetBytes(hash[:]), types.AccessList{{Address: address, StorageKeys: []common.Hash{hash}}}
		block := types.NewBlockWithHeader(&types.Header{}).WithBody(types.Body{Transactions: types.Transactions{
			types.NewTx(&types.LegacyTx{Nonce: number, Value: hash.Big(), Data: data, V: big.NewInt(27), R: hash.Big()}),
			types.NewTx(&types.AccessListTx{Gas: number, GasPrice: hash.Big(), To: &address, AccessList: accessList, S: hash.Big()}),
			types.NewTx(&types.DynamicFeeTx{ChainID: hash.Big(), GasTipCap: hash.Big(), V: big.NewInt(int64(parity % 2))}),
			types.NewTx(&types.BlobTx{BlobFeeCap: word, BlobHashes: []common.Hash{hash}, To: address}),
			types.NewTx(&types.SetCodeTx{GasFeeCap: word, AuthList: []types.SetCodeAuthorization{{ChainID: *word, Address: address, Nonce: number, V: parity, S: *word}, {}}}),
		}}).WithSeal(&types.Header{Number: new(big.Int)})
		for index := range block.Transactions() {
			var reply transactionReply
			decodeErr := json.Unmarshal(encodeJSON(t, ethjson.FormatTransaction(block, index)), &reply)
			if _, err := reply.buildTransaction(); errors.Join(decodeErr, err) != nil {
				t.Errorf("type %d: %v, %v", index, decodeErr, err)
			}
		}
	})
}
