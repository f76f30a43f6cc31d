package sourceconfig

import (
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain/chaintest"
)

func TestBlockLimitKeepsSyncStatusAndFinalHash(t *testing.T) {
	hashes := commitmenttest.GenerateHashes(1, 150)
	syncing := chaintest.NewSource(chaintest.Chain{Hashes: hashes, FinalCount: 140, FinalHash: hashes[139], IsSyncing: true})
	for blockLimit, expected := range map[uint64]source.Extent{
		200: {BlockCount: 150, FinalCount: 140, FinalHash: hashes[139], IsSyncing: true},
		100: {BlockCount: 100, FinalCount: 100, FinalHash: hashes[99]},
	} {
		limited := &limitedSource{Source: syncing, blockLimit: blockLimit}
		if actual, err := limited.GetExtent(t.Context()); err != nil || actual != expected {
			t.Errorf("limit %d: extent = %+v, %v, expected %+v", blockLimit, actual, err, expected)
		}
	}
}
