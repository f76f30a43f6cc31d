package handoff_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

var seedCount = flag.Int("seeds", 3, "number of seeds of the deletion property")

// listDiskCopies returns the copies on all disks at one instant, and their number for each record.
func listDiskCopies(t *testing.T, nodes []*testmesh.Node) (copies map[copyKey]bool, counts map[content.ID]int) {
	synctest.Wait()
	copies, counts = map[copyKey]bool{}, map[content.ID]int{}
	for _, holder := range nodes {
		listing, err := disks.ListDirectory(holder.Config.DataDirectory, false)
		testmesh.RequireNoError(t, err)
		for _, stored := range listing.Records {
			copies[copyKey{holder.Address, stored.ID}] = true
		}
	}
	for key := range copies {
		counts[key.id]++
	}
	return copies, counts
}

func countDiskCopies(t *testing.T, nodes []*testmesh.Node) map[content.ID]int {
	_, counts := listDiskCopies(t, nodes)
	return counts
}

func sumCopies(counts map[content.ID]int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}

// startDrain replaces a node's process with a drain, which its Stop interrupts.
func startDrain(t *testing.T, drained *testmesh.Node) {
	drained.Stop()
	ctx, cancel := context.WithCancel(t.Context())
	config, done := drained.Config, make(chan struct{})
	config.Cap = 1 // Unlike a cap of 0, it does not set FlagLeaving.
	go func() {
		defer close(done)
		_ = node.Drain(ctx, config)
	}()
	drained.Stop = func() { cancel(); <-done }
	t.Cleanup(drained.Stop)
}

// crashNode stops a node or its drain, and discards what it writes while it stops.
// Package store tests the crashes inside one write.
func crashNode(t *testing.T, crashed *testmesh.Node) {
	synctest.Wait()
	snapshot := t.TempDir()
	testmesh.RequireNoError(t, os.CopyFS(snapshot, os.DirFS(crashed.Config.DataDirectory)))
	crashed.Stop()
	testmesh.RequireNoError(t, os.RemoveAll(crashed.Config.DataDirectory))
	crashed.Config.DataDirectory = snapshot
}

// crashChallenger restarts the next node that collects confirmations, before or just after it has them all.
func crashChallenger(t *testing.T, log *confirmationLog, random *rand.Rand) {
	delay := time.Duration(random.Int64N(int64(2 * maxConfirmationDelay)))
	select {
	case address := <-log.challengers:
		time.Sleep(delay)
		nodes := log.mesh.Nodes
		crashed := nodes[slices.IndexFunc(nodes, func(listed *testmesh.Node) bool { return listed.Address == address })]
		crashNode(t, crashed)
		crashed.Start()
	case <-time.After(2 * time.Second):
	}
}

func injectFault(t *testing.T, mesh *testmesh.Mesh, random *rand.Rand) {
	nodes := slices.Clone(mesh.Nodes)
	random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	switch affected := nodes[:1+random.IntN(4)]; random.IntN(10) {
	case 0:
		mesh.PartitionNodes(affected)
	case 1, 2:
		mesh.PartitionNodes(nil)
	case 3:
		for _, drained := range affected {
			startDrain(t, drained)
		}
	case 4, 5:
		for _, restarted := range affected {
			crashNode(t, restarted)
			restarted.Start()
		}
	}
}

// Few schedules turn a deletion in the wrong order into a missing copy, so the test also
// checks the order: 8 nodes confirm a deleted copy after its holder last confirmed it.
func TestNoDeletionLeavesFewerThanSavedCopies(t *testing.T) {
	const nodeCount, blockCount, dataSize, sampleInterval = 13, 70, 20_000, 500 * time.Millisecond
	for seed := range uint64(*seedCount) {
		testmesh.RunSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T, mesh *testmesh.Mesh) {
			random, log := rand.New(rand.NewPCG(seed, 0)), newConfirmationLog(t, mesh, seed)
			mesh.Config.TargetCopies = network.SavedCopies + 2*int(seed%3)
			nodes := mesh.StartNodes(nodeCount, func(config *node.Config) {
				config.Cap, config.WrapHandler = node.MinCap+random.Int64N(node.MinCap/2), log.wrapHandler
			})
			history := testmesh.NewLedger(t, mesh.Signers, blockCount, blockCount, dataSize)
			previous, previousCounts := listDiskCopies(t, nodes)
			deletedCount := 0
			checkDeletions := func() {
				current, counts := listDiskCopies(t, nodes)
				maps.DeleteFunc(previous, func(key copyKey, _ bool) bool { return current[key] })
				for deleted := range previous {
					if before, after := previousCounts[deleted.id], counts[deleted.id]; after < min(before, network.SavedCopies) {
						t.Fatalf("a deletion reduced the copies of %v from %d to %d", deleted.id, before, after)
					}
					if count := log.takeConfirmerCount(deleted); count < network.SavedCopies {
						t.Fatalf("%v deleted %v with %d confirmations since its own last one", deleted.holder, deleted.id, count)
					}
				}
				deletedCount += len(previous)
				previous, previousCounts = current, counts
			}
			for _, offered := range history.Records {
				for _, receiver := range nodes {
					go func() {
						_, _ = mesh.Requester.Offer(t.Context(), receiver.Contact, history.State, testmesh.NewItems(offered), true)
					}()
				}
				injectFault(t, mesh, random)
				for range 1 + random.IntN(11) {
					if random.IntN(25) == 0 {
						crashChallenger(t, log, random)
					} else {
						time.Sleep(time.Duration(random.Int64N(int64(sampleInterval))) + sampleInterval/2)
					}
					checkDeletions()
				}
			}
			if t.Logf("%d deletions", deletedCount); deletedCount < blockCount/2 {
				t.Errorf("only %d copies were deleted, so the property was hardly tested", deletedCount)
			}
		})
	}
}

func TestPartitionLeavesNoSurplus(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(40, nil), testmesh.NewLedger(t, mesh.Signers, 100, 100, 100)
		nodes[0].StoreRecords(history.State, history.Records...)
		time.Sleep(8 * time.Minute)
		before := countDiskCopies(t, nodes)
		testmesh.RequireEqual(t, "target reached", slices.Min(slices.Collect(maps.Values(before))) >= 16, true)

		// The smaller side cannot tell the partition from a loss, so it repairs to 8 copies.
		repairedCount := countMissingCopies(countDiskCopies(t, nodes[:12]))
		mesh.PartitionNodes(nodes[:12])
		time.Sleep(5 * time.Minute)
		for index, asked := range nodes {
			testmesh.RequireEqual(t, fmt.Sprint("FlagCutOff of node ", index), asked.FetchStatus().Flags.Has(wire.FlagCutOff), index < 12)
		}
		mesh.PartitionNodes(nil)
		for range 20 {
			time.Sleep(30 * time.Second)
			if total := sumCopies(countDiskCopies(t, nodes)); (total-repairedCount)*10 > sumCopies(before)*11 {
				t.Fatalf("the copies rose from %d to %d", sumCopies(before), total)
			}
		}
		if total := sumCopies(countDiskCopies(t, nodes)); total > sumCopies(before) {
			t.Errorf("%d copies remain, expected at most the %d before the partition", total, sumCopies(before))
		}
	})
}
