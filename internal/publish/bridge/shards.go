package bridge

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
)

const (
	// The pause between checks of the shards doubles from minSeedInterval to maxSeedInterval.
	// Only a neighborhood whose nodes all restart at once needs a later one.
	minSeedInterval = 250 * time.Millisecond
	maxSeedInterval = 15 * time.Second
	// A region is an ID prefix with at least minRegionSize nodes on average, and so about one neighborhood.
	minRegionSize = 128
	// seedProbeCount random nodes of each region are asked in one check.
	seedProbeCount = 6
	// maxConcurrentRegions bounds the encoded shards in memory.
	maxConcurrentRegions = 16
)

// seedShards gives the shards of the hash index to neighborhoods that lack them. Their nodes then copy them from each other.
func (b *bridge) seedShards(ctx context.Context) error {
	for interval := minSeedInterval; timing.Sleep(ctx, interval); {
		nodes, err := b.waitForNodes(ctx)
		state := b.tracker.getState()
		if err != nil || state.Statement() == nil {
			continue
		}
		interval = min(2*interval, maxSeedInterval)
		index, err := b.follower.BuildIndex(state.Checkpoint())
		if err != nil {
			continue // The next checkpoint's collection reports it.
		}
		var regions errgroup.Group
		regions.SetLimit(maxConcurrentRegions)
		bitCount := min(bits.Len(uint(len(nodes)/(2*minRegionSize))), commitment.ShardBits)
		for prefix := range uint64(1) << bitCount {
			regions.Go(func() error {
				reports := b.mesh.ProbeShards(ctx, sampleRegion(nodes, prefix, bitCount))
				for peer, shards := range assignShards(reports, index.Size(), prefix, bitCount) {
					ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
					_ = b.mesh.OfferShards(ctx, peer, index, shards) // The next check tries other nodes.
					cancel()
				}
				return nil
			})
		}
		_ = regions.Wait()
	}
	return ctx.Err()
}

// sampleRegion returns random ones of the sorted nodes whose positions start with the bitCount bits of prefix.
func sampleRegion(nodes []crawl.Node, prefix uint64, bitCount int) (sample []wire.Contact) {
	findStart := func(prefix uint64) int {
		return sort.Search(len(nodes), func(index int) bool { return nodes[index].Position>>(64-bitCount) >= prefix })
	}
	region := nodes[findStart(prefix):findStart(prefix+1)]
	for _, index := range rand.Perm(len(region))[:min(len(region), seedProbeCount)] {
		sample = append(sample, region[index].Contact)
	}
	return sample
}

// assignShards selects one recipient for each shard of a region that more nodes need than have.
// A minority of liars can therefore neither cause an upload nor prevent one.
func assignShards(reports []statesync.ShardReport, size, prefix uint64, bitCount int) map[wire.Contact][]uint8 {
	assigned, shardBits, turn := map[wire.Contact][]uint8{}, commitment.ShardBits-bitCount, rand.Int()
	for offset := range uint64(1) << shardBits {
		var recipients []wire.Contact
		shard, holderCount := uint8(prefix<<shardBits|offset), 0
		for _, report := range reports {
			if slices.Contains(report.Held, shard) {
				holderCount++
			} else if report.Size == size && slices.Contains(report.Missing, shard) {
				recipients = append(recipients, report.Peer)
			}
		}
		if len(recipients) > holderCount {
			recipient := recipients[turn%len(recipients)]
			assigned[recipient] = append(assigned[recipient], shard)
		}
	}
	return assigned
}

func (m *remoteMesh) ProbeShards(ctx context.Context, peers []wire.Contact) []statesync.ShardReport {
	return statesync.ProbeShards(ctx, m.Endpoint, peers)
}

func (m *remoteMesh) OfferShards(ctx context.Context, peer wire.Contact, index *commitment.Index, shards []uint8) error {
	return statesync.OfferShards(ctx, m.senders[0].Streams, peer, index, shards)
}
