package index

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// A partial trie is the trie of a stored run, with hashes in place of some subtrees. Pages and the proofs of their
// buckets are both partial tries. The encoding is a preorder traversal, in which each node starts with its kind.
type nodeKind byte

const (
	// kindOmitted is followed by the subtree's hash.
	kindOmitted nodeKind = iota
	// kindBranch is followed by its two halves.
	kindBranch
	// kindEntries is followed by all entries of the subtree.
	kindEntries
	// kindPage is followed by a node of the same prefix, at which a page starts. The trie's root thus commits to the
	// boundaries of its pages, and nobody can pass off a part of a page as the whole.
	kindPage
)

const (
	pageDomain = 5
	// The weight of a subtree approximates its encoded size, in entries.
	branchWeight  = 1
	omittedWeight = 5
	// minEncodedEntrySize is one byte for each of an entry's three numbers.
	minEncodedEntrySize = 3
)

// trieNode is a node of a partial trie. It is immutable.
type trieNode struct {
	kind nodeKind
	// hash is set for kindOmitted.
	hash ledger.Hash
	// children has two elements for kindBranch, and one for kindPage.
	children []*trieNode
	entries  []Entry
}

func newOmitted(hash ledger.Hash) *trieNode { return &trieNode{kind: kindOmitted, hash: hash} }

func newEntries(entries []Entry) *trieNode { return &trieNode{kind: kindEntries, entries: entries} }

func newPage(content *trieNode) *trieNode {
	return &trieNode{kind: kindPage, children: []*trieNode{content}}
}

// newBranch returns the branch that has child on the side of bit, and sibling on the other.
func newBranch(bit byte, child, sibling *trieNode) *trieNode {
	children := []*trieNode{sibling, sibling}
	children[bit] = child
	return &trieNode{kind: kindBranch, children: children}
}

func hashPage(content ledger.Hash) ledger.Hash {
	return sha256.Sum256(append([]byte{pageDomain}, content[:]...))
}

func (n *trieNode) computeHash(prefix Prefix) ledger.Hash {
	switch n.kind {
	case kindBranch:
		return hashChildren([2]ledger.Hash{
			n.children[0].computeHash(prefix.appendBit(0)),
			n.children[1].computeHash(prefix.appendBit(1)),
		})
	case kindEntries:
		return hashSubtree(prefix, n.entries, nil)
	case kindPage:
		return hashPage(n.children[0].computeHash(prefix))
	default:
		return n.hash
	}
}

func (n *trieNode) computeWeight() int {
	if n.kind == kindOmitted {
		return omittedWeight
	}
	weight := len(n.entries)
	if n.kind == kindBranch {
		weight = branchWeight
	}
	for _, child := range n.children {
		weight += child.computeWeight()
	}
	return weight
}

// splitHalves returns the two halves of the node, or nil for a leaf, a page or an omitted subtree.
func (n *trieNode) splitHalves(prefix Prefix) []*trieNode {
	switch {
	case n.kind == kindBranch:
		return n.children
	case len(n.entries) > maxLeafLength:
		left := selectEntries(n.entries, prefix.appendBit(0))
		return []*trieNode{newEntries(left), newEntries(n.entries[len(left):])}
	default:
		return nil
	}
}

// appendEncoding appends the node, which belongs to the run that starts at block firstNumber.
func (n *trieNode) appendEncoding(data []byte, firstNumber uint64) []byte {
	data = append(data, byte(n.kind))
	switch n.kind {
	case kindOmitted:
		data = append(data, n.hash[:]...)
	case kindEntries:
		data = appendEntryDeltas(data, n.entries, firstNumber)
	default:
		for _, child := range n.children {
			data = child.appendEncoding(data, firstNumber)
		}
	}
	return data
}

// appendEntryDeltas appends the number of entries, and three varints for each: the increase of the fingerprint, the
// block's offset, and the transaction index. The offset is from the previous entry if the increase is 0, and else from
// firstNumber. That takes about half of EntrySize.
func appendEntryDeltas(data []byte, entries []Entry, firstNumber uint64) []byte {
	data = binary.AppendUvarint(data, uint64(len(entries)))
	var previousFingerprint uint64
	baseNumber := firstNumber
	for _, entry := range entries {
		fingerprint := binary.BigEndian.Uint64(entry[:]) >> (64 - 8*fingerprintSize)
		position := entry.GetPosition()
		if fingerprint != previousFingerprint {
			baseNumber = firstNumber
		}
		data = binary.AppendUvarint(data, fingerprint-previousFingerprint)
		data = binary.AppendUvarint(data, position.BlockNumber-baseNumber)
		data = binary.AppendUvarint(data, position.TransactionIndex)
		previousFingerprint = fingerprint
		baseNumber = position.BlockNumber
	}
	return data
}

