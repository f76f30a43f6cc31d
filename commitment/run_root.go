package commitment

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// runRootVersion is the first byte of a run root. It also versions the entries and the trie of package index.
	runRootVersion = 1
	// runRootDomain separates run root signatures from other uses of a key.
	runRootDomain = "nuvola run root\n"
	// maxRunLevel is that of a run of 65,536 blocks.
	maxRunLevel = 16
	// RunStride is the distance between the blocks of one slot.
	RunStride = 16
)

// RunRoot is the signers' commitment to the transaction index of an aligned range of blocks. It names those blocks by
// hash, so it stays true after a reorganization, and does not show that they are canonical.
type RunRoot struct {
	// The run has 2^Level blocks from FirstNumber, which is a multiple of that count.
	Level       uint8
	FirstNumber uint64
	// ParentHash is that of the block before the run, which links consecutive runs. LastHash is that of its last block.
	ParentHash, LastHash Hash
	// StrideHash is that of the RunStride-th ancestor of the last block, or zero. It links the runs of one slot.
	StrideHash Hash
	// TrieRoot is the root of the run's entries.
	TrieRoot Hash
	// EntryCount is the number of entries of a stored run, which determines its pages. Level 0 does not encode it.
	EntryCount uint64
	// Signatures cover the signing ID and all other fields.
	Signatures []Signature
}

// GetLastNumber returns the number of the run's last block.
func (r *RunRoot) GetLastNumber() uint64 { return r.FirstNumber + 1<<r.Level - 1 }

func (r *RunRoot) appendBody(data []byte) []byte {
	data = binary.BigEndian.AppendUint64(append(data, runRootVersion, r.Level), r.FirstNumber)
	data = AppendHashes(data, []Hash{r.ParentHash, r.LastHash, r.StrideHash, r.TrieRoot})
	if r.Level > 0 {
		data = binary.BigEndian.AppendUint64(data, r.EntryCount)
	}
	return data
}

func (r *RunRoot) buildSignedMessage(signingID Hash) []byte {
	return r.appendBody(append([]byte(runRootDomain), signingID[:]...))
}

// Sign is like Checkpoint.Sign.
func (r *RunRoot) Sign(signingID Hash, signerIndex uint8, key ed25519.PrivateKey) Signature {
	return signMessage(r.buildSignedMessage(signingID), signerIndex, key)
}

// Encode returns the binary form of the root.
func (r *RunRoot) Encode() []byte { return appendSignatures(r.appendBody(nil), r.Signatures) }

// DecodeRunRoot parses exactly one run root, without verifying it or retaining data. Errors match ErrMalformed.
func DecodeRunRoot(data []byte) (*RunRoot, error) {
	input := cryptobyte.String(data)
	root := new(RunRoot)
	var version uint8
	isValid := input.ReadUint8(&version) && version == runRootVersion &&
		input.ReadUint8(&root.Level) && root.Level <= maxRunLevel &&
		input.ReadUint64(&root.FirstNumber) && root.FirstNumber < MaxSize && root.FirstNumber%(1<<root.Level) == 0 &&
		input.CopyBytes(root.ParentHash[:]) && input.CopyBytes(root.LastHash[:]) &&
		input.CopyBytes(root.StrideHash[:]) && input.CopyBytes(root.TrieRoot[:]) &&
		(root.Level == 0 || input.ReadUint64(&root.EntryCount)) &&
		readSignatures(&input, &root.Signatures) && len(root.Signatures) <= MaxSignatureCount && input.Empty()
	if !isValid {
		return nil, fmt.Errorf("%w: %d bytes are not a run root of version %d", ErrMalformed, len(data), runRootVersion)
	}
	return root, nil
}

// SelectRunSigners returns the only set that may sign a run whose last block is lastNumber.
func (p Policy) SelectRunSigners(lastNumber uint64) (SignerSet, error) {
	return p.SelectSignerSet(&Checkpoint{Size: lastNumber + 1})
}

// VerifyRunRoot is like Verify. A root of other signers gives ErrSignature.
func (p Policy) VerifyRunRoot(root *RunRoot) error {
	set, err := p.SelectRunSigners(root.GetLastNumber())
	if err != nil {
		return err
	}
	if err := set.checkThreshold(root.Signatures); err != nil {
		return p.wrapSignatureError(err)
	}
	return p.VerifyRunSignatures(root)
}

// VerifyRunSignatures checks the signatures of root, which may be fewer than the threshold.
func (p Policy) VerifyRunSignatures(root *RunRoot) error {
	set, err := p.SelectRunSigners(root.GetLastNumber())
	if err != nil {
		return err
	}
	return p.wrapSignatureError(set.verifySignatures(root.buildSignedMessage(p.ComputeSigningID()), root.Signatures...))
}
