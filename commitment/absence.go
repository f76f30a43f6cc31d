package commitment

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// statementVersion is the first byte of an index statement, and so of an absence proof.
	statementVersion = 1
	// statementDomain separates statement signatures from other uses of a key.
	statementDomain = "nuvola index\n"
)

// IndexStatement is the signers' commitment to the set of block hashes of one
// checkpoint. It has that checkpoint's time and signer set.
type IndexStatement struct {
	// BaseRoot is the root of the Index of all full tiles of final blocks. TipRoot is
	// that of the checkpoint's other blocks: final, pending and unconfirmed.
	BaseRoot, TipRoot Hash
	// Signatures cover the checkpoint's body and both roots.
	Signatures []Signature
}

// NewIndexStatement returns the unsigned statement of a complete index and of the hashes that follow it.
func NewIndexStatement(base *Index, tipHashes []Hash) *IndexStatement {
	return &IndexStatement{BaseRoot: newShardTable(base.ListShardRoots()).getRoot(), TipRoot: buildTipTree(base.size, tipHashes).root}
}

func (s *IndexStatement) appendBody(data []byte) []byte {
	return AppendHashes(append(data, statementVersion), []Hash{s.BaseRoot, s.TipRoot})
}

func (s *IndexStatement) buildSignedMessage(signingID Hash, checkpoint *Checkpoint) []byte {
	return s.appendBody(checkpoint.appendBody(append([]byte(statementDomain), signingID[:]...)))
}

// Sign is like Checkpoint.Sign, for the statement of checkpoint.
func (s *IndexStatement) Sign(signingID Hash, checkpoint *Checkpoint, signerIndex uint8, key ed25519.PrivateKey) Signature {
	return signMessage(s.buildSignedMessage(signingID, checkpoint), signerIndex, key)
}

// Encode returns the binary form of the statement, or nil if s is nil.
func (s *IndexStatement) Encode() []byte {
	if s == nil {
		return nil
	}
	return appendSignatures(s.appendBody(nil), s.Signatures)
}

// DecodeIndexStatement parses exactly one statement, without verifying it. Errors match ErrMalformed.
func DecodeIndexStatement(data []byte) (*IndexStatement, error) {
	input, statement := cryptobyte.String(data), new(IndexStatement)
	if !statement.readFields(&input) || !input.Empty() {
		return nil, fmt.Errorf("%w: %d bytes are not an index statement of version %d", ErrMalformed, len(data), statementVersion)
	}
	return statement, nil
}

func (s *IndexStatement) readFields(input *cryptobyte.String) bool {
	var version uint8
	return input.ReadUint8(&version) && version == statementVersion && input.CopyBytes(s.BaseRoot[:]) && input.CopyBytes(s.TipRoot[:]) &&
		readSignatures(input, &s.Signatures) && len(s.Signatures) <= MaxSignatureCount
}

// VerifyStatement is like Verify, for the statement of a verified checkpoint. The signer
// set is then known, so errors in the signatures match ErrMismatch.
func (p Policy) VerifyStatement(checkpoint *Checkpoint, statement *IndexStatement) error {
	set, err := p.SelectSignerSet(checkpoint)
	if err != nil {
		return err
	}
	if err := set.checkThreshold(statement.Signatures); err != nil {
		return wrapStatementError(err)
	}
	return p.VerifyStatementSignatures(checkpoint, statement, statement.Signatures...)
}

// VerifyStatementSignatures checks any number of signatures of the statement of checkpoint.
func (p Policy) VerifyStatementSignatures(checkpoint *Checkpoint, statement *IndexStatement, signatures ...Signature) error {
	set, err := p.SelectSignerSet(checkpoint)
	if err != nil {
		return err
	}
	return wrapStatementError(set.verifySignatures(statement.buildSignedMessage(p.ComputeSigningID(), checkpoint), signatures...))
}

func wrapStatementError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("index statement %w: %w", ErrMismatch, err)
}

// indexPath is a bucket, and the siblings of the path from the root down to it.
type indexPath struct {
	siblings []Hash
	bucket   []indexEntry
}

func (p *indexPath) appendFields(data []byte) []byte {
	data = AppendHashes(append(data, byte(len(p.siblings))), p.siblings)
	return appendEntries(append(data, byte(len(p.bucket))), p.bucket...)
}

func (p *indexPath) readFields(input *cryptobyte.String) bool {
	var depth, entryCount uint8
	var entries []byte
	ok := input.ReadUint8(&depth) && depth <= maxIndexDepth && readHashes(input, uint64(depth), &p.siblings) &&
		input.ReadUint8(&entryCount) && entryCount <= maxBucketLength && input.ReadBytes(&entries, int(entryCount)*IndexEntrySize)
	p.bucket = decodeEntries(entries)
	return ok
}

// excludesEntry reports whether the tree with root lacks the fingerprint of target. That
// fingerprint selects each branch, so the path of another bucket leads to another root.
func (p *indexPath) excludesEntry(root Hash, target indexEntry) bool {
	node := hashBucket(p.bucket)
	for depth, sibling := range slices.Backward(p.siblings) {
		children := [2]Hash{sibling, sibling}
		children[target.getBit(depth)] = node
		node = hashChildren(children[0], children[1])
	}
	return node == root && !slices.ContainsFunc(p.bucket, target.hasSameFingerprint)
}

// CheckAbsence verifies a result of State.ProveAbsence: that no block of checkpoint, which
// Verify has accepted, has hash. Errors match ErrMalformed or ErrMismatch.
func (p Policy) CheckAbsence(checkpoint *Checkpoint, hash Hash, proof []byte) error {
	var statement IndexStatement
	var base, tip indexPath
	if input := cryptobyte.String(proof); !statement.readFields(&input) || !base.readFields(&input) || !tip.readFields(&input) || !input.Empty() {
		return fmt.Errorf("%w: %d bytes are not an absence proof of version %d", ErrMalformed, len(proof), statementVersion)
	}
	if target := newIndexEntry(hash, 0); !base.excludesEntry(statement.BaseRoot, target) || !tip.excludesEntry(statement.TipRoot, target) {
		return fmt.Errorf("absence proof of hash %v %w", hash, ErrMismatch)
	}
	return p.VerifyStatement(checkpoint, &statement)
}
