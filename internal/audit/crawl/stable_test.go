package crawl

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// The honest nodes' uptimes are their indexes, and each has a range of its own.
func TestStableNodesHaveLongUptimesDespiteLiars(t *testing.T) {
	const honestCount, liarCount = 5000, 5000
	for name, test := range map[string]struct{ liarRangeCount, minHonestCount, minTopTenthCount int }{
		"no liars":               {0, 64, 40},
		"liars in 10 ranges":     {10, 54, 35},
		"liars in 5% of ranges":  {263, 18, 8},
		"liars in 30% of ranges": {2143, 3, 1},
	} {
		var nodes []Node
		addNode := func(rangeIndex int, uptime uint32) {
			host := netip.AddrFrom4([4]byte{11 + byte(rangeIndex>>8), byte(rangeIndex), byte(len(nodes)), 1})
			contact := wire.Contact{Address: netip.AddrPortFrom(host, 9000)}
			nodes = append(nodes, Node{Contact: contact, Status: &wire.Status{Uptime: uptime}})
		}
		for index := range honestCount {
			addNode(index, uint32(index))
		}
		for index := 0; index < liarCount && test.liarRangeCount > 0; index++ {
			addNode(honestCount+index%test.liarRangeCount, math.MaxUint32)
		}
		selectedCount, topTenthCount := 0, 0
		for _, node := range SelectStableNodes(nodes, network.MaxStableNodeCount, rand.New(rand.NewPCG(1, 1))) {
			if uptime := node.Status.Uptime; uptime < honestCount {
				selectedCount++
				topTenthCount += int(uptime / (honestCount * 9 / 10))
			}
		}
		t.Logf("%s: %d honest nodes, %d of them from the top tenth", name, selectedCount, topTenthCount)
		if selectedCount < test.minHonestCount || topTenthCount < test.minTopTenthCount {
			t.Errorf("%s: expected at least %d and %d", name, test.minHonestCount, test.minTopTenthCount)
		}
	}
}
