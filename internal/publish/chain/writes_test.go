package chain

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain/chaintest"
)

func TestFollowerOutlastsFailedWrites(t *testing.T) {
	for name, breakStore := range map[string]func(*testing.T, *store){
		"hashes": func(t *testing.T, files *store) {
			readOnly, err := os.Open(files.hashes.Name())
			requireSuccess(t, err)
			t.Cleanup(func() { readOnly.Close() })
			files.hashes.File = readOnly
		},
		"prefix": func(_ *testing.T, files *store) { files.prefixPath += "/missing" },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				directory, longer := storeChain(t, longChain), chaintest.Chain{Hashes: hashes, FinalCount: 19_990}
				follower := openFollower(t, directory, chaintest.NewSource(longer))
				intact := *follower.store
				breakStore(t, follower.store)
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				if err := follower.Run(ctx); err != nil || follower.GetExtent().FinalCount != longChain.FinalCount {
					t.Fatalf("got error %v at extent %+v, expected neither an error nor progress", err, follower.GetExtent())
				}
				follower.store.hashes, follower.store.prefixPath = intact.hashes, intact.prefixPath
				requireSuccess(t, follower.Poll(t.Context()))
				expectChain(t, follower, longer)
				if count := openFollower(t, directory, nil).GetExtent().FinalCount; count != longer.FinalCount {
					t.Errorf("a restart finds %d final blocks, expected %d", count, longer.FinalCount)
				}
			})
		})
	}
}

func TestCorruptSourceStopsFollower(t *testing.T) {
	corrupt := chaintest.NewSource(chaintest.Chain{Err: fmt.Errorf("archive 17 (%w)", source.ErrCorrupt)})
	if err := openFollower(t, t.TempDir(), corrupt).Poll(t.Context()); !errors.Is(err, ErrInvalidChain) {
		t.Errorf("error is %v, expected ErrInvalidChain", err)
	}
}
