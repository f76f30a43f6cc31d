package content_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestMainnetRepliesVerifyAndForgeriesDoNot(t *testing.T) {
	signers, blocks := commitmenttest.NewSigners(1), testfixture.LoadMainnetBlocks(t)
	anchor := content.TrustSigners(signers.Network.Policy())
	for index, block := range blocks {
		for _, kind := range allKinds {
			forgeries := buildForgeries(t, signers, kind, block, blocks[(index+1)%len(blocks)])
			for _, reference := range []content.Reference{content.ByNumber(getBlockNumber(t, block)), content.ByHash(ledger.HashHeader(block.Header))} {
				key := content.Key{Kind: kind, Reference: reference}
				piece, err := verifyEncoded(anchor, key, buildSparseReply(t, signers, kind, block).Encode())
				if err != nil || !piece.Finalized || !reflect.DeepEqual(piece.Block, selectPieces(kind, block)) {
					t.Fatalf("%v: got error %v or other bytes, expected the block", key, err)
				}
				for name, forged := range forgeries {
					if _, err := verifyEncoded(anchor, key, forged.Encode()); err == nil {
						t.Errorf("%v: accepted forgery %q", key, name)
					}
				}
			}
		}
	}
}

func buildForgeries(t *testing.T, signers *commitmenttest.Signers, kind content.Kind, block, otherBlock ledger.Block) map[string]*content.Reply {
	valid := buildSparseReply(t, signers, kind, block)
	forgeries := map[string]*content.Reply{
		"another block": buildSparseReply(t, signers, kind, otherBlock),
		"another chain": buildSparseReply(t, commitmenttest.NewSigners(2), kind, block),
	}
	addForgery := func(name string) *content.Reply {
		forgeries[name] = new(*valid)
		return forgeries[name]
	}
	checkpoint, err := commitment.DecodeCheckpoint(valid.Envelope.Checkpoint)
	requireNoError(t, err)
	checkpoint.Signatures = checkpoint.Signatures[1:]
	addForgery("too few signatures").Envelope.Checkpoint = checkpoint.Encode()
	for _, otherKind := range allKinds {
		if otherKind != kind {
			addForgery(fmt.Sprint("payload of ", otherKind)).Payload = encodePayload(t, otherKind, block)
		}
	}
	pieces := selectPieces(kind, block)
	for name, mutate := range byteMutations {
		addForgery("checkpoint: " + name).Envelope.Checkpoint = mutate(valid.Envelope.Checkpoint)
		addForgery("proof: " + name).Envelope.Proof = mutate(valid.Envelope.Proof)
		addForgery("header: " + name).Envelope.Header = mutate(block.Header)
		if pieces.Body != nil {
			addForgery("body: " + name).Payload = encodePayload(t, kind, ledger.Block{Body: mutate(pieces.Body), Receipts: pieces.Receipts})
		}
		if pieces.Receipts != nil {
			addForgery("receipts: " + name).Payload = encodePayload(t, kind, ledger.Block{Body: pieces.Body, Receipts: mutate(pieces.Receipts)})
		}
	}
	return forgeries
}

func TestEveryByteOfAnEnvelopeIsVerified(t *testing.T) {
	vectors, config := loadVectors(t)
	anchor, valid := content.TrustSigners(config.Policy()), vectors["header by hash"]
	for byteIndex := range valid.Reply {
		if _, err := verifyEncoded(anchor, valid.parseKey(t), flipBit(valid.Reply, 8*byteIndex+byteIndex%8)); err == nil {
			t.Errorf("accepted a flipped bit in byte %d", byteIndex)
		}
	}
}

