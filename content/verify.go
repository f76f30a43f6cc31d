package content

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// ErrForged marks data that contradicts the anchor, which no honest peer of any
// version sends. No other verification error proves anything about the sender. In
// particular, a checkpoint with invalid signatures may be that of a newer signer set.
var ErrForged = errors.New("forged data")

// Evidence is what an envelope proves about a requested key.
type Evidence struct {
	// Checkpoint is nil if the anchor trusts no signer, or only the root of a lease.
	Checkpoint *commitment.Checkpoint
	// SignerGeneration is commitment.Policy.GetGeneration, which grows with each change of
	// the signers. A checkpoint supersedes all those of earlier generations.
	SignerGeneration int
	// IsProven is true if Number and Hash are committed and match the key. For
	// a tile it means only that the index matches, because a tile's proof is
	// checked together with its payload.
	IsProven bool
	Number   uint64
	Hash     ledger.Hash
	// AbsenceProof is the verified proof that no block of Checkpoint has the key's hash, or nil.
	AbsenceProof []byte

	kind      Kind
	keyIndex  uint64
	anchor    Anchor
	lease     *commitment.Lease
	proof     []ledger.Hash
	header    *types.Header
	headerErr error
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
	checkpoint, err := anchor.openCheckpoint(envelope.Checkpoint)
	if err != nil {
		return nil, fmt.Errorf("invalid checkpoint: %w", err)
	}
	if err := checkpoint.checkLeaseCoverage(key, envelope); err != nil {
		return nil, err
	}
	evidence := &Evidence{
		kind: key.Kind, keyIndex: min(key.Index, ledger.MaxItemCount), anchor: anchor, lease: checkpoint.lease,
	}
	if checkpoint.generation > 0 {
		evidence.Checkpoint = checkpoint.Checkpoint
		evidence.SignerGeneration = checkpoint.generation
	}
	if hash, isByHash := key.Reference.Hash(); isByHash && !envelope.IsProven && len(envelope.AbsenceProof) > 0 {
		if isAbsent, err := anchor.checkAbsence(evidence, hash, envelope.AbsenceProof); err != nil {
			return nil, err
		} else if isAbsent {
			evidence.AbsenceProof = envelope.AbsenceProof
		}
	}
	if !envelope.IsProven {
		return evidence, nil
	}
	if err := evidence.proveKey(anchor, checkpoint, key, envelope); err != nil {
		return nil, markForged(err, ErrOutsideAnchor, errUnconfirmedRoot, commitment.ErrLeaseExpired)
	}
	return evidence, nil
}

// proveKey checks the fields of a proven envelope. It decodes the header only
// after the inclusion proof of its bytes has verified.
func (e *Evidence) proveKey(anchor Anchor, checkpoint openedCheckpoint, key Key, envelope *Envelope) (err error) {
	e.IsProven, e.Number = true, envelope.Number
	if number, ok := key.Reference.Number(); ok && number != e.Number {
		return fmt.Errorf("reply is for number %d, expected %d", e.Number, number)
	}
	if e.proof, err = DecodeHashes(envelope.Proof); err != nil {
		return fmt.Errorf("invalid proof: %w", err)
	}
	if key.Kind == KindTile {
		return nil
	}
	if e.Hash, err = envelope.computeBlockHash(); err != nil {
		return err
	}
	if hash, ok := key.Reference.Hash(); ok && hash != e.Hash {
		return fmt.Errorf("reply is for hash %v, expected %v", e.Hash, hash)
	}
	if err := anchor.checkInclusion(checkpoint, e.Number, e.Hash, e.proof); err != nil {
		return fmt.Errorf("invalid proof of block %d: %w", e.Number, err)
	}
	if _, isByHash := key.Reference.Hash(); !isByHash && e.IsUnconfirmed() {
		return fmt.Errorf("block %d is unconfirmed, and was requested by number", e.Number)
	}
	if e.rawHeader = envelope.Header; len(e.rawHeader) > 0 {
		e.header, e.headerErr = ledger.DecodeCommittedHeader(e.rawHeader)
	}
	if e.header != nil && e.header.Number.Uint64() != e.Number {
		return fmt.Errorf("header has number %v, expected %d", e.header.Number, e.Number)
	}
	return nil
}

