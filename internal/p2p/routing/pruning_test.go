package routing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// growTable returns the table of a node that has seen nodeCount others join. A quarter of them are near.
func growTable(nodeCount int) *Table {
	random := rand.New(rand.NewPCG(1, 1))
	table := NewTable(random.Uint64(), testLimits)
	for range nodeCount {
		contact := newContactAt(random.Uint64())
		roundTrip := time.Duration(20+100*random.IntN(4)) * time.Millisecond
		table.RecordAnswer(contact, wire.Status{}, startTime)
		table.recordPong(contact, [32]byte{}, roundTrip, roundTrip)
	}
	table.UpdateDensity(16, startTime)
	return table
}

func TestPruningLeavesFullBucketsWithNearPeers(t *testing.T) {
	const depth = 8
	table := growTable(50_000)
	neighborCount, grownCount := len(table.CopyNeighborhood()), len(table.peers)
	siblingPosition := table.self ^ 1<<(64-depth)
	sibling, _ := table.getBucket(siblingPosition)
	partner, banned := sibling[0].Contact, sibling[1].Contact
	table.SetPartners(func(contact wire.Contact) bool { return contact == partner })
	table.Ban(banned, startTime)

	table.pruneBuckets(startTime)
	t.Logf("pruning left %d of %d peers", len(table.peers), grownCount)
	const exemptCount = 2
	if expected := neighborCount + minBucketCapacity*(1<<depth-1) + exemptCount; len(table.peers) != expected {
		t.Errorf("the table has %d peers, expected %d", len(table.peers), expected)
	}
	if _, hasPartner := table.GetPeer(partner); !hasPartner || !table.IsBanned(banned, startTime) {
		t.Error("pruning removed the partner or the banned peer")
	}
	sibling, _ = table.getBucket(siblingPosition)
	nearCount := 0
	for _, peer := range sibling {
		if table.isNear(peer) && peer.Contact != partner && peer.Contact != banned {
			nearCount++
		}
	}
	if nearCount != minBucketCapacity/nearShareDivisor {
		t.Errorf("the sibling bucket has %d near peers, expected %d", nearCount, minBucketCapacity/nearShareDivisor)
	}
}

func TestPruningKeepsTheSiblingOfASmallNeighborhood(t *testing.T) {
	table := growTable(50_000)
	for _, neighbor := range table.CopyNeighborhood()[minStableNeighborCount-1:] {
		table.removeContact(neighbor.Contact)
	}
	siblingPosition := table.self ^ 1<<(64-table.depth)
	siblingSize := len(table.getPrefixPeers(siblingPosition, table.depth))
	table.pruneBuckets(startTime)
	for position := range uint64(1 << table.depth) {
		position <<= 64 - table.depth
		bucket, expected := table.getBucket(position)
		if placement.CountCommonBits(position, siblingPosition) >= table.depth {
			expected = siblingSize
		}
		if !table.isNeighbor(position) && len(bucket) != expected {
			t.Errorf("the bucket of %#x has %d peers, expected %d", position, len(bucket), expected)
		}
	}
}