func TestTileReply(t *testing.T) {
	signers, hashes := commitmenttest.NewSigners(1), commitmenttest.GenerateHashes(1, 3*commitment.TileSize+5)
	state, anchor := signers.BuildState(t, hashes, nil), content.TrustSigners(signers.Network.Policy())
	proof, err := state.ProveTile(1)
	requireNoError(t, err)
	tile, key := hashes[commitment.TileSize:2*commitment.TileSize], content.Key{Kind: content.KindTile, Reference: content.ByNumber(1)}
	reply := content.Reply{
		Envelope: content.Envelope{Checkpoint: state.Checkpoint().Encode(), IsProven: true, Number: 1, Proof: commitment.AppendHashes(nil, proof)},
		Payload:  commitment.AppendHashes(nil, tile),
	}
	if piece, err := content.VerifyReply(anchor, key, &reply); err != nil || !reflect.DeepEqual(piece.TileHashes, tile) {
		t.Fatalf("got error %v or other hashes, expected tile 1", err)
	}
	if _, err := content.VerifyReply(content.TrustHash(tile[0]), key, &reply); err == nil {
		t.Error("accepted a tile without a trusted checkpoint")
	}
	for name, mutate := range byteMutations {
		if _, err := content.VerifyReply(anchor, key, &content.Reply{Envelope: reply.Envelope, Payload: mutate(reply.Payload)}); err == nil {
			t.Errorf("accepted a tile with mutation %q", name)
		}
	}
}

func TestEnvelopeProvesHashWithoutHeader(t *testing.T) {
	signers, hashes := commitmenttest.NewSigners(1), commitmenttest.GenerateHashes(1, committedCount)
	signed, anchor := signLedger(t, signers, hashes, checkpointTime), content.TrustSigners(signers.Network.Policy())
	for _, number := range []uint64{7, finalCount - 1, finalCount} {
		envelope := signed.buildReply(content.KindHeader, number, ledger.Block{}).Envelope
		envelope.Hash = hashes[number][:]
		evidence, err := content.VerifyEnvelope(anchor, content.Key{Reference: content.ByNumber(number)}, &envelope)
		requireNoError(t, err)
		if !evidence.IsProven || evidence.Hash != hashes[number] || evidence.IsComplete() || evidence.IsFinalized() != (number < finalCount) {
			t.Errorf("block %d: got evidence %+v", number, evidence)
		}
		if expected := commitment.ProveInTile(hashes[:commitment.TileSize], int(number)); !reflect.DeepEqual(evidence.TileProof(), expected) {
			t.Errorf("block %d: got tile proof %v, expected %v", number, evidence.TileProof(), expected)
		}
	}
}

// FuzzVerifyReply checks that no reply to a request by hash yields other bytes than the block's.
func FuzzVerifyReply(f *testing.F) {
	vectors, config := loadVectors(f)
	for _, seed := range vectors {
		f.Add(seed.Reply)
	}
	anchor, valid := content.TrustSigners(config.Policy()), vectors["block by hash"]
	key := valid.parseKey(f)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if piece, err := verifyEncoded(anchor, key, encoded); err == nil && summarizePiece(piece) != *valid.Expected {
			t.Errorf("got %+v, expected %+v", summarizePiece(piece), *valid.Expected)
		}
	})
}

func FuzzBlockPayload(f *testing.F) {
	f.Add([]byte("body"), []byte("receipts"))
	f.Add(content.EncodeBlockPayload(ledger.Block{Body: make([]byte, 1000), Receipts: []byte{0xc0}}), []byte{})
	f.Fuzz(func(t *testing.T, body, receipts []byte) {
		decoded, err := content.DecodePayload(content.KindBlock, content.EncodeBlockPayload(ledger.Block{Body: body, Receipts: receipts}))
		// No piece is empty, so a manifest has no empty segment.
		if len(body) > 0 && len(receipts) > 0 && (err != nil || string(decoded.Body) != string(body) || string(decoded.Receipts) != string(receipts)) {
			t.Errorf("round trip gave error %v or other bytes", err)
		}
		decoded, _ = content.DecodePayload(content.KindBlock, body)
		if max(len(decoded.Body), len(decoded.Receipts)) > ledger.MaxPieceSize {
			t.Errorf("decoded %d bytes, limit is %d per piece", decoded.Size(), ledger.MaxPieceSize)
		}
	})
}
