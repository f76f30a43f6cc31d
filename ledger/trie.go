package ledger

import (
	"math/bits"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
	"github.com/nuvola-mesh/nuvola/ledger/internal/keccak"
)

const (
	// branchWidth is the number of children of a branch node.
	branchWidth = 16
	// maxReferenceSize is that of a hash in an RLP string. An embedded node is shorter.
	maxReferenceSize = 1 + common.HashLength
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
		output = rlpcodec.AppendPrefix(output, stringTag, 1+(end-start)/2)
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
	// unreadItems holds the items from index readCount on, without the last omittedCount.
	unreadItems             []byte
	readCount, omittedCount int
	// proof, if not nil, collects the nodes that are pushed.
	proof *proofBuilder
}

// trieNode is the node that holds ranks [start, end), whose keys share their first depth nibbles.
type trieNode struct{ start, end, depth int }

// hashList returns the trie root of the concatenated RLP values in items. proof may be nil.
func (h *hasher) hashList(items []byte, split splitFunc, proof *proofBuilder) (Hash, error) {
	itemCount, err := countItems(items)
	if err != nil || itemCount == 0 {
		return types.EmptyRootHash, err
	}
	trie := listTrie{hasher: h, split: split, itemCount: itemCount, unreadItems: items, proof: proof}
	if err := trie.pushNode(trieNode{end: itemCount}); err != nil {
		return Hash{}, err
	}
	return h.popRoot(), nil
}

// popRoot empties nodeStack, which holds one reference, and returns the hash of that node.
func (h *hasher) popRoot() Hash {
	reference := h.popReference()
	if len(reference) < common.HashLength {
		return h.keccak.HashMessage(keccak.Message{Suffix: reference}) // A root is hashed however short it is.
	}
	return Hash(reference[1:])
}

// popReference empties nodeStack, which holds one reference. The result is valid until the next push.
func (h *hasher) popReference() (reference []byte) {
	reference, h.nodeStack = h.nodeStack, h.nodeStack[:0]
	return reference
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

// pushNode computes the reference to node from its items, and pushes it.
func (t *listTrie) pushNode(node trieNode) error {
	if node.end-node.start == 1 {
		return t.pushLeaf(node)
	}
	return t.pushParent(node, t.pushNode)
}

// pushParent pushes the reference to a branch, or to an extension above a branch.
func (t *listTrie) pushParent(node trieNode, pushChild func(trieNode) error) error {
	key := t.getKey(node.start)
	branchDepth := key.countCommonNibbles(t.getKey(node.end - 1))
	if branchDepth == node.depth {
		return t.pushBranch(node, pushChild)
	}
	offset := len(t.nodeStack)
	t.nodeStack = key.appendPath(t.nodeStack, extensionFlag, node.depth, branchDepth)
	if err := t.pushBranch(trieNode{node.start, node.end, branchDepth}, pushChild); err != nil {
		return err
	}
	t.finishNode(node, offset)
	return nil
}

func (t *listTrie) pushBranch(node trieNode, pushChild func(trieNode) error) error {
	offset, start := len(t.nodeStack), node.start
	for nibble := range byte(branchWidth) {
		leafCount := sort.Search(node.end-start, func(i int) bool { return t.getKey(start+i).getNibble(node.depth) > nibble })
		if leafCount == 0 {
			t.nodeStack = append(t.nodeStack, stringTag)
		} else if err := pushChild(trieNode{start, start + leafCount, node.depth + 1}); err != nil {
			return err
		}
		start += leafCount
	}
	t.nodeStack = append(t.nodeStack, stringTag) // No key is a prefix of another, so a branch has no value.
	t.finishNode(node, offset)
	return nil
}

func (t *listTrie) pushLeaf(node trieNode) error {
	index := t.getIndex(node.start)
	if index >= t.readCount {
		if err := t.hashNextLeaves(); err != nil {
			return err
		}
	}
	offset := index - (t.readCount - len(t.leaves.nodes))
	t.pushReference(node, t.leaves.nodes[offset], t.leaves.digests[offset])
	return nil
}

// finishNode replaces the content of node in nodeStack[offset:] with its reference.
func (t *listTrie) finishNode(node trieNode, offset int) {
	content := t.nodeStack[offset:]
	t.encodedNode = append(rlpcodec.AppendPrefix(t.encodedNode[:0], listTag, len(content)), content...)
	encoded := keccak.Message{Suffix: t.encodedNode}
	t.nodeStack = t.nodeStack[:offset]
	t.pushReference(node, encoded, t.keccak.HashMessage(encoded))
}

// pushReference pushes encoded if it is under 32 bytes, otherwise its digest.
func (t *listTrie) pushReference(node trieNode, encoded keccak.Message, digest Hash) {
	if t.proof != nil {
		t.proof.addNode(t.getKey(node.start), node.depth, encoded, digest)
	}
	if encoded.Size() < common.HashLength {
		t.nodeStack = append(append(t.nodeStack, encoded.Prefix...), encoded.Suffix...)
	} else {
		t.nodeStack = append(rlpcodec.AppendPrefix(t.nodeStack, stringTag, len(digest)), digest[:]...)
	}
}
