package index

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"sort"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// Every prefix of the depth at which subtrees have meanPageWeight entries, or fewer, starts a page. A reader thus
	// computes the page of a fingerprint from the signed root.
	meanPageWeight = 8192
	// maxPageWeight is about 90 kB. Only a busy address takes a page above it, and then its heavier part becomes a
	// page of its own.
	maxPageWeight = 12288
	// lookaheadSize shows whether a subtree fits one page.
	lookaheadSize = (maxPageWeight + 1) * EntrySize
)

// StoredTrie is the hashes of a stored run down to its pages. It takes about 250 bytes per page, and has no entries.
type StoredTrie struct {
	root  *outlineNode
	pages []Prefix
}

// outlineNode is a branch, or a subtree whose entries are all in one page.
type outlineNode struct {
	// contentHash is the node's hash before hashPage.
	contentHash ledger.Hash
	children    *[2]*outlineNode
	// firstIndex is that of the first entry of a node without children, whose weight is the number of its entries.
	firstIndex uint64
	weight     int32
	isPage     bool
}

func (n *outlineNode) computeHash() ledger.Hash {
	if n.isPage {
		return hashPage(n.contentHash)
	}
	return n.contentHash
}

// getWeightInParent returns what the node adds to the page of its parent.
func (n *outlineNode) getWeightInParent() int32 {
	if n.isPage {
		return omittedWeight
	}
	return n.weight
}

// trieBuilder hashes sorted entries in one pass.
type trieBuilder struct {
	input      *bufio.Reader
	pageDepth  int
	keepsPages bool
	readCount  uint64
	buffer     []Entry
	pages      []Prefix
}

// HashStoredRun returns the trie root of a stored run, in constant memory. sorted has the run's entryCount entries,
// which are distinct and in order.
func HashStoredRun(sorted io.Reader, entryCount uint64) (ledger.Hash, error) {
	trie, err := buildStoredTrie(sorted, entryCount, false)
	if err != nil {
		return ledger.Hash{}, err
	}
	return trie.GetRoot(), nil
}

// BuildStoredTrie is like HashStoredRun, and keeps what ReadPage needs.
func BuildStoredTrie(sorted io.Reader, entryCount uint64) (*StoredTrie, error) {
	return buildStoredTrie(sorted, entryCount, true)
}

func buildStoredTrie(sorted io.Reader, entryCount uint64, keepsPages bool) (*StoredTrie, error) {
	builder := &trieBuilder{
		input:      bufio.NewReaderSize(sorted, 4*lookaheadSize),
		pageDepth:  computeDepth(entryCount, meanPageWeight),
		keepsPages: keepsPages,
	}
	root, err := builder.buildNode(Prefix{})
	if err != nil {
		return nil, err
	}
	if _, err := builder.input.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if err == nil || builder.readCount != entryCount {
		return nil, fmt.Errorf("the input has %d sorted entries or further bytes, expected %d entries",
			builder.readCount, entryCount)
	}
	return &StoredTrie{root, builder.pages}, nil
}

func (b *trieBuilder) buildNode(prefix Prefix) (node *outlineNode, err error) {
	if prefix.length >= b.pageDepth {
		node, err = b.readSubtree(prefix)
	}
	if node == nil && err == nil {
		node, err = b.buildBranch(prefix)
	}
	if err == nil && prefix.length == b.pageDepth {
		b.startPage(node, prefix)
	}
	return node, err
}