func (e *Envelope) computeBlockHash() (ledger.Hash, error) {
	switch {
	case len(e.Header) > 0 && len(e.Hash) == 0:
		return ledger.HashHeader(e.Header), nil
	case len(e.Header) == 0 && len(e.Hash) == len(ledger.Hash{}):
		return ledger.Hash(e.Hash), nil
	default:
		return ledger.Hash{}, errors.New("envelope must have either a header or a 32-byte hash")
	}
}

// CheckFork returns ledger.ErrUpgradeRequired if the proven header is of an unknown fork.
func (e *Evidence) CheckFork() error {
	return e.headerErr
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

// IsUnconfirmed reports whether the proven block is neither final nor pending.
func (e *Evidence) IsUnconfirmed() bool {
	return !e.IsFinalized() && e.Number >= e.Checkpoint.CommittedCount()
}

// CountConfirmations returns the number of the proven block's descendants in the checkpoint, or 0 without one.
func (e *Evidence) CountConfirmations() uint64 {
	if e.Checkpoint == nil || e.kind == KindTile {
		return 0
	}
	return e.Checkpoint.BlockCount() - 1 - e.Number
}

// TileProof returns the part of a block's proof that lies inside its tile, or
// nil if the tile is not full yet.
func (e *Evidence) TileProof() []ledger.Hash {
	if e.kind == KindTile || e.Checkpoint == nil || e.Number/commitment.TileSize >= e.Checkpoint.Size/commitment.TileSize {
		return nil
	}
	return e.proof[:commitment.TileHeight]
}

// VerifyManifest checks the manifest at the start of a payload, of which prefix
// may be any leading part. It returns ErrShortPrefix, in constant time, until
// prefix has the whole manifest. It does not retain prefix.
func (e *Evidence) VerifyManifest(prefix []byte) (*Manifest, error) {
	if !e.IsComplete() {
		return nil, e.explainMissingHeader()
	}
	manifest, err := parseManifest(e.ID(), e.kind, prefix)
	if err == nil {
		err = manifest.bindEvidence(e)
	}
	if err != nil {
		return nil, e.markInvalid(err)
	}
	return manifest, nil
}

// VerifyPayload decompresses a whole payload and checks it against the evidence.
func (e *Evidence) VerifyPayload(payload []byte) (*Piece, error) {
	if !e.IsComplete() {
		return nil, e.explainMissingHeader()
	}
	manifest, err := parseWholePayload(e.kind, payload)
	if err == nil {
		err = manifest.bindEvidence(e)
	}
	if err != nil {
		return nil, e.markInvalid(err)
	}
	return manifest.verifyWholePayload(payload)
}

func (e *Evidence) newPiece(block ledger.Block) *Piece {
	block.Header = e.rawHeader
	return &Piece{Number: e.Number, Hash: e.Hash, Finalized: e.IsFinalized(), Unconfirmed: e.IsUnconfirmed(), Confirmations: e.CountConfirmations(), Block: block}
}

// VerifyBlockPayload decompresses the pieces in a payload of the given kind, and
// checks them against an authenticated header. The result has no Header.
func VerifyBlockPayload(header *types.Header, kind Kind, payload []byte) (ledger.Block, error) {
	evidence := Evidence{kind: kind, header: header}
	if header.Number != nil {
		evidence.Number = header.Number.Uint64()
	}
	piece, err := evidence.VerifyPayload(payload)
	if err != nil {
		return ledger.Block{}, err
	}
	return piece.Block, nil
}

func (e *Evidence) explainMissingHeader() error {
	return cmp.Or(e.headerErr, errors.New("reply has no proven header"))
}

// markForged wraps err in ErrForged, unless it is nil or matches one of honestCauses.
func markForged(err error, honestCauses ...error) error {
	if err == nil || slices.ContainsFunc(honestCauses, func(cause error) bool { return errors.Is(err, cause) }) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrForged, err)
}
