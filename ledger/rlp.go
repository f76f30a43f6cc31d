package ledger

import (
	"fmt"

	"github.com/ethereum/go-ethereum/rlp"
)

// unwrapPiece returns the content of the outer list of a body or receipt list.
func unwrapPiece(encoded []byte, limit int) ([]byte, error) {
	if err := checkSize(encoded, limit); err != nil {
		return nil, err
	}
	return unwrapList(encoded)
}

// unwrapList returns the content of a list that spans all of encoded.
func unwrapList(encoded []byte) ([]byte, error) {
	content, rest, err := rlp.SplitList(encoded)
	if err == nil && len(rest) > 0 {
		return nil, fmt.Errorf("%d trailing bytes after the list", len(rest))
	}
	return content, err
}

// countItems returns the number of concatenated RLP values in items.
func countItems(items []byte) (count int, err error) {
	for ; len(items) > 0; count++ {
		if count == MaxItemCount {
			return 0, fmt.Errorf("item count exceeds the limit of %d", MaxItemCount)
		}
		if _, _, items, err = rlp.Split(items); err != nil {
			return 0, fmt.Errorf("item %d: %w", count, err)
		}
	}
	return count, nil
}

// skipItems returns what follows the first count RLP values of items, which must be valid.
func skipItems(items []byte, count int) []byte {
	for range count {
		_, _, items, _ = rlp.Split(items)
	}
	return items
}

// splitEncodedList is rlp.SplitList, except that the list keeps its prefix.
func splitEncodedList(input []byte) (encoded, rest []byte, err error) {
	if _, rest, err = rlp.SplitList(input); err != nil {
		return nil, nil, err
	}
	return input[:len(input)-len(rest)], rest, nil
}

// splitFixedString is rlp.SplitString for a string of exactly size bytes.
func splitFixedString(input []byte, size int) (content, rest []byte, err error) {
	content, rest, err = rlp.SplitString(input)
	if err == nil && len(content) != size {
		return nil, nil, fmt.Errorf("size is %d bytes, expected %d", len(content), size)
	}
	return content, rest, err
}

// The first byte of an empty RLP string and of an empty RLP list.
const (
	stringTag = 0x80
	listTag   = 0xc0
)
