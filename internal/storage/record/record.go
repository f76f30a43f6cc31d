// Package record defines the unit that nodes store, offer and repair: the three
// pieces of one block, or one tile. It has the same layout on disk and on the wire:
//
//	format (1) | number (8) | proof count (1) | header length (4) | proof | header | payload
//
// Format 3 is a block: the proof is its 0 or 8 in-tile hashes, and the payload
// is that of content.KindBlock. Format 2 is a tile: the number is its index,
// the payload is its hashes, and it has no proof or header. Integers are big-endian.
// Format 1, a block without segments, occurs only on disk; see DecodeStored.
package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	formatUnsegmentedBlock = 1
	formatTile             = 2
	formatBlock            = 3

	hashSize = len(ledger.Hash{})

	// EncodedTileSize is the length of every encoded tile.
	EncodedTileSize = 1 + 8 + 1 + 4 + commitment.TileSize*hashSize
)

// Record is a block or a tile in compressed form. Its slices are never modified.
type Record struct {
	IsTile bool
	// Number is the block number or the tile index.
	Number uint64
	// TileProof links a block to its tile's root. It is empty until the tile is full.
	TileProof []ledger.Hash
	Header    []byte
	Payload   []byte
}

// FromBlock compresses a block.
func FromBlock(number uint64, block ledger.Block, tileProof []ledger.Hash) *Record {
	return &Record{Number: number, TileProof: tileProof, Header: block.Header, Payload: content.EncodeBlockPayload(block)}
}

// FromTile returns the record of a full tile.
func FromTile(index uint64, hashes []ledger.Hash) *Record {
	return &Record{IsTile: true, Number: index, Payload: commitment.AppendHashes(nil, hashes)}
}

// ID returns the record's content ID.
func (r *Record) ID() content.ID {
	if r.IsTile {
		return content.TileID(r.Number)
	}
	return content.BlockID(ledger.HashHeader(r.Header))
}

// GetSize returns the bytes of the header and the payload.
func (r *Record) GetSize() int {
	return len(r.Header) + len(r.Payload)
}

// Encode returns the record in the layout of the package comment.
func (r *Record) Encode() []byte {
	if r.IsTile {
		return r.encodeFields(formatTile)
	}
	return r.encodeFields(formatBlock)
}

func (r *Record) encodeFields(format uint8) []byte {
	prefix := append(binary.BigEndian.AppendUint64([]byte{format}, r.Number), byte(len(r.TileProof)))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(r.Header)))
	return slices.Concat(commitment.AppendHashes(prefix, r.TileProof), r.Header, r.Payload)
}

// Decode parses a record from a peer without verifying it. The result shares memory with encoded.
func Decode(encoded []byte) (*Record, error) {
	decoded, format, err := decodeFields(encoded)
	if err != nil {
		return nil, err
	}
	switch proofCount := len(decoded.TileProof); {
	case format == formatTile && proofCount == 0 && len(decoded.Header) == 0 && len(decoded.Payload) == commitment.TileSize*hashSize:
		return decoded, nil
	case format == formatBlock && (proofCount == 0 || proofCount == commitment.TileHeight):
		if _, _, err := content.SliceBlockPayload(content.KindBlock, decoded.Payload); err != nil {
			return nil, err
		}
		return decoded, nil
	default:
		return nil, fmt.Errorf("invalid record: format %d with %d proof hashes and %d payload bytes", format, proofCount, len(decoded.Payload))
	}
}

// decodeFields is the inverse of encodeFields.
func decodeFields(encoded []byte) (*Record, uint8, error) {
	var (
		input              = cryptobyte.String(encoded)
		decoded            Record
		format, proofCount uint8
		headerLength       uint32
		proof              []byte
	)
	if !input.ReadUint8(&format) || !input.ReadUint64(&decoded.Number) || !input.ReadUint8(&proofCount) ||
		!input.ReadUint32(&headerLength) || !input.ReadBytes(&proof, int(proofCount)*hashSize) ||
		!input.ReadBytes(&decoded.Header, int(headerLength)) {
		return nil, 0, fmt.Errorf("record of %d bytes is truncated", len(encoded))
	}
	decoded.IsTile, decoded.TileProof, decoded.Payload = format == formatTile, commitment.SplitHashes(proof), input
	return &decoded, format, nil
}

