package routing

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// buildLargeTable returns the table of a node among 50,000, with 195 neighbors and 4 peers for each other prefix.
func buildLargeTable(random *rand.Rand) *Table {
	const depth, neighborCount, meshSize = 8, 195, 50_000
	table := NewTable(random.Uint64(), network.SubnetLimits{PerAddress: MaxTableSize, PerSubnet: MaxTableSize})
	status := wire.Status{
		Radius: placement.MaxRadius >> depth, Reach: placement.MaxRadius >> depth, KeepsHeaders: true, SlotStart: 1,
		CoreRadius: placement.ComputeCoreRadius(16, meshSize), NearRadius: placement.ComputeCoreRadius(8, meshSize),
		Density: wire.Density{Depth: depth, StoringNodeCount: meshSize},
	}
	addPeer := func(position uint64) {
		contact := newContactAt(position)
		roundTrip := time.Duration(20+random.IntN(250)) * time.Millisecond
		table.RecordAnswer(contact, status, startTime)
		table.recordPong(contact, [32]byte{}, roundTrip, roundTrip)
	}
	for range neighborCount {
		addPeer(table.self ^ random.Uint64()>>depth)
	}
	for _, index := range random.Perm(minBucketCapacity << depth) {
		addPeer(uint64(index)<<(64-depth) | random.Uint64()>>depth)
	}
	table.UpdateDensity(16, startTime)
	return table
}

// The tables take turns, because a node's caches are cold at each request.
func BenchmarkLargeTable(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	tables := make([]*Table, 200)
	for index := range tables {
		tables[index] = buildLargeTable(random)
	}
	selectReferral := func(table *Table, target uint64) {
		contacts, _ := table.SelectReferral(target, 16, 16, random, startTime)
		table.EncodeRoundTrips(contacts)
	}
	for name, operation := range map[string]func(*Table){
		"owners":     func(table *Table) { selectReferral(table, table.self^random.Uint64()>>table.depth) },
		"route":      func(table *Table) { selectReferral(table, random.Uint64()) },
		"density":    func(table *Table) { table.UpdateDensity(16, startTime) },
		"due probes": func(table *Table) { table.ListDueProbes(startTime) },
		"buckets":    func(table *Table) { table.ListSparseBuckets(startTime) },
		"gossip":     func(table *Table) { table.SelectGossipPeers(startTime) },
		"slot": func(table *Table) {
			table.SelectSlotPeers(random.IntN(wire.SlotCount), math.MaxUint64, wire.MaxPeersPerSlot, startTime)
		},
	} {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				operation(tables[index%len(tables)])
			}
		})
	}
}
