package index

import (
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/nuvola-mesh/nuvola/commitment"
)

const (
	// pageVersion is the first byte of a page.
	pageVersion = 1
	// MaxPageSize exceeds the encoding of maxPageWeight entries of the longest form, with their path and signed root.
	MaxPageSize = 192 << 10
)

// Page is the part of a stored run that one node stores: a subtree without the pages below it, and its path to the
// signed root.
type Page struct {
	// Root may be replaced by a root that differs only in its signatures.
	Root   *commitment.RunRoot
	Prefix Prefix

	trie *trieNode
}

// Encode returns the version, the root and the prefix, each after its length (2 bytes), and the partial trie.
func (p *Page) Encode() []byte {
	builder := cryptobyte.NewBuilder([]byte{pageVersion})
	for _, field := range [][]byte{p.Root.Encode(), p.Prefix.Encode()} {
		builder.AddUint16LengthPrefixed(func(builder *cryptobyte.Builder) { builder.AddBytes(field) })
	}
	return p.trie.appendEncoding(builder.BytesOrPanic(), p.Root.FirstNumber)
}

// DecodePage parses a page without verifying it. Errors match ErrInvalidProof.
func DecodePage(encoded []byte) (_ *Page, err error) {
	input := cryptobyte.String(encoded)
	var version uint8
	var root, prefix cryptobyte.String
	if len(encoded) > MaxPageSize || !input.ReadUint8(&version) || version != pageVersion ||
		!input.ReadUint16LengthPrefixed(&root) || !input.ReadUint16LengthPrefixed(&prefix) {
		return nil, fmt.Errorf("%w: %d bytes are not a page of version %d", ErrInvalidProof, len(encoded), pageVersion)
	}
	page := new(Page)
	if page.Root, err = commitment.DecodeRunRoot(root); err == nil {
		page.Prefix, err = DecodePrefix(prefix)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	if page.trie, err = parseTrie(page.Root, input); err != nil {
		return nil, err
	}
	return page, nil
}

// Verify checks that the page is all of one page of its root, and no more. The caller verifies the root's signatures.
// Errors match ErrInvalidProof.
func (p *Page) Verify() error {
	if !GetRunID(p.Root).IsStored() || !p.trie.isPagePath(Prefix{}, p.Prefix) {
		return fmt.Errorf("%w: the trie is not page %v of a stored run", ErrInvalidProof, p.Prefix)
	}
	return p.trie.checkRoot(p.Root)
}

// isPagePath reports whether the node, which is at prefix, has only the page of pagePrefix and the path to it.
func (n *trieNode) isPagePath(prefix, pagePrefix Prefix) bool {
	switch {
	case prefix == pagePrefix:
		return n.kind == kindPage && n.children[0].isPageContent()
	case n.kind == kindPage:
		return n.children[0].isPagePath(prefix, pagePrefix)
	case n.kind == kindBranch:
		bit := pagePrefix.bits.getBit(prefix.length)
		return n.children[1-bit].kind == kindOmitted && n.children[bit].isPagePath(prefix.appendBit(bit), pagePrefix)
	default:
		return false
	}
}

// isPageContent reports whether the node omits the content of the pages below it, and nothing else.
func (n *trieNode) isPageContent() bool {
	if n.kind == kindPage {
		return n.children[0].kind == kindOmitted
	}
	return n.kind != kindOmitted &&
		!slices.ContainsFunc(n.children, func(child *trieNode) bool { return !child.isPageContent() })
}
