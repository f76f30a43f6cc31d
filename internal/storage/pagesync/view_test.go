package pagesync_test

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/pagesync"
	"github.com/nuvola-mesh/nuvola/network"
)

// A routing table has all near nodes, and only 4 of each farther bucket. So it has few nodes next to a far page.
func TestNodeIsNoCandidateForFarPages(t *testing.T) {
	const nodeCount = 50_000
	const neighborhoodDepth = 8
	const bucketSize = 4
	random := rand.New(rand.NewPCG(1, 1))
	// The node's own position is 0, and no two nodes share a subnet.
	all := []pagesync.Peer{{IsSelf: true}}
	known := slices.Clone(all)
	var bucketLengths [64]int
	for nodeIndex := range nodeCount {
		address := netip.AddrFrom4([4]byte{byte(nodeIndex >> 8), byte(nodeIndex), 1, 1})
		peer := pagesync.Peer{Contact: wire.Contact{Position: random.Uint64(), Address: netip.AddrPortFrom(address, 1)}}
		all = append(all, peer)
		depth := bits.LeadingZeros64(peer.Position)
		if bucketLengths[depth]++; depth >= neighborhoodDepth || bucketLengths[depth] <= bucketSize {
			known = append(known, peer)
		}
	}
	completeView := pagesync.NewView(all, network.GetDefaultSubnetLimits())
	tableView := pagesync.NewView(known, network.GetDefaultSubnetLimits())
	for depth := range 16 {
		var expectedCount, actualCount int
		for range 100 {
			var id content.ID
			binary.BigEndian.PutUint64(id[:], (random.Uint64()|1<<63)>>depth)
			if completeView.IsSelfCandidate(id) {
				expectedCount++
			}
			if tableView.IsSelfCandidate(id) {
				actualCount++
			}
		}
		if actualCount != expectedCount || depth >= 10 && actualCount != 100 {
			t.Errorf("the node accepts %d of 100 pages at depth %d, and %d if it knows all nodes",
				actualCount, depth, expectedCount)
		}
	}
}
