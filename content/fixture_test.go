package content_test

import (
	"bytes"
	"math/big"
	"math/bits"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// checkpointTime is fixed, so that the vectors are reproducible.
const checkpointTime = 1_800_000_000_000

var allKinds = []content.Kind{content.KindHeader, content.KindBody, content.KindReceipts, content.KindBlock}

// otherEncoder gives other bytes than the encoder of package content.
var otherEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func getBlockNumber(t testing.TB, block ledger.Block) uint64 {
	t.Helper()
	const numberFieldIndex = 8
	var fields [][]byte
	requireNoError(t, rlp.DecodeBytes(block.Header, &fields))
	return new(big.Int).SetBytes(fields[numberFieldIndex]).Uint64()
}

// signedLedger is a signed commitment to some blocks among arbitrary hashes.
type signedLedger struct {
	t     testing.TB
	state *commitment.State
}

func signLedger(t testing.TB, signers *commitmenttest.Signers, hashes []ledger.Hash, time int64, unconfirmed ...ledger.Hash) signedLedger {
	delta := signers.BuildDelta(hashes[:finalCount], hashes[finalCount:], unconfirmed...)
	delta.Checkpoint.Time = time
	signers.Sign(delta.Checkpoint)
	state, err := new(commitment.State).Apply(signers.Network.Policy(), delta)
	requireNoError(t, err)
	return signedLedger{t, state}
}

func (l signedLedger) buildReply(kind content.Kind, number uint64, block ledger.Block) *content.Reply {
	proof, err := l.state.ProveBlock(number, nil)
	requireNoError(l.t, err)
	return assembleReply(l.t, l.state.Checkpoint(), proof, kind, number, block)
}

func assembleReply(t testing.TB, checkpoint *commitment.Checkpoint, proof []ledger.Hash, kind content.Kind, number uint64, block ledger.Block) *content.Reply {
	return &content.Reply{
		Envelope: content.Envelope{
			Checkpoint: checkpoint.Encode(), IsProven: true, Number: number,
			Proof: commitment.AppendHashes(nil, proof), Header: bytes.Clone(block.Header),
		},
		Payload: encodePayload(t, kind, block),
	}
}

// buildSparseReply commits to block as the last of a ledger whose other subtrees
// are arbitrary, which avoids hashing millions of leaves.
func buildSparseReply(t testing.TB, signers *commitmenttest.Signers, kind content.Kind, block ledger.Block) *content.Reply {
	number := getBlockNumber(t, block)
	proof := commitmenttest.GenerateHashes(number, bits.OnesCount64(number))
	root := tlog.RecordHash(ledger.HashHeader(block.Header).Bytes())
	for _, sibling := range proof {
		root = tlog.NodeHash(tlog.Hash(sibling), root)
	}
	checkpoint := &commitment.Checkpoint{Size: number + 1, Root: ledger.Hash(root), Time: checkpointTime, PendingRoot: commitment.ComputeRoot(nil)}
	signers.Sign(checkpoint)
	return assembleReply(t, checkpoint, proof, kind, number, block)
}

func encodePayload(t testing.TB, kind content.Kind, block ledger.Block) []byte {
	payload := content.EncodeBlockPayload(block)
	body, receipts, err := content.SplitBlockPayload(payload)
	requireNoError(t, err)
	return map[content.Kind][]byte{content.KindBody: body, content.KindReceipts: receipts, content.KindBlock: payload}[kind]
}

// selectPieces returns what a fetch of kind yields for block.
func selectPieces(kind content.Kind, block ledger.Block) ledger.Block {
	if kind == content.KindHeader || kind == content.KindReceipts {
		block.Body = nil
	}
	if kind == content.KindHeader || kind == content.KindBody {
		block.Receipts = nil
	}
	return block
}

func verifyEncoded(anchor content.Anchor, key content.Key, encoded []byte) (*content.Piece, error) {
	reply, err := content.DecodeReply(encoded)
	if err != nil {
		return nil, err
	}
	return content.VerifyReply(anchor, key, reply)
}

func flipBit(data []byte, bitIndex int) []byte {
	data = bytes.Clone(data)
	data[bitIndex/8] ^= 1 << (bitIndex % 8)
	return data
}

// byteMutations return a changed copy of a byte string.
var byteMutations = map[string]func([]byte) []byte{
	"flipped bit":   func(data []byte) []byte { return flipBit(data, len(data)*4) },
	"truncation":    func(data []byte) []byte { return data[:len(data)-1] },
	"trailing byte": func(data []byte) []byte { return append(bytes.Clone(data), 0) },
}
