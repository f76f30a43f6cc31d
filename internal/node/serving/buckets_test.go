package serving

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
)

// buildLargeRun returns a run with 10,000 random entries for each of the prefixes 0 and 1.
func buildLargeRun() *index.Run {
	random := rand.NewChaCha8([32]byte{})
	entries := make([]index.Entry, 20_000)
	for offset := range entries {
		_, _ = random.Read(entries[offset][:6])
		entries[offset][0] = byte(offset % 2)
	}
	return index.NewRun(entries)
}

func proveBucket(run *index.Run, prefix, signature byte) []content.Bucket {
	root := &commitment.RunRoot{TrieRoot: run.GetRoot(), Signatures: []commitment.Signature{{Bytes: [64]byte{signature}}}}
	return []content.Bucket{content.ProveBucket(root, run, content.BucketQuery{Prefix: prefix}.GetPrefix())}
}

func TestLargeBucketIsEncodedOnceForEachPrefixAndRoot(t *testing.T) {
	server := &Server{bucketCache: cache.New(bucketCacheSize)}
	run := buildLargeRun()
	for _, buckets := range [][]content.Bucket{proveBucket(run, 0, 0), proveBucket(run, 1, 0), proveBucket(run, 1, 1)} {
		entry := server.encodeBuckets(nil, buckets)
		if !bytes.Equal(entry.Payload, content.EncodeBucketPayload(buckets)) {
			t.Error("the payload is that of another bucket")
		}
		if server.encodeBuckets(nil, buckets) != entry {
			t.Error("the second request encoded the bucket again")
		}
	}
}

func BenchmarkLargeBucket(b *testing.B) {
	run := buildLargeRun()
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			content.EncodeBucketPayload(proveBucket(run, 0, 0))
		}
	})
	b.Run("repeated", func(b *testing.B) {
		server := &Server{bucketCache: cache.New(bucketCacheSize)}
		for b.Loop() {
			server.encodeBuckets(nil, proveBucket(run, 0, 0))
		}
	})
}
