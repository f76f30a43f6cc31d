package chain

import (
	"strconv"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain/chaintest"
)

// BenchmarkStartup measures Open and the first poll of an in-memory source.
func BenchmarkStartup(b *testing.B) {
	for _, blockCount := range []int{2_000_000, 21_000_000} {
		b.Run(strconv.Itoa(blockCount), func(b *testing.B) {
			chain := chaintest.Chain{Hashes: commitmenttest.GenerateHashes(1, blockCount), FinalCount: uint64(blockCount)}
			b.Run("FirstStart", func(b *testing.B) {
				for b.Loop() {
					storeChain(b, chain)
				}
			})
			b.Run("Restart", func(b *testing.B) {
				directory := storeChain(b, chain)
				for b.Loop() {
					follower := openFollower(b, directory, chaintest.NewSource(chain))
					requireSuccess(b, follower.Poll(b.Context()))
					requireSuccess(b, follower.Close())
				}
			})
		})
	}
}
