package replication

import (
	"context"
	"hash/maphash"
	"net/netip"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// maxDecodedBytes bounds the records that are decompressed at once. A larger record runs alone.
	maxDecodedBytes = ledger.MaxPieceSize
	// decodeQueueCount is the number of queues to which groups are hashed.
	decodeQueueCount = 64
)

// decodeBudget bounds the memory and the CPU share of verifications and storage proofs, whose
// cost the sender of a few bytes chooses. Each group of transport.Quota runs one record at
// a time, so that its backlog does not delay other work. It is safe for concurrent use.
type decodeBudget struct {
	seed    maphash.Seed
	total   *semaphore.Weighted
	byGroup [decodeQueueCount]*semaphore.Weighted
}

func newDecodeBudget() *decodeBudget {
	budget := &decodeBudget{seed: maphash.MakeSeed(), total: semaphore.NewWeighted(maxDecodedBytes)}
	for index := range budget.byGroup {
		budget.byGroup[index] = semaphore.NewWeighted(1)
	}
	return budget
}

func (b *decodeBudget) getGroupQueue(from netip.AddrPort) *semaphore.Weighted {
	_, group := transport.GetQuotaKeys(from)
	return b.byGroup[maphash.Comparable(b.seed, group)%decodeQueueCount]
}

// acquireBytes waits until size bytes may be decompressed for the sender at from.
// The wait needs no timeout, because no caller waits for a peer before release.
func (b *decodeBudget) acquireBytes(from netip.AddrPort, size int64) (release func()) {
	queue, totalWeight := b.getGroupQueue(from), min(size, maxDecodedBytes)
	_ = queue.Acquire(context.Background(), 1) // Only a canceled context gives an error.
	_ = b.total.Acquire(context.Background(), totalWeight)
	return func() {
		b.total.Release(totalWeight)
		queue.Release(1)
	}
}

// getDecodedSize returns the bytes that decompressing source allocates. Verification rejects an invalid manifest before it allocates any.
func getDecodedSize(source *record.Record) (size int64) {
	if source.IsTile {
		return 0
	}
	if manifest, err := content.ParseManifest(content.KindBlock, source.Payload); err == nil {
		size = int64(manifest.GetDecodedSize())
	}
	return size
}
