package content

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
)

const (
	// pageDomain and pageGroupDomain separate the hashes of pages from all others.
	pageDomain      = "nuvola index page\n"
	pageGroupDomain = "nuvola index page group\n"
)

// PageGroup is the first bytes of a page's ID. The pages with one prefix in the 16 children of a run share them, and
// so their owners: a query that reads all of those needs one lookup.
type PageGroup [4]byte

// GetPageGroup returns the group of the page with id.
func GetPageGroup(id ID) PageGroup { return PageGroup(id[:]) }

// PageID returns the ID of the page of a stored run that starts at prefix. It covers the trie root, so a page that
// retired signers have falsified is never mistaken for the true one.
func PageID(root *commitment.RunRoot, prefix index.Prefix) ID {
	encodeRun := func(run index.RunID) []byte {
		return binary.BigEndian.AppendUint64([]byte{run.Level}, run.FirstNumber)
	}
	run := index.GetRunID(root)
	id := sha256.Sum256(slices.Concat([]byte(pageDomain), encodeRun(run), root.TrieRoot[:], prefix.Encode()))
	group := sha256.Sum256(slices.Concat([]byte(pageGroupDomain), encodeRun(run.GetParent()), prefix.Encode()))
	groupSize := copy(id[:], group[:len(PageGroup{})])
	// An inventory names a page by its position, whose other 32 bits would let two pages of a group collide.
	childIndex := (run.FirstNumber - run.GetParent().FirstNumber) >> run.Level
	id[groupSize] = byte(childIndex)<<index.LevelStep | id[groupSize]%(1<<index.LevelStep)
	return id
}
