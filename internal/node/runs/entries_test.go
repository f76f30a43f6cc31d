package runs

import (
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/index"
)

func TestBusyAddressDisplacesNoHashWithItsPrefix(t *testing.T) {
	hashEntry := index.NewEntry(index.Fingerprint{1, 2, 4}, index.Position{BlockNumber: 3})
	var entries []index.Entry
	for number := range uint64(32) {
		entries = append(entries, index.NewEntry(index.Fingerprint{1, 2, 3}, index.Position{BlockNumber: number}))
	}
	if actual := deleteRepeatedFingerprints(append(entries, hashEntry)); !slices.Equal(actual, []index.Entry{hashEntry}) {
		t.Errorf("entries are %x, expected only %x", actual, hashEntry)
	}
}