// SplitPayload returns the two subslices of Payload whose concatenation answers a request of the given kind.
func (r *Record) SplitPayload(kind content.Kind) (manifest, segments []byte) {
	switch {
	case kind.IsDerived(): // The record was built for one request, and is never stored.
		manifest = r.Payload
	case !r.IsTile:
		manifest, segments, _ = content.SliceBlockPayload(kind, r.Payload) // Decode has checked the payload.
	case kind == content.KindTile:
		segments = r.Payload
	}
	return manifest, segments
}

// GetPayload returns the payload that answers a request of the given kind. That of a body or of receipts is a copy.
func (r *Record) GetPayload(kind content.Kind) []byte {
	if kind == content.KindBlock || kind == content.KindTile {
		return r.Payload
	}
	return slices.Concat(r.SplitPayload(kind))
}

// GetPayloadRange returns the bytes of GetPayload at offsets [start, end), as far as
// they exist. It copies only a range that spans the end of the manifest.
func (r *Record) GetPayloadRange(kind content.Kind, start, end int) []byte {
	manifest, segments := r.SplitPayload(kind)
	start, end = max(start, 0), min(end, len(manifest)+len(segments))
	switch {
	case start >= end:
		return nil
	case end <= len(manifest):
		return manifest[start:end]
	case start >= len(manifest):
		return segments[start-len(manifest) : end-len(manifest)]
	default:
		return slices.Concat(manifest[start:], segments[:end-len(manifest)])
	}
}

// Canonical is the uncompressed bytes of a record, which storage proofs cover:
// the header, body and receipts of a block, or the hashes of a tile.
type Canonical [][]byte

// GetCanonicalBlock returns the canonical form of a block.
func GetCanonicalBlock(block ledger.Block) Canonical {
	return Canonical{block.Header, block.Body, block.Receipts}
}

// Decompress returns the record's canonical bytes.
func (r *Record) Decompress() (Canonical, error) {
	if r.IsTile {
		return Canonical{r.Payload}, nil
	}
	block, err := content.DecodePayload(content.KindBlock, r.Payload)
	block.Header = r.Header
	return GetCanonicalBlock(block), err
}

// ErrUncommitted marks a block that a state does not commit to but that an
// honest peer can have: it is newer than the state, or a reorganization
// replaced it while it was pending.
var ErrUncommitted = errors.New("record is not committed")

// CheckCommitment checks the record's header or hashes, but no block payload, against state.
func (r *Record) CheckCommitment(state *commitment.State) error {
	var err error
	if r.IsTile {
		err = state.CheckTile(r.Number, commitment.SplitHashes(r.Payload))
	} else {
		err = state.CheckBlock(r.Number, ledger.HashHeader(r.Header), r.TileProof)
	}
	if errors.Is(err, commitment.ErrNotCommitted) || err != nil && !r.IsTile && len(r.TileProof) == 0 {
		return fmt.Errorf("%w: %w", ErrUncommitted, err)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", content.ErrForged, err)
	}
	return nil
}

// Verify checks a record from a peer against state. It returns an equivalent
// record made of verified bytes only, because a payload can carry padding or other boundaries.
//
// A block whose header is of an unknown fork gives ledger.ErrUpgradeRequired, even
// if the known roots match. A new header field may commit to a new part of the
// body, and a node that stored the block could not tell that a peer had removed it.
func (r *Record) Verify(state *commitment.State) (*Record, Canonical, error) {
	if err := r.CheckCommitment(state); err != nil {
		return nil, nil, err
	}
	if r.IsTile {
		return r, Canonical{r.Payload}, nil
	}
	header, err := ledger.DecodeCommittedHeader(r.Header)
	var block ledger.Block
	if err == nil {
		block, err = content.VerifyBlockPayload(header, content.KindBlock, r.Payload)
		block.Header = r.Header
	}
	verified := *r
	if err == nil {
		verified.Payload, err = content.ReencodeBlockPayload(block, r.Payload)
	}
	if disputed, isDisputed := errors.AsType[*content.DisputedError](err); isDisputed {
		disputed.BlockHash = ledger.HashHeader(r.Header)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("block %d: %w", r.Number, err)
	}
	if r.Number >= state.FirstRecentNumber() {
		// The state checked a recent block by its hash, not by the peer's proof.
		verified.TileProof, _ = state.GetTileProof(r.Number)
	}
	return &verified, GetCanonicalBlock(block), nil
}
