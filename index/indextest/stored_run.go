package indextest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// StoredRun is a signed stored run with all its pages.
type StoredRun struct {
	Root  *commitment.RunRoot
	Pages []*index.Page
}

// BuildStoredRun returns a run of blocks, which start at block 0.
func BuildStoredRun(t testing.TB, signers *commitmenttest.Signers, run index.RunID, blocks []ledger.Block) StoredRun {
	t.Helper()
	var entries []index.Entry
	for number := run.FirstNumber; number < run.GetEndNumber(); number++ {
		blockEntries, _ := BuildRun(t, number, blocks[number]).ReadEntries(index.Prefix{})
		entries = append(entries, blockEntries...)
	}
	root := commitment.RunRoot{Level: run.Level, FirstNumber: run.FirstNumber}
	root.LastHash = ledger.HashHeader(blocks[root.GetLastNumber()].Header)
	root.StrideHash = ledger.HashHeader(blocks[root.GetLastNumber()-commitment.RunStride].Header)
	if run.FirstNumber > 0 {
		root.ParentHash = ledger.HashHeader(blocks[run.FirstNumber-1].Header)
	}
	return BuildRunOfEntries(t, signers, root, entries)
}

// BuildRunOfEntries completes and signs root, and returns its run. entries may repeat and be in any order.
func BuildRunOfEntries(
	t testing.TB, signers *commitmenttest.Signers, root commitment.RunRoot, entries []index.Entry,
) StoredRun {
	t.Helper()
	sorted, _ := index.NewRun(entries).ReadEntries(index.Prefix{})
	data := make([]byte, 0, len(sorted)*index.EntrySize)
	for _, entry := range sorted {
		data = append(data, entry[:]...)
	}
	root.EntryCount = uint64(len(sorted))
	trie, err := index.BuildStoredTrie(bytes.NewReader(data), root.EntryCount)
	if err != nil {
		t.Fatal(err)
	}
	root.TrieRoot = trie.GetRoot()
	run := StoredRun{Root: ReplaceSignatures(signers, root)}
	for _, prefix := range trie.ListPages() {
		page, err := trie.ReadPage(bytes.NewReader(data), run.Root, prefix)
		if err != nil {
			t.Fatal(err)
		}
		run.Pages = append(run.Pages, page)
	}
	return run
}

// ReplaceSignatures returns root with the signatures of a threshold of signers.
func ReplaceSignatures(signers *commitmenttest.Signers, root commitment.RunRoot) *commitment.RunRoot {
	policy := signers.Network.Policy()
	root.Signatures = nil
	for signerIndex, key := range signers.Keys[:policy.GetCurrentSet().Threshold] {
		root.Signatures = append(root.Signatures, root.Sign(policy.ComputeSigningID(), uint8(signerIndex), key))
	}
	return &root
}

// ProveBucket answers request as a holder of its page does.
func (r StoredRun) ProveBucket(t testing.TB, request index.BucketRequest) []byte {
	t.Helper()
	pageIndex := slices.IndexFunc(r.Pages, func(page *index.Page) bool { return page.Prefix == request.Page })
	if pageIndex < 0 {
		t.Fatalf("run %v has no page %v", index.GetRunID(r.Root), request.Page)
	}
	proof, err := r.Pages[pageIndex].ProveBucket(request.Prefix)
	if err != nil {
		t.Fatal(err)
	}
	return proof
}

// ReadPositions returns all positions of fingerprint in the run of root, in order, from the proofs of getProof.
func ReadPositions(
	t testing.TB, root *commitment.RunRoot, fingerprint index.Fingerprint, getProof func(index.BucketRequest) []byte,
) []index.Position {
	t.Helper()
	var entries []index.Entry
	for pending := []index.BucketRequest{index.NewBucketRequest(root, fingerprint)}; len(pending) > 0; {
		request := pending[0]
		if pending = pending[1:]; !request.CanContain(fingerprint, root.FirstNumber, root.GetLastNumber()) {
			continue
		}
		bucket, err := index.CheckStoredBucket(root, request, getProof(request))
		if err != nil {
			t.Fatalf("bucket %v of run %v: %v", request, index.GetRunID(root), err)
		}
		entries = append(entries, bucket.Entries...)
		pending = append(pending, bucket.Remaining...)
	}
	slices.SortFunc(entries, func(a, b index.Entry) int { return bytes.Compare(a[:], b[:]) })
	return index.SelectPositions(entries, fingerprint)
}
