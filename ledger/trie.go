package ledger

import (
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// leafValue is the trie value of a list item: prefix followed by suffix. It has
// two parts so that a receipt's logs are hashed without being copied. A value
// is never a single byte below 0x80, so its RLP string always has a prefix.
type leafValue struct {
	prefix, suffix []byte
}

// splitFunc checks the first of the concatenated RLP values in items, and
// returns its trie value and the other items. The value is valid until the
// next call.
type splitFunc func(items []byte) (value leafValue, rest []byte, err error)

// trieKey is the RLP encoding of an item index, aligned to the high bits.
type trieKey struct {
	nibbles     uint32
	nibbleCount int
}

// encodeKey returns the key of an index below 1<<24.
func encodeKey(index int) trieKey {
	switch value := uint32(index); {
	case value == 0:
		return trieKey{stringTag << 24, 2}
	case value < stringTag:
		return trieKey{value << 24, 2}
	default:
		byteCount := (bits.Len32(value) + 7) / 8
		return trieKey{uint32(stringTag+byteCount)<<24 | value<<(24-8*byteCount), 2 + 2*byteCount}
	}
}

func (k trieKey) getNibble(depth int) byte {
	return byte(k.nibbles>>(28-4*depth)) & 0xf
}

// Flags in the first byte of a hex-prefix path (Yellow Paper, appendix C).
const (
	extensionFlag = 0x00
	oddLengthFlag = 0x10
	leafFlag      = 0x20
)

// appendPath appends nibbles [start, end) as a hex-prefix path in an RLP string.
func (k trieKey) appendPath(output []byte, flags byte, start, end int) []byte {
	if (end-start)%2 == 1 {
		flags |= oddLengthFlag | k.getNibble(start)
		start++
	}
	if start < end {
		output = appendPrefix(output, stringTag, 1+(end-start)/2)
	}
	output = append(output, flags)
	for ; start < end; start += 2 {
		output = append(output, k.getNibble(start)<<4|k.getNibble(start+1))
	}
	return output
}

// listTrie hashes the Merkle Patricia trie that maps the RLP encoding of each
// index to a list item. The keys, and so the shape, follow from itemCount alone,
// so one depth-first pass needs no insertions and no node objects.
//
// An item's rank is its position in key order: 1 to 127, then 0, then 128 and up.
type listTrie struct {
	*hasher
	split     splitFunc
	itemCount int
	// firstItem is item 0; unreadItems starts at the next other item.
	firstItem, unreadItems []byte
}

// hashList returns the trie root of the concatenated RLP values in items.
func (h *hasher) hashList(items []byte, split splitFunc) (Hash, error) {
	trie := listTrie{hasher: h, split: split}
	for rest := items; len(rest) > 0; trie.itemCount++ {
		if trie.itemCount == MaxItemCount {
			return Hash{}, fmt.Errorf("item count exceeds the limit of %d", MaxItemCount)
		}
		var err error
		if _, _, rest, err = rlp.Split(rest); err != nil {
			return Hash{}, fmt.Errorf("item %d: %w", trie.itemCount, err)
		}
		if trie.itemCount == 0 {
			trie.firstItem, trie.unreadItems = items[:len(items)-len(rest)], rest
		}
	}
	if trie.itemCount == 0 {
		return types.EmptyRootHash, nil
	}
	h.nodeStack = h.nodeStack[:0]
	if err := trie.pushNode(0, trie.itemCount, 0); err != nil {
		return Hash{}, err
	}
	if reference := h.nodeStack; len(reference) < common.HashLength {
		return h.hashBytes(reference), nil // A root is hashed however short it is.
	}
	return Hash(h.nodeStack[1:]), nil
}

func (t *listTrie) getIndex(rank int) int {
	switch firstItemRank := min(t.itemCount, stringTag) - 1; {
	case rank < firstItemRank:
		return rank + 1
	case rank == firstItemRank:
		return 0
	default:
		return rank
	}
}

func (t *listTrie) getKey(rank int) trieKey {
	return encodeKey(t.getIndex(rank))
}

// pushNode pushes the reference to the node that holds ranks [start, end), whose
// keys share their first depth nibbles.
func (t *listTrie) pushNode(start, end, depth int) error {
	if end-start == 1 {
		return t.pushLeaf(t.getIndex(start), depth)
	}
	key := t.getKey(start)
	branchDepth := bits.LeadingZeros32(key.nibbles^t.getKey(end-1).nibbles) / 4
	if branchDepth == depth {
		return t.pushBranch(start, end, depth)
	}
	offset := len(t.nodeStack)
	t.nodeStack = key.appendPath(t.nodeStack, extensionFlag, depth, branchDepth)
	if err := t.pushBranch(start, end, branchDepth); err != nil {
		return err
	}
	t.finishNode(offset, nil)
	return nil
}

func (t *listTrie) pushBranch(start, end, depth int) error {
	offset := len(t.nodeStack)
	for nibble := range byte(16) {
		leafCount := sort.Search(end-start, func(i int) bool { return t.getKey(start+i).getNibble(depth) > nibble })
		if leafCount == 0 {
			t.nodeStack = append(t.nodeStack, stringTag)
		} else if err := t.pushNode(start, start+leafCount, depth+1); err != nil {
			return err
		}
		start += leafCount
	}
	t.nodeStack = append(t.nodeStack, stringTag) // No key is a prefix of another, so a branch has no value.
	t.finishNode(offset, nil)
	return nil
}

func (t *listTrie) pushLeaf(index, depth int) error {
	items := &t.unreadItems
	if index == 0 {
		items = &t.firstItem
	}
	value, rest, err := t.split(*items)
	if err != nil {
		return fmt.Errorf("item %d: %w", index, err)
	}
	*items = rest
	offset, key := len(t.nodeStack), encodeKey(index)
	t.nodeStack = key.appendPath(t.nodeStack, leafFlag, depth, key.nibbleCount)
	t.nodeStack = appendPrefix(t.nodeStack, stringTag, len(value.prefix)+len(value.suffix))
	t.nodeStack = append(t.nodeStack, value.prefix...)
	t.finishNode(offset, value.suffix)
	return nil
}

// finishNode replaces the node whose content is nodeStack[offset:] followed by
// suffix with its reference: its encoding if under 32 bytes, otherwise its hash.
func (h *hasher) finishNode(offset int, suffix []byte) {
	content := h.nodeStack[offset:]
	h.nodePrefix = appendPrefix(h.nodePrefix[:0], listTag, len(content)+len(suffix))
	if len(h.nodePrefix)+len(content)+len(suffix) < common.HashLength {
		h.nodeStack = append(slices.Insert(h.nodeStack, offset, h.nodePrefix...), suffix...)
		return
	}
	digest := h.hashBytes(h.nodePrefix, content, suffix)
	h.nodeStack = append(appendPrefix(h.nodeStack[:offset], stringTag, len(digest)), digest[:]...)
}
