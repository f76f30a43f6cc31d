package content

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// MaxBucketCount is the most buckets in one payload. It exceeds the number of blocks that a slot keeps.
const MaxBucketCount = 32

// ErrNoSigners means that an anchor cannot verify the root of a run, because it trusts no signer.
var ErrNoSigners = errors.New("the index needs trust in the signers, which a pinned root or header excludes")

// BucketQuery is the Key.Index of KindBucket. It asks for one bucket of the run of the key's block, and for as many
// of the same bucket of every commitment.RunStride-th ancestor as the holder has, up to Count in all.
type BucketQuery struct {
	// Prefix is the first byte of a fingerprint.
	Prefix byte
	// Count is from 1 to MaxBucketCount.
	Count int
}

// Encode returns the Key.Index of the query.
func (q BucketQuery) Encode() uint64 { return uint64(q.Count-1)<<8 | uint64(q.Prefix) }

// DecodeBucketQuery is the inverse of Encode. It ignores higher bits, which a later version may use.
func DecodeBucketQuery(encoded uint64) BucketQuery {
	return BucketQuery{Prefix: byte(encoded), Count: int(encoded>>8%MaxBucketCount) + 1}
}

// GetPrefix returns the prefix of the query's buckets.
func (q BucketQuery) GetPrefix() index.Prefix {
	return index.NewPrefix([]byte{q.Prefix}, index.BlockPrefixLength)
}

// Bucket is all entries of a run that start with one prefix.
type Bucket struct {
	Root *commitment.RunRoot
	// Entries are in order.
	Entries []index.Entry

	proof []byte
}

// ProveBucket returns the bucket of run, whose signed root is given.
func ProveBucket(root *commitment.RunRoot, run *index.Run, prefix index.Prefix) Bucket {
	// A run in memory has no read errors.
	proof, _ := index.ProveBucket(run, prefix)
	entries, _ := run.ReadEntries(prefix)
	return Bucket{Root: root, Entries: entries, proof: proof}
}

// encodedBucket is an element of the decompressed segment of a payload of KindBucket.
type encodedBucket struct {
	Root, Proof []byte
}

// EncodeBucketPayload returns the payload of KindBucket. buckets are in descending order of their blocks.
func EncodeBucketPayload(buckets []Bucket) []byte {
	elements := make([]encodedBucket, len(buckets))
	for position, bucket := range buckets {
		elements[position] = encodedBucket{bucket.Root.Encode(), bucket.proof}
	}
	encoded, _ := rlp.EncodeToBytes(elements) // RLP can encode every value of these field types.
	return encodeDerivedPayload(encoded)
}

// verifyBucketSegment checks the decompressed segment of a payload of KindBucket.
func (e *Evidence) verifyBucketSegment(segment []byte) error {
	buckets, err := e.decodeBuckets(segment)
	for _, bucket := range buckets {
		if err := e.anchor.verifyRunRoot(e, bucket.Root); err != nil {
			return fmt.Errorf("root of block %d: %w", bucket.Root.FirstNumber, err)
		}
	}
	return err
}

// decodeBuckets checks all but the signatures of the roots.
func (e *Evidence) decodeBuckets(segment []byte) ([]Bucket, error) {
	query := DecodeBucketQuery(e.keyIndex)
	list, _, err := rlp.SplitList(segment)
	if err != nil {
		return nil, fmt.Errorf("buckets: %w", err)
	}
	if count, _ := rlp.CountValues(list); count == 0 || count > query.Count {
		return nil, fmt.Errorf("bucket count is %d, expected 1 to %d", count, query.Count)
	}
	var elements []encodedBucket
	if err := rlpcodec.DecodeKnown(segment, &elements); err != nil {
		return nil, fmt.Errorf("buckets: %w", err)
	}
	buckets := make([]Bucket, len(elements))
	expectedHash := e.Hash
	for position, element := range elements {
		expectedNumber := e.Number - uint64(position)*commitment.RunStride
		if buckets[position], err = element.checkProof(expectedNumber, expectedHash, query); err != nil {
			return nil, fmt.Errorf("bucket %d: %w", position, err)
		}
		expectedHash = buckets[position].Root.StrideHash
	}
	return buckets, nil
}

func (b encodedBucket) checkProof(number uint64, hash ledger.Hash, query BucketQuery) (Bucket, error) {
	root, err := commitment.DecodeRunRoot(b.Root)
	if err != nil {
		return Bucket{}, err
	}
	if root.Level != 0 || root.FirstNumber != number || root.LastHash != hash {
		return Bucket{}, fmt.Errorf("run is of level %d and block %d with hash %v, expected 0, %d and %v",
			root.Level, root.FirstNumber, root.LastHash, number, hash)
	}
	entries, err := index.CheckBucket(root.TrieRoot, query.GetPrefix(), b.Proof)
	return Bucket{Root: root, Entries: entries, proof: b.Proof}, err
}

func (a *signerAnchor) verifyRunRoot(evidence *Evidence, root *commitment.RunRoot) error {
	policy := a.signers.GetPolicy()
	if evidence.SignerGeneration != policy.GetGeneration() {
		return commitment.ErrRetiredSigners // A concurrent fetch has seen other signers.
	}
	return policy.VerifyRunRoot(root)
}

func (unsignedAnchor) verifyRunRoot(*Evidence, *commitment.RunRoot) error { return ErrNoSigners }

// markInvalidBuckets is markInvalid for KindBucket, whose format no fork changes. While the signers change,
// an honest node can send the checkpoint of one set and a root of the other.
func markInvalidBuckets(err error) error {
	return markForged(err, commitment.ErrSignature, commitment.ErrRetiredSigners, ErrNoSigners)
}
