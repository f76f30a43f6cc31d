package repair_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/node/handoff"
	"github.com/nuvola-mesh/nuvola/internal/node/repair"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// openProductionNode returns the repairer of a node with 150,000 records in a mesh of 50,000, and the other nodes, closest first.
func openProductionNode(b *testing.B) (*repair.Repairer, []wire.Contact) {
	const recordCount, nodeCount = 150_000, 50_000
	config, random, options := commitmenttest.NewSigners(1).Network, rand.New(rand.NewPCG(1, 0)), store.Options{Directory: filepath.Join(b.TempDir(), "node"), Cap: 1e10}
	config.TargetCopies = 18
	testmesh.RequireNoError(b, store.CreateWithKey(options, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	opened, err := store.Open(options)
	testmesh.RequireNoError(b, err)
	b.Cleanup(func() { _ = opened.Close() })
	self, coreRadius := opened.NodeID().Position(), placement.ComputeCoreRadius(config.TargetCopies, nodeCount)
	records := slices.Repeat([]store.Record{{Data: []byte{1}}}, recordCount)
	for index := range records {
		binary.BigEndian.PutUint64(records[index].ID[:], self^random.Uint64N(coreRadius))
	}
	testmesh.RequireNoError(b, errors.Join(opened.Put(records)...))

	contacts, table := make([]wire.Contact, nodeCount), routing.NewTable(self, config.SubnetLimits)
	for index := range contacts {
		host := [4]byte{11, byte(index >> 8), byte(index), 1} // Public, so that the subnet limits apply. The benchmark has no socket.
		contacts[index] = wire.NewContact(sha256.Sum256(host[:]), netip.AddrPortFrom(netip.AddrFrom4(host), 1))
	}
	routing.SortByDistance(contacts, self)
	status := wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius, CoreRadius: coreRadius, Density: wire.Density{Depth: 8, StoringNodeCount: nodeCount}}
	for _, contact := range contacts {
		table.RecordAnswer(contact, status, time.Now())
	}
	table.UpdateDensity(config.TargetCopies, time.Now())
	return repair.New(repair.Node{
		Self: wire.Contact{Position: self}, Network: config, Table: table, Logger: slog.New(slog.DiscardHandler), GetStatus: func() wire.Status { return status },
		Archive: &replication.Archive{Store: opened, Keeper: statesync.NewKeeper(config.Policy(), opened, nil)},
	}), contacts
}

// BenchmarkNeighborChange measures the passes of repair, and the review of space after each, that follow
// a neighbor's failure or return. Each partner has declined a random declinedPercent of the records.
func BenchmarkNeighborChange(b *testing.B) {
	for _, declinedPercent := range []int{0, 1, 10} {
		repairer, contacts := openProductionNode(b)
		controller, random, now := handoff.Controller{Archive: repairer.Archive, Repairer: repairer}, rand.New(rand.NewPCG(2, 0)), time.Now()
		runPasses := func() {
			now = now.Add(8 * time.Second) // The limit of replans allows one.
			repairer.RunDuePasses(b.Context(), now, func() { _ = slices.Collect(controller.UpdateLimits().SelectSurplus()) })
		}
		drawHolding := func() placement.Holding {
			if random.IntN(100) < declinedPercent {
				return placement.HoldingDeclined
			}
			return placement.HoldingHeld
		}
		for passCount := 0; repairer.AnswerInquiries(drawHolding) > 0 || passCount < 4; passCount++ {
			runPasses()
		}
		for _, rank := range []int{0, 100} {
			b.Run(fmt.Sprintf("declined=%d%%/rank=%d", declinedPercent, rank), func(b *testing.B) {
				b.ReportAllocs()
				runPasses()
				for b.Loop() {
					if wasLive := repairer.Table.RecordFailure(contacts[rank], now); !wasLive {
						repairer.Table.RecordAnswer(contacts[rank], repairer.GetStatus(), now)
					}
					runPasses()
				}
				repairer.Table.RecordAnswer(contacts[rank], repairer.GetStatus(), now)
				testmesh.RequireEqual(b, "IsCutOff", repairer.GetSummary().IsCutOff, false)
			})
		}
	}
}
