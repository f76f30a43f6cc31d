package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
)

// MaxSegmentCount limits the segments of a piece, at the number that SplitPiece can make.
const MaxSegmentCount = MaxBlockSize / targetSegmentSize

// Span identifies a segment within a block. At most one byte string verifies for
// a header and a Span, so segments combine across layouts wherever spans are equal.
// The three integers are 0 for a whole piece.
type Span struct {
	List             List
	First, ItemCount int
	// ListLength is proven only by all segments together: with a false length of 128,
	// the reference to index 0 hides the later items, and only the first segment fails.
	ListLength int
}

func (s Span) isWhole() bool { return s.ListLength == 0 }

func (s Span) getEnd() int { return s.First + s.ItemCount }

func listSpans(list List, itemCounts []int) ([]Span, error) {
	if slices.Equal(itemCounts, []int{0}) {
		return []Span{{List: list}}, nil
	}
	if len(itemCounts) < 2 || len(itemCounts) > MaxSegmentCount {
		return nil, fmt.Errorf("segment count is %d, expected 2 to %d or a whole piece", len(itemCounts), MaxSegmentCount)
	}
	spans, listLength := make([]Span, len(itemCounts)), 0
	for index, itemCount := range itemCounts {
		if itemCount < 1 || itemCount > MaxItemCount-listLength {
			return nil, fmt.Errorf("item count of segment %d is %d, expected 1 to %d", index, itemCount, MaxItemCount-listLength)
		}
		spans[index] = Span{List: list, First: listLength, ItemCount: itemCount}
		listLength += itemCount
	}
	for index := range spans {
		spans[index].ListLength = listLength
	}
	return spans, nil
}

// hashAboveSegments returns the root of a list with at least two spans. pushSubtree
// must push the reference to each largest node within one segment, in key order.
func (t *listTrie) hashAboveSegments(spans []Span, pushSubtree func(segmentIndex int, node trieNode) error) (Hash, error) {
	var pushChild func(trieNode) error
	pushChild = func(node trieNode) error {
		// Below the root, key order is index order.
		firstIndex, lastIndex := t.getIndex(node.start), t.getIndex(node.end-1)
		segmentIndex := sort.Search(len(spans), func(i int) bool { return spans[i].getEnd() > firstIndex })
		if lastIndex < spans[segmentIndex].getEnd() {
			return pushSubtree(segmentIndex, node)
		}
		return t.pushParent(node, pushChild)
	}
	if err := t.pushParent(trieNode{end: t.itemCount}, pushChild); err != nil {
		return Hash{}, err
	}
	return t.popRoot(), nil
}

// Layout is a parsed Outline. It is immutable.
type Layout struct {
	list  List
	spans []Span
	// A whole piece has none of these.
	references []byte
	subtrees   [][]subtree
	root       Hash
}

type subtree struct {
	node      trieNode
	reference []byte
}

// NewLayout parses an untrusted outline. The error matches ErrMalformed.
func NewLayout(list List, outline Outline) (*Layout, error) {
	spans, err := listSpans(list, outline.ItemCounts)
	layout := &Layout{list: list, spans: spans, references: bytes.Clone(outline.References)}
	if err == nil {
		layout.root, layout.subtrees, err = layout.hashReferences(nil)
	}
	if err != nil {
		return nil, wrapMalformed(list.getPieceName()+" manifest", err)
	}
	return layout, nil
}

// hashReferences returns the root above l.references, and the subtrees of each segment. proof may be nil.
func (l *Layout) hashReferences(proof *proofBuilder) (root Hash, subtrees [][]subtree, err error) {
	h := hasherPool.Get().(*hasher)
	defer releaseHasher(h)
	unread := l.references
	subtrees = make([][]subtree, len(l.spans))
	pushSubtree := func(segmentIndex int, node trieNode) error {
		_, _, rest, err := rlp.Split(unread)
		if err != nil {
			return fmt.Errorf("reference of segment %d: %w", segmentIndex, err)
		}
		reference := unread[:len(unread)-len(rest)]
		if len(reference) > maxReferenceSize {
			return fmt.Errorf("reference of segment %d has %d bytes, limit is %d", segmentIndex, len(reference), maxReferenceSize)
		}
		subtrees[segmentIndex] = append(subtrees[segmentIndex], subtree{node, reference})
		h.nodeStack, unread = append(h.nodeStack, reference...), rest
		return nil
	}
	if !l.spans[0].isWhole() {
		trie := listTrie{hasher: h, itemCount: l.spans[0].ListLength, proof: proof}
		root, err = trie.hashAboveSegments(l.spans, pushSubtree)
	}
	if err == nil && len(unread) > 0 {
		err = fmt.Errorf("%d trailing bytes after the last reference", len(unread))
	}
	return root, subtrees, err
}

