package index

import (
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
)

const (
	// meanBucketWeight entries, or fewer, share the prefix of a first request. A longer prefix would tell a node more
	// about the key, and save under 200 bytes.
	meanBucketWeight = 32
	// maxBucketWeight bounds what a proof has below its prefix: about 1 kB of a busy address, or 2 kB of other entries.
	maxBucketWeight = 256
	// MaxStoredProofSize exceeds the proof of the longest prefix with the longest entries.
	MaxStoredProofSize = 12 << 10
)

var emptyHash = hashSubtree(Prefix{}, nil, nil)

// BucketRequest names the entries of a stored run that start with Prefix, and the page to ask for them.
type BucketRequest struct {
	Page, Prefix Prefix
}

// NewBucketRequest returns the first request for the entries of fingerprint in the stored run of root.
func NewBucketRequest(root *commitment.RunRoot, fingerprint Fingerprint) BucketRequest {
	return BucketRequest{
		Page:   NewPrefix(fingerprint[:], computeDepth(root.EntryCount, meanPageWeight)),
		Prefix: NewPrefix(fingerprint[:], computeDepth(root.EntryCount, meanBucketWeight)),
	}
}

// CanContain reports whether the bucket can have an entry of fingerprint in the blocks from first to last.
func (r BucketRequest) CanContain(fingerprint Fingerprint, first, last uint64) bool {
	const lastIndex = 1<<(8*transactionIndexSize) - 1
	return r.Prefix.compareEntry(NewEntry(fingerprint, Position{first, 0})) <= 0 &&
		r.Prefix.compareEntry(NewEntry(fingerprint, Position{min(last, commitment.MaxSize-1), lastIndex})) >= 0
}

// StoredBucket is the verified answer to a BucketRequest. Every entry with the request's prefix is either in Entries,
// or in exactly one bucket of Remaining. Both are in order.
type StoredBucket struct {
	Entries []Entry
	// Remaining is empty unless a busy address shares the prefix. Each has a longer prefix or a deeper page.
	Remaining []BucketRequest
}

// ProveBucket returns the proof of the entries that start with prefix, as far as the page has them and they fit
// maxBucketWeight. It fails if prefix is outside the page.
func (p *Page) ProveBucket(prefix Prefix) ([]byte, error) {
	if !prefix.startsWith(p.Prefix) {
		return nil, fmt.Errorf("prefix %v is outside page %v", prefix, p.Prefix)
	}
	return p.trie.extractBucket(Prefix{}, prefix).appendEncoding(nil, p.Root.FirstNumber), nil
}

// extractBucket omits what is beside the path from the node, which is at prefix, to bucketPrefix.
func (n *trieNode) extractBucket(prefix, bucketPrefix Prefix) *trieNode {
	if n.kind == kindPage {
		return newPage(n.children[0].extractBucket(prefix, bucketPrefix))
	}
	if prefix == bucketPrefix {
		return n.pruneToWeight(prefix, maxBucketWeight)
	}
	halves := n.splitHalves(prefix)
	if halves == nil {
		return n
	}
	bit := bucketPrefix.bits.getBit(prefix.length)
	sibling := halves[1-bit].omitContent(prefix.appendBit(1 - bit))
	return newBranch(bit, halves[bit].extractBucket(prefix.appendBit(bit), bucketPrefix), sibling)
}

// omitContent returns the shortest node with the same hash. The path to a busy address has about 60 empty siblings.
func (n *trieNode) omitContent(prefix Prefix) *trieNode {
	hash := n.computeHash(prefix)
	if hash == emptyHash {
		return newEntries(nil)
	}
	return newOmitted(hash)
}

// pruneToWeight keeps the lighter halves first, so the neighbors of a busy address rarely need a second request.
func (n *trieNode) pruneToWeight(prefix Prefix, maxWeight int) *trieNode {
	if n.kind == kindPage || n.computeWeight() <= maxWeight {
		return n
	}
	halves := n.splitHalves(prefix)
	if halves == nil || maxWeight < branchWeight+2*omittedWeight {
		return newOmitted(n.computeHash(prefix))
	}
	var heavier byte
	if halves[1].computeWeight() > halves[0].computeWeight() {
		heavier = 1
	}
	lighter := halves[1-heavier]
	if lighter.kind != kindPage && branchWeight+lighter.computeWeight()+omittedWeight > maxWeight {
		lighter = newOmitted(lighter.computeHash(prefix.appendBit(1 - heavier)))
	}
	maxWeight -= branchWeight + lighter.computeWeight()
	return newBranch(heavier, halves[heavier].pruneToWeight(prefix.appendBit(heavier), maxWeight), lighter)
}

// CheckStoredBucket verifies a result of Page.ProveBucket against root, whose signatures the caller has verified.
// No honest node sends a proof that fails. Errors match ErrInvalidProof.
func CheckStoredBucket(root *commitment.RunRoot, request BucketRequest, proof []byte) (StoredBucket, error) {
	if len(proof) > MaxStoredProofSize {
		return StoredBucket{}, fmt.Errorf("%w: size is %d, limit is %d",
			ErrInvalidProof, len(proof), MaxStoredProofSize)
	}
	trie, err := parseTrie(root, proof)
	if err == nil {
		err = trie.checkRoot(root)
	}
	if err != nil {
		return StoredBucket{}, err
	}
	var bucket StoredBucket
	bucket.addSubtree(trie, BucketRequest{}, request.Prefix)
	for _, remaining := range bucket.Remaining {
		isDeeper := remaining.Page != request.Page || remaining.Prefix != request.Prefix
		if !isDeeper || !remaining.Page.startsWith(request.Page) {
			return StoredBucket{}, fmt.Errorf("%w: it omits prefix %v of page %v",
				ErrInvalidProof, request.Prefix, request.Page)
		}
	}
	return bucket, nil
}

// addSubtree adds what starts with bucketPrefix of node, whose prefix and nearest page are in location.
func (b *StoredBucket) addSubtree(node *trieNode, location BucketRequest, bucketPrefix Prefix) {
	isAbove := bucketPrefix.startsWith(location.Prefix)
	if !isAbove && !location.Prefix.startsWith(bucketPrefix) {
		return
	}
	switch node.kind {
	case kindOmitted:
		if isAbove {
			location.Prefix = bucketPrefix
		}
		b.Remaining = append(b.Remaining, location)
	case kindEntries:
		b.Entries = append(b.Entries, selectEntries(node.entries, bucketPrefix)...)
	case kindPage:
		b.addSubtree(node.children[0], BucketRequest{location.Prefix, location.Prefix}, bucketPrefix)
	case kindBranch:
		for bit, child := range node.children {
			b.addSubtree(child, BucketRequest{location.Page, location.Prefix.appendBit(byte(bit))}, bucketPrefix)
		}
	}
}
