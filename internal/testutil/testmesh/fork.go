package testmesh

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// The block numbers of NewForkedLedger.
const (
	// KnownForkNumber has every known header field.
	KnownForkNumber = iota
	// UnknownTypeNumber has a transaction and a receipt of an unknown type.
	UnknownTypeNumber
	// UnknownReceiptLayoutNumber also has other receipt fields than the known types.
	UnknownReceiptLayoutNumber
	// UnknownHeaderFormatNumber has a header whose logs bloom is empty.
	UnknownHeaderFormatNumber
	// UnknownHeaderFieldNumber, the last block, has one more header field and one more body list.
	UnknownHeaderFieldNumber
)

// NewForkedLedger returns a ledger with one block for each kind of change that a later fork may make.
func NewForkedLedger(t testing.TB, signers *commitmenttest.Signers) *Ledger {
	built := new(Ledger)
	for number := range UnknownHeaderFieldNumber + 1 {
		block := buildForkedBlock(t, number)
		built.Blocks, built.Hashes = append(built.Blocks, block), append(built.Hashes, ledger.HashHeader(block.Header))
		built.Records = append(built.Records, record.FromBlock(uint64(number), block, nil))
	}
	built.State = signers.BuildState(t, built.Hashes, nil)
	return built
}

func buildForkedBlock(t testing.TB, number int) ledger.Block {
	const unknownType, bloomFieldIndex = 0x70, 6
	encodeList := func(items ...any) []byte {
		encoded, err := rlp.EncodeToBytes(items)
		RequireNoError(t, err)
		return encoded
	}
	transaction, err := types.NewTx(new(types.DynamicFeeTx)).MarshalBinary()
	RequireNoError(t, err)
	if number == UnknownTypeNumber || number == UnknownReceiptLayoutNumber {
		transaction[0] = unknownType
	}
	emptyList := []any{}
	receipt, consensusReceipt := []any{transaction[0], true, uint(1), emptyList}, encodeList(true, uint(1), types.Bloom{}, emptyList)
	if number == UnknownReceiptLayoutNumber {
		receipt, consensusReceipt = []any{transaction[0], uint(1), emptyList}, encodeList(uint(1), emptyList)
	}
	var headers [][]rlp.RawValue
	RequireNoError(t, rlp.DecodeBytes(encodeList(&types.Header{
		Number: big.NewInt(int64(number)), UncleHash: types.EmptyUncleHash, WithdrawalsHash: &types.EmptyWithdrawalsHash,
		TxHash: computeItemRoot(transaction), ReceiptHash: computeItemRoot(append([]byte{transaction[0]}, consensusReceipt...)),
		ParentBeaconRoot: new(ledger.Hash), RequestsHash: new(ledger.Hash), BlockAccessListHash: new(ledger.Hash), SlotNumber: new(uint64),
	}), &headers))
	header, body := headers[0], []any{[][]byte{transaction}, emptyList, emptyList}
	switch number {
	case UnknownHeaderFormatNumber:
		header[bloomFieldIndex] = rlp.EmptyString
	case UnknownHeaderFieldNumber:
		header, body = append(header, rlp.RawValue{1}), append(body, emptyList)
	}
	encodedHeader, err := rlp.EncodeToBytes(header)
	RequireNoError(t, err)
	return ledger.Block{Header: encodedHeader, Body: encodeList(body...), Receipts: encodeList(receipt)}
}

// singleItem is a types.DerivableList of one encoded item.
type singleItem []byte

func (singleItem) Len() int                                  { return 1 }
func (s singleItem) EncodeIndex(_ int, buffer *bytes.Buffer) { buffer.Write(s) }

func computeItemRoot(encoded singleItem) ledger.Hash {
	return types.DeriveSha(encoded, trie.NewStackTrie(nil))
}

// AnswerGet is the Script.OnRequest of a peer that holds every record without
// verifying it. It sends the payload inside the reply, so the blocks must be small and recent.
func (l *Ledger) AnswerGet(request *transport.Request) {
	get, isGet := request.Message.(*wire.Get)
	if !isGet {
		return
	}
	reply, number := &wire.GetReply{Envelope: content.Envelope{Checkpoint: l.State.Checkpoint().Encode()}}, get.Number
	if get.Hash != nil {
		number = uint64(slices.Index(l.Hashes, *get.Hash))
	}
	if proof, err := l.State.ProveBlock(number, nil); err == nil {
		envelope, held := &reply.Envelope, l.Records[number]
		envelope.IsProven, envelope.Number, envelope.Header, envelope.Proof = true, number, held.Header, commitment.AppendHashes(nil, proof)
		reply.Availability, reply.Payload = wire.AvailabilityHeld, held.GetPayload(get.Kind)
		reply.Layout = cache.NewEntry(held).BuildLayout(get.Kind)
	}
	request.Reply(reply)
}
