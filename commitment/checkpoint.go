package commitment

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
)

const (
	// MaxSignatureCount limits signatures and thresholds, so that a checkpoint
	// takes at most half of a datagram.
	MaxSignatureCount = 8
	// signatureDomain separates checkpoint signatures from other uses of a key.
	signatureDomain = "nuvola checkpoint\n"
)

// Checkpoint is the signers' statement of the ledger's block hashes at one time.
type Checkpoint struct {
	// Size is the number of final blocks, and Root is the root of their tree.
	Size uint64
	Root Hash
	// Time is the time of signing in Unix milliseconds.
	Time int64
	// PendingCount is the number of confirmed blocks that follow the final ones,
	// and PendingRoot is the root of their tree. A later checkpoint may replace
	// these blocks.
	PendingCount uint16
	PendingRoot  Hash
	// Unconfirmed holds the hashes of the blocks that follow the pending ones.
	Unconfirmed []Hash
	// Signatures cover the network ID and all other fields.
	Signatures []Signature

	// isVersion1 marks a decoded checkpoint of format 1. It has hashPrefixes in
	// place of Unconfirmed, which only its signatures need.
	isVersion1   bool
	hashPrefixes string
}

// Signature is one signer's signature of a checkpoint or a rotation.
type Signature struct {
	// SignerIndex is an index into SignerSet.Keys.
	SignerIndex uint8
	// Bytes is the Ed25519 signature.
	Bytes [ed25519.SignatureSize]byte
}

// Version orders checkpoints by Size, then by Time.
type Version struct {
	Size uint64
	Time int64
}

// Compare returns -1, 0 or 1 if v is older than, equal to or newer than other.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Size, other.Size), cmp.Compare(v.Time, other.Time))
}

// IsNewerThan reports whether v supersedes other.
func (v Version) IsNewerThan(other Version) bool { return v.Compare(other) > 0 }

// Version returns the checkpoint's version, or the zero Version if c is nil.
func (c *Checkpoint) Version() Version {
	if c == nil {
		return Version{}
	}
	return Version{Size: c.Size, Time: c.Time}
}

// CommittedCount returns the number of final and pending blocks, or 0 if c is nil.
func (c *Checkpoint) CommittedCount() uint64 {
	if c == nil {
		return 0
	}
	return c.Size + uint64(c.PendingCount)
}

// BlockCount returns the number of final, pending and unconfirmed blocks, or 0 if c is nil.
func (c *Checkpoint) BlockCount() uint64 {
	if c == nil {
		return 0
	}
	return c.CommittedCount() + uint64(len(c.Unconfirmed))
}

// GetUnconfirmedHash returns the hash of block number if that block is unconfirmed. c may be nil.
func (c *Checkpoint) GetUnconfirmedHash(number uint64) (Hash, bool) {
	if number < c.CommittedCount() || number >= c.BlockCount() {
		return Hash{}, false
	}
	return c.Unconfirmed[number-c.CommittedCount()], true
}

// IsUnconfirmed reports whether hash is that of an unconfirmed block. It
// reports false if c is nil.
func (c *Checkpoint) IsUnconfirmed(hash Hash) bool {
	return c != nil && slices.Contains(c.Unconfirmed, hash)
}

// CountSharedBlocks returns how many leading blocks c and other provably have in common.
// A block's hash determines all of its ancestors.
func (c *Checkpoint) CountSharedBlocks(other *Checkpoint) uint64 {
	hasSameCounts := c.Size == other.Size && c.PendingCount == other.PendingCount
	if hasSameCounts && c.PendingRoot != other.PendingRoot {
		return c.Size
	}
	for offset, hash := range slices.Backward(c.Unconfirmed) {
		if other.IsUnconfirmed(hash) {
			return c.CommittedCount() + uint64(offset) + 1
		}
	}
	if hasSameCounts {
		return c.CommittedCount()
	}
	return min(c.Size, other.Size)
}

// Clone returns a deep copy.
func (c *Checkpoint) Clone() *Checkpoint {
	clone := *c
	clone.Unconfirmed, clone.Signatures = slices.Clone(c.Unconfirmed), slices.Clone(c.Signatures)
	return &clone
}

// Sign returns the signature of the signer with signerIndex and key. It does not
// add it to c.Signatures. signingID is the result of Policy.ComputeSigningID.
func (c *Checkpoint) Sign(signingID Hash, signerIndex uint8, key ed25519.PrivateKey) Signature {
	return signMessage(c.buildSignedMessage(signingID), signerIndex, key)
}

func signMessage(message []byte, signerIndex uint8, key ed25519.PrivateKey) Signature {
	signature := ed25519.Sign(key, message)
	return Signature{SignerIndex: signerIndex, Bytes: [ed25519.SignatureSize]byte(signature)}
}

func (c *Checkpoint) buildSignedMessage(signingID Hash) []byte {
	return c.appendBody(append([]byte(signatureDomain), signingID[:]...))
}

func (c *Checkpoint) checkLimits() error {
	switch {
	case c.Size > MaxSize:
		return fmt.Errorf("%w: checkpoint size %d exceeds %d", ErrMalformed, c.Size, MaxSize)
	case c.Time < 0:
		return fmt.Errorf("%w: checkpoint time %d is negative", ErrMalformed, c.Time)
	case c.PendingCount > MaxPendingCount:
		return fmt.Errorf("%w: pending count %d exceeds %d", ErrMalformed, c.PendingCount, MaxPendingCount)
	case len(c.Unconfirmed) > PendingConfirmations:
		return fmt.Errorf("%w: unconfirmed count %d exceeds %d", ErrMalformed, len(c.Unconfirmed), PendingConfirmations)
	case len(c.Signatures) > MaxSignatureCount:
		return fmt.Errorf("%w: signature count %d exceeds %d", ErrMalformed, len(c.Signatures), MaxSignatureCount)
	}
	return nil
}