// readSubtree consumes the entries of prefix, or returns nil if they exceed a page.
func (b *trieBuilder) readSubtree(prefix Prefix) (*outlineNode, error) {
	data, err := b.input.Peek(lookaheadSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	entryCount := sort.Search(len(data)/EntrySize, func(entryIndex int) bool {
		return prefix.compareEntry(Entry(data[entryIndex*EntrySize:])) > 0
	})
	if entryCount > maxPageWeight && prefix.length < maxPrefixLength {
		return nil, nil
	}
	if b.buffer, err = splitEntries(b.buffer[:0], data[:entryCount*EntrySize], prefix); err != nil {
		return nil, err
	}
	node := &outlineNode{
		contentHash: hashSubtree(prefix, b.buffer, nil),
		firstIndex:  b.readCount,
		weight:      int32(entryCount),
	}
	b.readCount += uint64(entryCount)
	_, err = b.input.Discard(entryCount * EntrySize)
	return node, err
}

// splitEntries appends the entries of data to the empty slice entries. They must ascend, and start with prefix.
func splitEntries(entries []Entry, data []byte, prefix Prefix) ([]Entry, error) {
	for ; len(data) > 0; data = data[EntrySize:] {
		entry := Entry(data)
		if len(entries) > 0 && compareEntries(entries[len(entries)-1], entry) >= 0 || prefix.compareEntry(entry) != 0 {
			return nil, fmt.Errorf("entry %x is out of order or lacks prefix %v", entry, prefix)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (b *trieBuilder) buildBranch(prefix Prefix) (_ *outlineNode, err error) {
	var children [2]*outlineNode
	for bit := range children {
		if children[bit], err = b.buildNode(prefix.appendBit(byte(bit))); err != nil {
			return nil, err
		}
	}
	node := new(outlineNode)
	for prefix.length >= b.pageDepth {
		left := children[0].getWeightInParent()
		right := children[1].getWeightInParent()
		if node.weight = branchWeight + left + right; node.weight <= maxPageWeight {
			break
		}
		var heavier byte
		if right > left {
			heavier = 1
		}
		b.startPage(children[heavier], prefix.appendBit(heavier))
	}
	node.contentHash = hashChildren([2]ledger.Hash{children[0].computeHash(), children[1].computeHash()})
	if b.keepsPages {
		node.children = &children
	}
	return node, nil
}

func (b *trieBuilder) startPage(node *outlineNode, prefix Prefix) {
	node.isPage = true
	if b.keepsPages {
		b.pages = append(b.pages, prefix)
	}
}

// GetRoot returns the hash of the whole trie.
func (t *StoredTrie) GetRoot() ledger.Hash { return t.root.computeHash() }

// ListPages returns the prefixes of all pages. The result must not be modified.
func (t *StoredTrie) ListPages() []Prefix { return t.pages }

// ReadPage returns the page of a prefix of ListPages. sorted has the entries from which the trie was built, and root
// is its signed root. If sorted has changed, the error matches ErrInvalidProof.
func (t *StoredTrie) ReadPage(sorted io.ReaderAt, root *commitment.RunRoot, prefix Prefix) (*Page, error) {
	trie, err := t.root.extractPage(sorted, Prefix{}, prefix)
	if err != nil {
		return nil, err
	}
	page := &Page{Root: root, Prefix: prefix, trie: trie}
	return page, page.Verify()
}

// extractPage returns what the page of pagePrefix has of the node, which is at prefix.
func (n *outlineNode) extractPage(sorted io.ReaderAt, prefix, pagePrefix Prefix) (node *trieNode, err error) {
	isInPage := prefix.startsWith(pagePrefix)
	switch {
	case isInPage && n.isPage && prefix != pagePrefix:
		node = newOmitted(n.contentHash)
	case !isInPage && !pagePrefix.startsWith(prefix):
		return newOmitted(n.computeHash()), nil
	case n.children == nil:
		data := make([]byte, n.weight*EntrySize)
		if size, err := sorted.ReadAt(data, int64(n.firstIndex*EntrySize)); size < len(data) {
			return nil, err
		}
		entries, err := splitEntries(make([]Entry, 0, n.weight), data, prefix)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
		}
		node = newEntries(entries)
	default:
		node = &trieNode{kind: kindBranch, children: make([]*trieNode, 2)}
		for bit, child := range n.children {
			node.children[bit], err = child.extractPage(sorted, prefix.appendBit(byte(bit)), pagePrefix)
			if err != nil {
				return nil, err
			}
		}
	}
	if n.isPage {
		node = newPage(node)
	}
	return node, nil
}
