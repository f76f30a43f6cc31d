package bridge

import (
	"maps"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
)

func TestEachRegionIsSampledFromItsOwnNodes(t *testing.T) {
	nodes := make([]crawl.Node, 4096)
	for index := range nodes {
		nodes[index].Position = uint64(index) << 52
	}
	for _, bitCount := range []int{0, 1, 8} {
		for prefix := range uint64(1) << bitCount {
			sample := sampleRegion(nodes, prefix, bitCount)
			if len(sample) != seedProbeCount || slices.ContainsFunc(sample, func(peer wire.Contact) bool { return peer.Position>>(64-bitCount) != prefix }) {
				t.Errorf("prefix %d of %d bits has the sample %v", prefix, bitCount, sample)
			}
		}
	}
}

func TestOnlyShardsThatMostNodesOfTheRegionNeedAreSentOnce(t *testing.T) {
	var reports []statesync.ShardReport
	for index, status := range []wire.ShardStatus{
		{Size: 256, Held: []uint8{4, 5, 6}}, {Size: 256, Missing: []uint8{4, 5, 6, 8}}, {Size: 256, Missing: []uint8{4, 5, 8}, Held: []uint8{6}}, {Missing: []uint8{7}},
	} {
		reports = append(reports, statesync.ShardReport{Peer: wire.Contact{Position: uint64(index)}, ShardStatus: status})
	}
	if sent := slices.Concat(slices.Collect(maps.Values(assignShards(reports, 256, 1, 6)))...); !slices.Equal(sent, []uint8{4, 5}) {
		t.Errorf("sent shards are %v, expected 4 and 5", sent)
	}
}
