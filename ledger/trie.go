package ledger

import (
	"fmt"
	"math/bits"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/rlpprefix"
	"github.com/nuvola-mesh/nuvola/ledger/internal/keccak"
)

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

func (k trieKey) countCommonNibbles(other trieKey) int {
	return bits.LeadingZeros32(k.nibbles^other.nibbles) / 4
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
		output = rlpprefix.Append(output, stringTag, 1+(end-start)/2)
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
	// unreadItems holds the items from index readCount on.
	unreadItems []byte
	readCount   int
}

// hashList returns the trie root of the concatenated RLP values in items.
func (h *hasher) hashList(items []byte, split splitFunc) (Hash, error) {
	trie := listTrie{hasher: h, split: split, unreadItems: items}
	for rest := items; len(rest) > 0; trie.itemCount++ {
		if trie.itemCount == MaxItemCount {
			return Hash{}, fmt.Errorf("item count exceeds the limit of %d", MaxItemCount)
		}
		var err error
		if _, _, rest, err = rlp.Split(rest); err != nil {
			return Hash{}, fmt.Errorf("item %d: %w", trie.itemCount, err)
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
		return h.keccak.HashMessage(keccak.Message{Suffix: reference}), nil // A root is hashed however short it is.
	}
	return Hash(h.nodeStack[1:]), nil
}

func (t *listTrie) getRank(index int) int {
	switch {
	case index == 0:
		return min(t.itemCount, stringTag) - 1
	case index < stringTag:
		return index - 1
	default:
		return index
	}
}

func (t *listTrie) getIndex(rank int) int {
	switch firstItemRank := t.getRank(0); {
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

// getLeafDepth returns the number of nibbles that the ancestors of a leaf
// consume: one more than its key shares with an adjacent key.
func (t *listTrie) getLeafDepth(index int) (depth int) {
	key, rank := encodeKey(index), t.getRank(index)
	for _, adjacentRank := range [...]int{rank - 1, rank + 1} {
		if adjacentRank >= 0 && adjacentRank < t.itemCount {
			depth = max(depth, key.countCommonNibbles(t.getKey(adjacentRank))+1)
		}
	}
	return depth
}

// pushNode pushes the reference to the node that holds ranks [start, end), whose
// keys share their first depth nibbles.
func (t *listTrie) pushNode(start, end, depth int) error {
	if end-start == 1 {
		return t.pushLeaf(t.getIndex(start))
	}
	key := t.getKey(start)
	branchDepth := key.countCommonNibbles(t.getKey(end - 1))
	if branchDepth == depth {
		return t.pushBranch(start, end, depth)
	}
	offset := len(t.nodeStack)
	t.nodeStack = key.appendPath(t.nodeStack, extensionFlag, depth, branchDepth)
	if err := t.pushBranch(start, end, branchDepth); err != nil {
		return err
	}
	t.finishNode(offset)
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
	t.finishNode(offset)
	return nil
}

func (t *listTrie) pushLeaf(index int) error {
	if index >= t.readCount {
		if err := t.hashNextLeaves(); err != nil {
			return err
		}
	}
	offset := index % leafBatchSize
	t.nodeStack = appendReference(t.nodeStack, t.leaves.nodes[offset], t.leaves.digests[offset])
	return nil
}

// finishNode replaces the node content in nodeStack[offset:] with its reference.
func (h *hasher) finishNode(offset int) {
	content := h.nodeStack[offset:]
	h.encodedNode = append(rlpprefix.Append(h.encodedNode[:0], listTag, len(content)), content...)
	node := keccak.Message{Suffix: h.encodedNode}
	h.nodeStack = appendReference(h.nodeStack[:offset], node, h.keccak.HashMessage(node))
}

// appendReference appends node if it is under 32 bytes, otherwise its digest.
func appendReference(output []byte, node keccak.Message, digest Hash) []byte {
	if node.Size() < common.HashLength {
		return append(append(output, node.Prefix...), node.Suffix...)
	}
	return append(rlpprefix.Append(output, stringTag, len(digest)), digest[:]...)
}
