package store

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

// Two stores get the same operations on records, and one of them is filled with pages before each.
func TestPagesChangeNoOutcomeOfARecordAndKeepTheCap(t *testing.T) {
	t.Parallel()
	plain := openFixture(t, 2*MinCap)
	// The copy has the same node ID, and so the same records within its radius.
	paged := newFixture(t.TempDir(), 2*MinCap)
	t.Cleanup(paged.closeStore)
	requireSuccess(t, os.CopyFS(paged.options.Directory, os.DirFS(plain.directory)), paged.reopenStore())
	plainRandom := rand.New(rand.NewPCG(1, 0))
	pagedRandom := rand.New(rand.NewPCG(1, 0))
	pageNumber := 1000
	for step := range 200 {
		for ; ; pageNumber++ {
			err := paged.PutIndexPage(makeRecord(pageNumber, 30_000+pageNumber%7*20_000))
			if errors.Is(err, ErrFull) {
				break
			}
			requireSuccess(t, err)
		}
		requireSuccess(t, runRandomOperation(plain, plainRandom), runRandomOperation(paged, pagedRandom))
		if !slices.Equal(plain.List(), paged.List()) {
			t.Fatalf("step %d: %d records beside pages, expected %d", step, len(paged.List()), len(plain.List()))
		}
		if size := new(sampledFS).sampleSize(paged.directory); size > paged.options.Cap {
			t.Fatalf("step %d: size is %d bytes, cap is %d", step, size, paged.options.Cap)
		}
	}
	if count := paged.GetPageUsage().RemovedCount; count < 20 {
		t.Errorf("records have displaced %d pages, expected at least 20", count)
	}
}
