package content

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Evidence is what an envelope proves about a requested key.
type Evidence struct {
	// Checkpoint is nil if the anchor trusts no signer.
	Checkpoint *commitment.Checkpoint
	// IsProven is true if Number and Hash are committed and match the key. For
	// a tile it means only that the index matches, because a tile's proof is
	// checked together with its payload.
	IsProven bool
	Number   uint64
	Hash     ledger.Hash

	kind      Kind
	proof     []ledger.Hash
	header    *types.Header
	rawHeader []byte
}

// VerifyReply checks a self-contained reply against the requested key.
func VerifyReply(anchor Anchor, key Key, reply *Reply) (*Piece, error) {
	evidence, err := VerifyEnvelope(anchor, key, &reply.Envelope)
	if err != nil {
		return nil, err
	}
	return evidence.VerifyPayload(reply.Payload)
}

// VerifyEnvelope checks everything that envelope states, and binds it to key.
func VerifyEnvelope(anchor Anchor, key Key, envelope *Envelope) (*Evidence, error) {
	checkpoint, isTrusted, err := anchor.openCheckpoint(envelope.Checkpoint)
	if err != nil {
		return nil, fmt.Errorf("invalid checkpoint: %w", err)
	}
	evidence := &Evidence{kind: key.Kind}
	if isTrusted {
		evidence.Checkpoint = checkpoint
	}
	if !envelope.IsProven {
		return evidence, nil
	}
	evidence.IsProven, evidence.Number = true, envelope.Number
	if number, ok := key.Reference.Number(); ok && number != envelope.Number {
		return nil, fmt.Errorf("reply is for number %d, expected %d", envelope.Number, number)
	}
	if evidence.proof, err = DecodeHashes(envelope.Proof); err != nil {
		return nil, fmt.Errorf("invalid proof: %w", err)
	}
	if key.Kind == KindTile {
		return evidence, nil
	}
	if err := evidence.identifyBlock(envelope); err != nil {
		return nil, err
	}
	if hash, ok := key.Reference.Hash(); ok && hash != evidence.Hash {
		return nil, fmt.Errorf("reply is for hash %v, expected %v", evidence.Hash, hash)
	}
	if err := anchor.checkInclusion(checkpoint, evidence.Number, evidence.Hash, evidence.proof); err != nil {
		return nil, fmt.Errorf("invalid proof of block %d: %w", evidence.Number, err)
	}
	return evidence, nil
}

// identifyBlock sets the block hash, from the header if the envelope has one.
func (e *Evidence) identifyBlock(envelope *Envelope) error {
	if len(envelope.Header) == 0 && len(envelope.Hash) == len(e.Hash) {
		e.Hash = ledger.Hash(envelope.Hash)
		return nil
	}
	if len(envelope.Hash) != 0 {
		return errors.New("envelope must have either a header or a 32-byte hash")
	}
	header, err := ledger.DecodeHeader(envelope.Header)
	if err != nil {
		return err
	}
	if !header.Number.IsUint64() || header.Number.Uint64() != envelope.Number {
		return fmt.Errorf("header has number %v, expected %d", header.Number, envelope.Number)
	}
	e.Hash, e.header, e.rawHeader = ledger.HashHeader(envelope.Header), header, envelope.Header
	return nil
}

// ID returns the content ID of the proven block or tile.
func (e *Evidence) ID() ID {
	if e.kind == KindTile {
		return TileID(e.Number)
	}
	return BlockID(e.Hash)
}

// IsComplete reports whether the evidence suffices to verify a payload.
func (e *Evidence) IsComplete() bool {
	if e.kind == KindTile {
		return e.IsProven && e.Checkpoint != nil
	}
	return e.header != nil
}

// IsFinalized reports whether the proven block or tile can no longer be replaced.
func (e *Evidence) IsFinalized() bool {
	return e.Checkpoint == nil || e.kind == KindTile || e.Number < e.Checkpoint.Size
}

// TileProof returns the part of a block's proof that lies inside its tile, or
// nil if the tile is not full yet.
func (e *Evidence) TileProof() []ledger.Hash {
	if e.kind == KindTile || e.Checkpoint == nil || e.Number/commitment.TileSize >= e.Checkpoint.Size/commitment.TileSize {
		return nil
	}
	return e.proof[:commitment.TileHeight]
}

// VerifyPayload decompresses payload and checks it against the evidence.
func (e *Evidence) VerifyPayload(payload []byte) (*Piece, error) {
	if !e.IsComplete() {
		return nil, errors.New("reply has no proven header")
	}
	piece := &Piece{Number: e.Number, Hash: e.Hash, Finalized: e.IsFinalized()}
	var err error
	if e.kind == KindTile {
		piece.TileHashes, err = e.verifyTile(payload)
	} else {
		piece.Block, err = e.verifyBlock(payload)
	}
	if err != nil {
		return nil, fmt.Errorf("invalid %v %d: %w", e.kind, e.Number, err)
	}
	return piece, nil
}

func (e *Evidence) verifyTile(payload []byte) ([]ledger.Hash, error) {
	hashes, err := DecodeHashes(payload)
	if err != nil {
		return nil, err
	}
	return hashes, e.Checkpoint.CheckTile(e.Number, hashes, e.proof)
}

func (e *Evidence) verifyBlock(payload []byte) (ledger.Block, error) {
	block, err := DecodePayload(e.kind, payload)
	if err == nil && (e.kind == KindBody || e.kind == KindBlock) {
		err = ledger.VerifyBody(e.header, block.Body)
	}
	if err == nil && (e.kind == KindReceipts || e.kind == KindBlock) {
		err = ledger.VerifyReceipts(e.header, block.Receipts)
	}
	block.Header = e.rawHeader
	return block, err
}
