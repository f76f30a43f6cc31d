package content

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
)

// pageDomain separates the IDs of pages from all others.
const pageDomain = "nuvola index page\n"

// PageID returns the ID of the page of a stored run that starts at prefix. It covers the trie root, so a page that
// retired signers have falsified is never mistaken for the true one.
func PageID(root *commitment.RunRoot, prefix index.Prefix) ID {
	run := binary.BigEndian.AppendUint64([]byte{root.Level}, root.FirstNumber)
	return sha256.Sum256(slices.Concat([]byte(pageDomain), run, root.TrieRoot[:], prefix.Encode()))
}
