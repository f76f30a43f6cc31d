package content_test

import (
	"bytes"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// The ledger of the vectors has a full tile, a partial tile, pending blocks and
// one unconfirmed block. Its signers are replaced at rotationSize.
const (
	finalCount     = 300
	committedCount = 303
	rotationSize   = 1 << 39
	pinnedSize     = 268
)

type generator struct {
	signedLedger
	signers, nextSigners *commitmenttest.Signers
	blocks               []ledger.Block
	hashes               []ledger.Hash
	// subject is the number of the block that most vectors request.
	subject uint64
	vectors map[string]*vector
}

func generateVectors(t *testing.T) vectorFile {
	g := &generator{signers: commitmenttest.NewSigners(1), nextSigners: commitmenttest.NewSigners(2), vectors: map[string]*vector{}}
	source, err := synthetic.Open(synthetic.Config{Seed: 1, BlockCount: committedCount + 1, BlockSize: 1500, StartTime: time.UnixMilli(checkpointTime)})
	requireNoError(t, err)
	defer source.Close()
	for number := range uint64(committedCount + 1) {
		block, err := source.ReadBlock(t.Context(), number)
		requireNoError(t, err)
		g.blocks, g.hashes = append(g.blocks, block), append(g.hashes, ledger.HashHeader(block.Header))
		receipts, err := ledger.DecodeReceipts(block.Receipts)
		requireNoError(t, err)
		if g.subject == 0 && len(receipts) > 0 && len(receipts[0].Logs) > 0 {
			g.subject = number
		}
	}
	g.signedLedger = signLedger(t, g.signers, g.hashes[:committedCount], checkpointTime, g.hashes[committedCount])

	g.addValidVectors()
	g.addSubstitutions()
	g.addByteMutations()
	g.addCheckpointForgeries()
	g.addEncodingForgeries()
	g.addAnchorVectors()
	g.addNewerVersionVectors()

	config, nextSet := *g.signers.WithoutLease().Network, g.nextSigners.Network.SignerSets[0]
	nextSet.FromSize = rotationSize
	config.SignerSets = append(slices.Clone(config.SignerSets), nextSet)
	path := filepath.Join(t.TempDir(), "network.json")
	requireNoError(t, config.Save(path))
	encoded, err := os.ReadFile(path)
	requireNoError(t, err)
	return vectorFile{encoded, g.vectors}
}

func (g *generator) getReply(kind content.Kind, number uint64) *content.Reply {
	return g.buildReply(kind, number, g.blocks[number])
}

// inconclusiveErrors are the errors that prove nothing about the sender.
var inconclusiveErrors = []string{
	"decode reply", "invalid checkpoint", "no proven header", "outside the pinned tree",
	"pinned root or size may be wrong", "unknown receipt layout", "upgrade required",
}

// addForged adds a request for the reply's own number, which must fail with errorText.
func (g *generator) addForged(name, errorText string, kind content.Kind, reply *content.Reply) *vector {
	isForged := errorText != "" && !slices.Contains(inconclusiveErrors, errorText)
	g.vectors[name] = &vector{Kind: kind.String(), Reference: fmt.Sprint(reply.Envelope.Number), Error: errorText, IsForged: isForged, Reply: reply.Encode()}
	return g.vectors[name]
}

func (g *generator) addValid(name string, kind content.Kind, reply *content.Reply, block ledger.Block) *vector {
	added := g.addForged(name, "", kind, reply)
	added.Expected = new(summarizePiece(&content.Piece{
		Number: getBlockNumber(g.t, block), Hash: ledger.HashHeader(block.Header), Finalized: true, Block: selectPieces(kind, block),
	}))
	return added
}

func (g *generator) addValidNumber(name string, kind content.Kind, number uint64) *vector {
	return g.addValid(name, kind, g.getReply(kind, number), g.blocks[number])
}

// addEdited adds the subject's reply after edit has changed it.
func (g *generator) addEdited(name, errorText string, kind content.Kind, edit func(*content.Reply)) {
	reply := g.getReply(kind, g.subject)
	edit(reply)
	g.addForged(name, errorText, kind, reply)
}

func (g *generator) encodeValue(value any) []byte {
	encoded, err := rlp.EncodeToBytes(value)
	requireNoError(g.t, err)
	return encoded
}

// editList decodes an RLP list into nested []any and []byte, and encodes the result of edit.
func (g *generator) editList(encoded []byte, edit func([]any) []any) []byte {
	var items []any
	requireNoError(g.t, rlp.DecodeBytes(encoded, &items))
	return g.encodeValue(edit(items))
}

func (g *generator) editHeader(block ledger.Block, edit func(*types.Header)) ledger.Block {
	header, err := ledger.DecodeHeader(block.Header)
	requireNoError(g.t, err)
	edit(header)
	block.Header = g.encodeValue(header)
	return block
}

func (g *generator) addValidVectors() {
	for _, kind := range allKinds {
		g.addValidNumber(kind.String()+" by number", kind, g.subject)
		g.addValidNumber(kind.String()+" by hash", kind, g.subject).Reference = g.hashes[g.subject].Hex()
	}
	for _, number := range []uint64{0, commitment.TileSize - 1, commitment.TileSize, finalCount - 1, finalCount, committedCount - 2, committedCount - 1} {
		g.addValidNumber(fmt.Sprint("header ", number), content.KindHeader, number).Expected.Finalized = number < finalCount
	}

	const last = committedCount - 1
	replacement := g.editHeader(g.blocks[last], func(header *types.Header) { header.Time++ })
	hashes := append(slices.Clone(g.hashes[:last]), ledger.HashHeader(replacement.Header))
	later := signLedger(g.t, g.signers, hashes, checkpointTime+time.Minute.Milliseconds())
	g.addValid("pending block after a reorganization", content.KindHeader, later.buildReply(content.KindHeader, last, replacement), replacement).Expected.Finalized = false

	high := g.editHeader(g.blocks[0], func(header *types.Header) { header.Number = big.NewInt(rotationSize + 1<<33 + 5) })
	g.nextSigners.Network.ID = g.signers.Network.ID
	g.addValid("next signer set", content.KindHeader, buildSparseReply(g.t, g.nextSigners, content.KindHeader, high), high)
	g.addForged("retired signer set", "invalid checkpoint", content.KindHeader, buildSparseReply(g.t, g.signers, content.KindHeader, high))
	g.addForged("next signer set too early", "invalid checkpoint", content.KindHeader, buildSparseReply(g.t, g.nextSigners, content.KindHeader, g.blocks[0]))
	g.addValid("ledger of one block", content.KindBlock, buildSparseReply(g.t, g.signers, content.KindBlock, g.blocks[0]), g.blocks[0])
}

// addSubstitutions replaces parts of a reply with parts that are valid elsewhere.
func (g *generator) addSubstitutions() {
	const kind = content.KindHeader
	other := g.getReply(kind, g.subject+1)
	g.addForged("another number", "reply is for number", kind, other).Reference = fmt.Sprint(g.subject)
	g.addForged("another hash", "reply is for hash", kind, other).Reference = g.hashes[g.subject].Hex()
	g.addEdited("another block's header", "invalid proof", kind, func(r *content.Reply) { r.Envelope.Header = other.Envelope.Header })
	g.addEdited("another block's proof", "invalid proof", kind, func(r *content.Reply) { r.Envelope.Proof = other.Envelope.Proof })
	g.addEdited("another chain's header", "invalid proof", kind, func(r *content.Reply) {
		r.Envelope.Header = g.editHeader(g.blocks[g.subject], func(header *types.Header) { header.ParentHash = ledger.Hash{1} }).Header
	})
	g.addEdited("proof with an extra hash", "invalid proof", kind, func(r *content.Reply) { r.Envelope.Proof = append(r.Envelope.Proof, g.hashes[0][:]...) })
	g.addEdited("empty proof", "invalid proof", kind, func(r *content.Reply) { r.Envelope.Proof = nil })
	g.addEdited("unproven envelope", "no proven header", kind, func(r *content.Reply) { r.Envelope.IsProven = false })
	g.addEdited("hash without header", "no proven header", kind, func(r *content.Reply) { r.Envelope.Hash, r.Envelope.Header = g.hashes[g.subject][:], nil })
	g.addEdited("hash and header", "either a header or", kind, func(r *content.Reply) { r.Envelope.Hash = g.hashes[g.subject][:] })
	unconfirmed := g.getReply(kind, committedCount-1)
	unconfirmed.Envelope.Number, unconfirmed.Envelope.Header = committedCount, g.blocks[committedCount].Header
	g.addForged("unconfirmed block", "invalid proof", kind, unconfirmed).Reference = g.hashes[committedCount].Hex()
	g.addForged("unconfirmed block by number", "is unconfirmed", kind, g.getReply(kind, committedCount))
	byHash := g.addValidNumber("unconfirmed block by hash", kind, committedCount)
	byHash.Reference, byHash.Expected.Finalized = g.hashes[committedCount].Hex(), false

	for index, requested := range allKinds {
		errorText := "invalid " + requested.String()
		g.addForged("another kind for "+requested.String(), errorText, requested, g.getReply(allKinds[(index+1)%len(allKinds)], g.subject))
		if requested != content.KindHeader {
			g.addEdited("another block's "+requested.String()+" payload", errorText, requested, func(r *content.Reply) {
				r.Payload = g.getReply(requested, g.subject+1).Payload
			})
		}
	}
}

func (g *generator) addByteMutations() {
	block := g.blocks[g.subject]
	for name, mutate := range byteMutations {
		if name != "flipped bit" {
			framed := g.addForged("reply: "+name, "decode reply", content.KindHeader, g.getReply(content.KindHeader, g.subject))
			framed.Reply = mutate(framed.Reply)
		}
		g.addEdited("header: "+name, "invalid proof", content.KindHeader, func(r *content.Reply) { r.Envelope.Header = mutate(block.Header) })
		g.addEdited("checkpoint: "+name, "invalid checkpoint", content.KindHeader, func(r *content.Reply) { r.Envelope.Checkpoint = mutate(r.Envelope.Checkpoint) })
		g.addEdited("proof: "+name, "invalid proof", content.KindHeader, func(r *content.Reply) { r.Envelope.Proof = mutate(r.Envelope.Proof) })
		g.addEdited("compressed payload: "+name, "invalid block", content.KindBlock, func(r *content.Reply) { r.Payload = mutate(r.Payload) })
		g.addPayload("body: "+name, content.KindBody, mutate(block.Body))
		g.addPayload("receipts: "+name, content.KindReceipts, mutate(block.Receipts))
	}
}

// addPayload adds the subject's envelope with piece as its correctly compressed body or receipts.
func (g *generator) addPayload(name string, kind content.Kind, piece []byte) {
	g.addEdited(name, "invalid "+kind.String(), kind, func(r *content.Reply) {
		compressed := otherEncoder.EncodeAll(piece, nil)
		r.Payload = append(testmesh.EncodeWholeManifest(len(compressed), len(piece)), compressed...)
	})
}

func (g *generator) addCheckpointForgeries() {
	for name, edit := range map[string]func(*commitment.Checkpoint){
		"too few signatures":   func(c *commitment.Checkpoint) { c.Signatures = c.Signatures[1:] },
		"no signatures":        func(c *commitment.Checkpoint) { c.Signatures = nil },
		"duplicate signer":     func(c *commitment.Checkpoint) { c.Signatures[2] = c.Signatures[0] },
		"unknown signer index": func(c *commitment.Checkpoint) { c.Signatures[2].SignerIndex = 4 },
		"extra invalid signature": func(c *commitment.Checkpoint) {
			c.Signatures = append(c.Signatures, commitment.Signature{SignerIndex: 3})
		},
		"unreduced signature":   func(c *commitment.Checkpoint) { addGroupOrder(c.Signatures[0].Bytes[32:]) },
		"changed time":          func(c *commitment.Checkpoint) { c.Time++ },
		"changed pending count": func(c *commitment.Checkpoint) { c.PendingCount-- },
		"changed unconfirmed":   func(c *commitment.Checkpoint) { c.Unconfirmed = nil },
		"signed negative time":  func(c *commitment.Checkpoint) { c.Time = -1; g.signers.Sign(c) },
		"another network": func(c *commitment.Checkpoint) {
			for index, signature := range c.Signatures {
				c.Signatures[index] = c.Sign(ledger.Hash{1}, signature.SignerIndex, g.signers.Keys[signature.SignerIndex])
			}
		},
	} {
		checkpoint := g.state.Checkpoint().Clone()
		edit(checkpoint)
		g.addEdited("checkpoint: "+name, "invalid checkpoint", content.KindHeader, func(r *content.Reply) { r.Envelope.Checkpoint = checkpoint.Encode() })
	}
}

// addGroupOrder replaces a little-endian Ed25519 scalar with a congruent one.
func addGroupOrder(scalar []byte) {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	slices.Reverse(scalar)
	order.Add(order, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	slices.Reverse(scalar)
}

// addEncodingForgeries adds byte strings that a lenient decoder would map to the right roots.
func (g *generator) addEncodingForgeries() {
	block := g.blocks[g.subject]
	g.addPayload("body: no withdrawal list", content.KindBody, g.editList(block.Body, func(fields []any) []any { return fields[:2] }))
	g.addPayload("body: extra field", content.KindBody, g.editList(block.Body, func(fields []any) []any { return append(fields, []any{}) }))
	g.addPayload("body: size with a leading zero", content.KindBody, slices.Concat([]byte{block.Body[0] + 1, 0}, block.Body[1:]))
	g.addPayload("body: empty", content.KindBody, nil)
	g.addPayload("body: exceeds the size limit", content.KindBody, make([]byte, ledger.MaxPieceSize+1))
	g.vectors["body: exceeds the size limit"].Error = "decoded size"
	g.addPayload("receipts: millions of items", content.KindReceipts, g.encodeValue([]rlp.RawValue{bytes.Repeat([]byte{0xc0}, 30<<20)}))
	g.addEdited("block: manifest length exceeds the payload", "ends inside its manifest", content.KindBlock, func(r *content.Reply) { r.Payload[0] = 0xff })

	for name, edit := range map[string]func(fields []any) []any{
		"extra field":              func(fields []any) []any { return append(fields, uint(0)) },
		"type with a leading zero": func(fields []any) []any { fields[0] = append([]byte{0}, fields[0].([]byte)...); return fields },
		"status with a prefix":     func(fields []any) []any { fields[1] = rlp.RawValue{0x81, 0x01}; return fields },
		"gas with a leading zero":  func(fields []any) []any { fields[2] = append([]byte{0}, fields[2].([]byte)...); return fields },
		"omitted log":              func(fields []any) []any { fields[3] = fields[3].([]any)[1:]; return fields },
	} {
		g.addPayload("receipt: "+name, content.KindReceipts, g.editList(block.Receipts, func(receipts []any) []any {
			receipts[0] = edit(receipts[0].([]any))
			return receipts
		}))
	}
	g.addLegacyVectors()
}

// addLegacyVectors uses a block from before typed transactions and withdrawals.
func (g *generator) addLegacyVectors() {
	transaction := g.encodeValue(types.NewTx(&types.LegacyTx{Nonce: 1}))
	transactions, ommers := []rlp.RawValue{transaction}, []rlp.RawValue{g.blocks[0].Header}
	block := ledger.Block{Header: g.blocks[1].Header, Body: g.encodeValue([]any{transactions, ommers})}
	roots, err := ledger.ComputeBodyRoots(block.Body)
	requireNoError(g.t, err)
	block = g.editHeader(block, func(header *types.Header) {
		header.TxHash, header.UncleHash, header.BaseFee, header.WithdrawalsHash = roots.Transactions, roots.Ommers, nil, nil
	})
	g.addValid("legacy body", content.KindBody, buildSparseReply(g.t, g.signers, content.KindBody, block), block)
	for name, fields := range map[string][]any{
		"transaction inside a string": {[][]byte{transaction}, ommers},
		"empty withdrawal list":       {transactions, ommers, []any{}},
		"omitted ommer":               {transactions, []any{}},
	} {
		block.Body = g.encodeValue(fields)
		g.addForged("legacy body: "+name, "invalid body", content.KindBody, buildSparseReply(g.t, g.signers, content.KindBody, block))
	}
}

func (g *generator) addAnchorVectors() {
	const kind, first, outside = content.KindHeader, "pinned root: last block", "outside the pinned tree"
	root := commitment.ComputeRoot(g.hashes[:pinnedSize])
	unprepared, prepared := &pinnedRoot{Size: pinnedSize, Root: root}, &pinnedRoot{pinnedSize, root, first}
	g.addValidNumber(first, kind, pinnedSize-1).PinnedRoot = unprepared
	for _, number := range []uint64{g.subject, commitment.TileSize, pinnedSize - 2} {
		g.addValidNumber(fmt.Sprint("pinned root: block ", number), kind, number).PinnedRoot = prepared
	}
	g.addForged("pinned root: before the last block", outside, kind, g.getReply(kind, g.subject)).PinnedRoot = unprepared
	g.addForged("pinned root: newer block", outside, kind, g.getReply(kind, pinnedSize)).PinnedRoot = prepared
	g.addForged("pinned root: smaller tree", outside, kind, buildSparseReply(g.t, g.signers, kind, g.blocks[0])).PinnedRoot = prepared
	g.addForged("pinned root: another root", "pinned root or size may be wrong", kind, g.getReply(kind, pinnedSize-1)).PinnedRoot = &pinnedRoot{Size: pinnedSize, Root: ledger.Hash{1}}

	// Compromised signers commit to another block, which only the other anchors can detect.
	forged, hashes := g.editHeader(g.blocks[g.subject], func(header *types.Header) { header.Time++ }), slices.Clone(g.hashes)
	hashes[g.subject] = ledger.HashHeader(forged.Header)
	reply := signLedger(g.t, g.signers, hashes, checkpointTime).buildReply(kind, g.subject, forged)
	g.addForged("pinned root: compromised signers", "invalid proof", kind, reply).PinnedRoot = prepared
	g.addForged("trusted hash: compromised signers", "not the trusted hash", kind, reply).TrustedHash = &g.hashes[g.subject]
	renumbered := g.getReply(kind, g.subject)
	renumbered.Envelope.Number++
	g.addForged("trusted hash: another number", "header has number", kind, renumbered).TrustedHash = &g.hashes[g.subject]
	unsigned := buildSparseReply(g.t, g.nextSigners, content.KindBlock, g.blocks[g.subject])
	g.addValid("trusted hash: unknown signers", content.KindBlock, unsigned, g.blocks[g.subject]).TrustedHash = &g.hashes[g.subject]
}

// addNewerVersionVectors adds what an honest node of a later version may send.
func (g *generator) addNewerVersionVectors() {
	extended := g.addValidNumber("reply with unknown fields", content.KindBlock, g.subject)
	extended.Reply = g.editList(extended.Reply, func(fields []any) []any {
		fields[0] = append(fields[0].([]any), "", uint(1), []any{uint(1)})
		return append(fields, "newer")
	})
	g.addEdited("checkpoint: unknown format", "invalid checkpoint", content.KindHeader, func(r *content.Reply) { r.Envelope.Checkpoint[0] = 0xff })

	blocks := testmesh.NewForkedLedger(g.t, g.signers).Blocks
	for name, test := range map[string]struct {
		kind      content.Kind
		number    int
		errorText string
	}{
		"every known header field":         {content.KindBlock, testmesh.KnownForkNumber, ""},
		"unknown transaction type":         {content.KindBlock, testmesh.UnknownTypeNumber, ""},
		"unknown receipt layout: block":    {content.KindBlock, testmesh.UnknownReceiptLayoutNumber, "upgrade required"},
		"unknown receipt layout: receipts": {content.KindReceipts, testmesh.UnknownReceiptLayoutNumber, "unknown receipt layout"},
		"unknown header format":            {content.KindHeader, testmesh.UnknownHeaderFormatNumber, "upgrade required"},
		"unknown header field: header":     {content.KindHeader, testmesh.UnknownHeaderFieldNumber, "upgrade required"},
		"unknown header field: block":      {content.KindBlock, testmesh.UnknownHeaderFieldNumber, "upgrade required"},
	} {
		if reply := buildSparseReply(g.t, g.signers, test.kind, blocks[test.number]); test.errorText == "" {
			g.addValid(name, test.kind, reply, blocks[test.number])
		} else {
			g.addForged(name, test.errorText, test.kind, reply)
		}
	}
	unknownFork := blocks[testmesh.UnknownHeaderFieldNumber]
	g.addEdited("unknown header field: not committed", "invalid proof", content.KindHeader, func(r *content.Reply) { r.Envelope.Header = unknownFork.Header })
	const last = committedCount - 1
	forked := signLedger(g.t, g.signers, append(slices.Clone(g.hashes[:last]), ledger.HashHeader(unknownFork.Header)), checkpointTime)
	g.addForged("unknown header field: pending", "upgrade required", content.KindHeader, forked.buildReply(content.KindHeader, last, unknownFork))
	known := blocks[testmesh.KnownForkNumber]
	known.Receipts = blocks[testmesh.UnknownReceiptLayoutNumber].Receipts
	g.addForged("unknown receipt layout: known transaction", "unknown receipt layout", content.KindBlock, buildSparseReply(g.t, g.signers, content.KindBlock, known))
}