// CountSegments returns the number of segments.
func (l *Layout) CountSegments() int { return len(l.spans) }

// GetSpan returns the span of a segment.
func (l *Layout) GetSpan(index int) Span { return l.spans[index] }

// VerifyRoot checks the references against header. The item counts remain claims
// until their segments verify. The error matches ErrMismatch.
func (l *Layout) VerifyRoot(header *types.Header) error {
	if l.spans[0].isWhole() {
		return nil
	}
	return checkRoot("root of the manifest", l.root, l.list.getRoot(header))
}

// VerifySegment checks that header commits to segment as the one with the given
// index. The error matches ErrMalformed or ErrMismatch.
func (l *Layout) VerifySegment(header *types.Header, index int, segment []byte) error {
	if l.spans[index].isWhole() {
		return l.list.verifyPiece(header, segment)
	}
	if err := l.VerifyRoot(header); err != nil {
		return err
	}
	h := hasherPool.Get().(*hasher)
	defer releaseHasher(h)
	trailer, err := l.checkSubtrees(h, index, segment)
	switch {
	case err != nil:
		return err
	case l.list == Transactions && index == len(l.spans)-1:
		roots, err := h.hashTrailer(trailer)
		if err != nil {
			return wrapMalformed("body", err)
		}
		return roots.checkTrailer(header)
	case len(trailer) > 0:
		return wrapMalformed(l.list.getPieceName(), fmt.Errorf("%d trailing bytes after the last item", len(trailer)))
	}
	return nil
}

// checkSubtrees compares the items of segment with their references, and returns what follows them.
func (l *Layout) checkSubtrees(h *hasher, index int, segment []byte) (trailer []byte, err error) {
	span := l.spans[index]
	trie := listTrie{
		hasher: h, split: l.list.getSplitFunc(h), itemCount: span.ListLength,
		unreadItems: segment, readCount: span.First, omittedCount: span.ListLength - span.getEnd(),
	}
	for _, expected := range l.subtrees[index] {
		if err := trie.pushNode(expected.node); err != nil {
			return nil, wrapMalformed(l.list.getPieceName(), err)
		}
		if reference := h.popReference(); !bytes.Equal(reference, expected.reference) {
			return nil, fmt.Errorf("%w: subtree at item %d is %#x, expected %#x", ErrMismatch, trie.getIndex(expected.node.start), reference, expected.reference)
		}
	}
	return trie.unreadItems, nil
}

// MaxPrefixSize bounds the result of EncodePrefix: two RLP prefixes with sizes of 4 bytes.
const MaxPrefixSize = 2 * 5

// EncodePrefix returns the bytes that precede the concatenation of all segments in the piece.
func (l *Layout) EncodePrefix(segments [][]byte) []byte {
	last := len(l.spans) - 1
	if l.spans[last].isWhole() {
		return nil
	}
	size := 0
	for _, segment := range segments {
		size += len(segment)
	}
	var innerPrefix []byte
	if l.list == Transactions {
		innerPrefix = rlpcodec.AppendPrefix(nil, listTag, size-len(skipItems(segments[last], l.spans[last].ItemCount)))
	}
	return append(rlpcodec.AppendPrefix(nil, listTag, len(innerPrefix)+size), innerPrefix...)
}

// CheckTypes returns ErrUpgradeRequired if a verified segment has a transaction of an unknown type.
func (s Span) CheckTypes(segment []byte) error {
	if s.List != Transactions {
		return nil
	}
	if s.isWhole() {
		segment, _, _ = s.List.unwrapItems(segment)
	}
	// The ommers and the withdrawals are lists, and so look like legacy transactions.
	for value, rest, err := splitTransaction(segment); err == nil; value, rest, err = splitTransaction(rest) {
		if isUnknownType(uint64(value.Suffix[0])) {
			return fmt.Errorf("%w: %w", ErrUpgradeRequired, types.ErrTxTypeNotSupported)
		}
	}
	return nil
}
