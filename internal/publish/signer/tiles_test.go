package signer

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
)

func TestCollectorFetchesOnlyVerifiedTile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector := connectSigners(t, createPausedSigner, followSize(100), followChain(buildChain(otherHashes, 300)), followSize(300))
		state := commitmenttest.NewSigners(1).BuildState(t, hashes[:300], nil)
		tile, err := collector.FetchTile(t.Context(), state, 0)
		if err != nil || !slices.Equal(tile, hashes[:commitment.TileSize]) {
			t.Errorf("got %d hashes and error %v, expected tile 0", len(tile), err)
		}
		if _, err := collector.FetchTile(t.Context(), state, 1); err == nil {
			t.Error("the fetch of a partial tile succeeded")
		}
	})
}
