package ledger

import (
	"bytes"
	"slices"
)

// Holders must choose equal boundaries, or their segments do not combine.
// journal/segments.md has the cost of other values.
const (
	// targetSegmentSize ends a segment at the next multiple of branchWidth items.
	// Smaller segments compress worse.
	targetSegmentSize = 32 << 10
	// minRemainderSize is the least that is worth a further segment.
	minRemainderSize = targetSegmentSize / 2
	// maxSegmentSize bounds the items of a segment, unless it has only one. A
	// boundary inside a branch node costs up to branchWidth more references.
	maxSegmentSize = 128 << 10
)

// Outline is what a verifier needs besides the header to check each segment of a piece alone.
type Outline struct {
	// ItemCounts has the number of items in each segment. It is [0] if the only
	// segment is the whole piece.
	ItemCounts []int
	// References concatenates, in key order, the RLP references to the largest
	// subtrees of the trie that lie within one segment. A whole piece has none.
	References []byte
}

// SplitPiece divides a body or a receipt list into segments, which are subslices
// of piece. Each is a run of encoded items, and the last one of a body includes the
// ommers and withdrawals. A short piece, or one whose root cannot be computed, stays whole.
func (l List) SplitPiece(piece []byte) (Outline, [][]byte) {
	return l.splitPiece(piece, new(Layout))
}

// SplitVerifiedPiece returns the result of SplitPiece for a piece whose segments
// have all verified with l. It hashes nothing if l has the same boundaries.
func (l *Layout) SplitVerifiedPiece(piece []byte) (Outline, [][]byte) {
	return l.list.splitPiece(piece, l)
}

func (l List) splitPiece(piece []byte, verified *Layout) (Outline, [][]byte) {
	if outline, segments, err := l.splitItems(piece, verified); err == nil && len(segments) > 1 {
		return outline, segments
	}
	return Outline{ItemCounts: []int{0}}, [][]byte{piece}
}

func (l List) splitItems(piece []byte, verified *Layout) (outline Outline, segments [][]byte, err error) {
	items, trailer, err := l.unwrapItems(piece)
	if err != nil {
		return outline, nil, err
	}
	if _, err := countItems(items); err != nil {
		return outline, nil, err
	}
	for rest, first := items, 0; len(rest) > 0; {
		itemCount, size := measureSegment(rest, first)
		segment := rest[:size]
		if size == len(rest) {
			segment = piece[len(piece)-len(trailer)-size:]
		}
		outline.ItemCounts, segments = append(outline.ItemCounts, itemCount), append(segments, segment)
		rest, first = rest[size:], first+itemCount
	}
	if slices.EqualFunc(verified.spans, outline.ItemCounts, func(span Span, itemCount int) bool { return span.ItemCount == itemCount }) {
		outline.References = bytes.Clone(verified.references)
	} else if len(segments) > 1 {
		outline.References, err = l.computeReferences(items, outline.ItemCounts)
	}
	return outline, segments, err
}

// measureSegment returns the extent of the segment that starts with items, at index first.
func measureSegment(items []byte, first int) (itemCount, size int) {
	for size < len(items) {
		nextSize := len(items) - len(skipItems(items[size:], 1))
		if itemCount > 0 && nextSize > maxSegmentSize {
			break
		}
		itemCount, size = itemCount+1, nextSize
		if (first+itemCount)%branchWidth == 0 && size >= targetSegmentSize && len(items)-size >= minRemainderSize {
			break
		}
	}
	return itemCount, size
}

func (l List) computeReferences(items []byte, itemCounts []int) (references []byte, err error) {
	spans, err := listSpans(l, itemCounts)
	if err != nil {
		return nil, err
	}
	h := hasherPool.Get().(*hasher)
	defer releaseHasher(h)
	trie := listTrie{hasher: h, split: l.getSplitFunc(h), itemCount: spans[0].ListLength, unreadItems: items}
	_, err = trie.hashAboveSegments(spans, func(_ int, node trieNode) error {
		offset := len(h.nodeStack)
		err := trie.pushNode(node)
		references = append(references, h.nodeStack[offset:]...)
		return err
	})
	return references, err
}
