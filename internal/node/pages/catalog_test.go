package pages

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
)

func TestTagNamesItsRunAndTrie(t *testing.T) {
	root := &commitment.RunRoot{Level: 16, FirstNumber: commitment.MaxSize - 1<<16, TrieRoot: commitment.Hash{0xff}}
	if run := getTagRun(computeTag(root)); run != index.GetRunID(root) || computeTag(root)>>62 != 0 {
		t.Fatalf("tag %#x is of run %v, expected %v", computeTag(root), run, index.GetRunID(root))
	}
	runs := decodeCatalog(nil, commitmenttest.NewSigners(1).Network.Policy())
	runs.addRoot(root, time.Now())
	falsified := *root
	falsified.TrieRoot[1] ^= 1
	if runs.isObsolete(computeTag(root)) || !runs.isObsolete(computeTag(&falsified)) {
		t.Fatal("only the pages of the other trie should be obsolete")
	}
}

func FuzzDecodeCatalog(f *testing.F) {
	signers := commitmenttest.NewSigners(1)
	policy := signers.Network.Policy()
	valid := decodeCatalog(nil, policy)
	valid.addRoot(indextest.ReplaceSignatures(signers, commitment.RunRoot{Level: 8}), time.Unix(1, 0))
	f.Add(valid.encodeRuns())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded := decodeCatalog(encoded, policy); decoded.getProgress() > valid.getProgress() {
			t.Fatalf("the catalog has unsigned runs: %v", decoded.largest)
		}
	})
}