// trieParser keeps the first error, after which it returns omitted subtrees.
type trieParser struct {
	input       []byte
	firstNumber uint64
	err         error
}

// parseTrie parses a partial trie of the run of root, without hashing it. The entries of the result are distinct, in
// order, and below their nodes' prefixes. Errors match ErrInvalidProof.
func parseTrie(root *commitment.RunRoot, encoded []byte) (*trieNode, error) {
	parser := &trieParser{input: encoded, firstNumber: root.FirstNumber}
	node := parser.parseNode(Prefix{}, false)
	if parser.err == nil && len(parser.input) > 0 {
		parser.err = errors.New("bytes follow the trie")
	}
	if parser.err != nil {
		return nil, fmt.Errorf("%w: offset %d: %w", ErrInvalidProof, len(encoded)-len(parser.input), parser.err)
	}
	return node, nil
}

// checkRoot verifies a result of parseTrie.
func (n *trieNode) checkRoot(root *commitment.RunRoot) error {
	if hash := n.computeHash(Prefix{}); hash != root.TrieRoot {
		return fmt.Errorf("%w: the trie's root is %v, expected %v", ErrInvalidProof, hash, root.TrieRoot)
	}
	return nil
}

// readNumber reads a varint below limit.
func (p *trieParser) readNumber(limit uint64) uint64 {
	if p.err != nil {
		return 0
	}
	number, size := binary.Uvarint(p.input)
	if size <= 0 || number >= limit || size > 1 && p.input[size-1] == 0 {
		p.err = fmt.Errorf("expected a minimal varint below %d", limit)
		return 0
	}
	p.input = p.input[size:]
	return number
}

func (p *trieParser) parseNode(prefix Prefix, isPageContent bool) *trieNode {
	node := &trieNode{kind: nodeKind(p.readNumber(uint64(kindPage) + 1))}
	switch {
	case p.err != nil:
	case node.kind == kindOmitted && len(p.input) >= len(node.hash):
		p.input = p.input[copy(node.hash[:], p.input):]
	case node.kind == kindBranch && prefix.length < maxPrefixLength:
		node.children = []*trieNode{p.parseNode(prefix.appendBit(0), false), p.parseNode(prefix.appendBit(1), false)}
	case node.kind == kindEntries:
		node.entries = p.parseEntries(prefix)
	case node.kind == kindPage && !isPageContent:
		node.children = []*trieNode{p.parseNode(prefix, true)}
	default:
		p.err = fmt.Errorf("node of kind %d is truncated or misplaced at prefix %v", node.kind, prefix)
	}
	return node
}

func (p *trieParser) parseEntries(prefix Prefix) []Entry {
	entries := make([]Entry, p.readNumber(uint64(len(p.input)/minEncodedEntrySize)+1))
	var fingerprint uint64
	var position Position
	for entryIndex := range entries {
		increase := p.readNumber(1<<(8*fingerprintSize) - fingerprint)
		if fingerprint += increase; increase > 0 || entryIndex == 0 {
			position.BlockNumber = p.firstNumber
		}
		position.BlockNumber += p.readNumber(commitment.MaxSize - position.BlockNumber)
		position.TransactionIndex = p.readNumber(1 << (8 * transactionIndexSize))
		var packed [8]byte
		binary.BigEndian.PutUint64(packed[:], fingerprint)
		entry := NewEntry(Fingerprint(packed[len(packed)-fingerprintSize:]), position)
		isOrdered := entryIndex == 0 || compareEntries(entries[entryIndex-1], entry) < 0
		if p.err == nil && (!isOrdered || prefix.compareEntry(entry) != 0) {
			p.err = fmt.Errorf("entry %d is out of order or lacks prefix %v", entryIndex, prefix)
		}
		if p.err != nil {
			return nil
		}
		entries[entryIndex] = entry
	}
	return entries
}
