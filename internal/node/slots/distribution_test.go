package slots_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var (
	memberCount = flag.Int("slot-nodes", 30, "node count of the slot in TestBlockFillsItsSlot")
	blockSize   = flag.Int("slot-block-size", 1_100_000, "its block size in bytes")
)

func newRecord(t *testing.T, size int) (*record.Record, ledger.Hash) {
	block := testmesh.NewSegmentedBlock(t, 0, size)
	return record.FromBlock(0, block, nil), ledger.HashHeader(block.Header)
}

// spreadBehavior gives percent of the members, evenly spread, the behavior kind.
func spreadBehavior(kind behavior, percent int) func(int) behavior {
	return func(index int) behavior {
		if (index+1)*percent/100 > index*percent/100 {
			return kind
		}
		return honest
	}
}

func TestBlockFillsItsSlot(t *testing.T) {
	for _, test := range []struct {
		name    string
		kind    behavior
		percent int
		// ownerDelay is the time from the checkpoint until the owners have the block.
		ownerDelay, maxFillTime time.Duration
	}{
		{"all up", honest, 0, 0, 10 * time.Second},
		{"late block", honest, 0, 25 * time.Second, 15 * time.Second},
		{"30% down", dead, 30, 0, 15 * time.Second},
		{"80% withhold", withholding, 80, 0, 30 * time.Second},
		{"50% stall", stalling, 50, 0, 20 * time.Second},
		{"50% trickle", trickling, 50, 0, 20 * time.Second},
		{"50% forge", forging, 50, 0, 20 * time.Second},
	} {
		testmesh.RunSubtest(t, test.name, func(t *testing.T, mesh *testmesh.Mesh) {
			block, hash := newRecord(t, *blockSize)
			m := startSlot(t, mesh, *memberCount, block.ID().Position(), spreadBehavior(test.kind, test.percent))
			m.announceState(hash)
			time.Sleep(test.ownerDelay)
			m.storeAtOwners(block)
			times := m.measureFillTimes(block, test.maxFillTime)

			members := m.listMembers(honest)
			count := len(members)
			uploads, uploadSum := listUploads(members, block)
			_, ownerUploadSum := listUploads(m.owners, block)
			var requestCount, receivedSize uint64
			for _, counted := range members {
				requestCount += counted.Counters.SentRequests.Load()
				receivedSize += counted.keeper.ReceivedBytes.Load()
			}
			meanDownload := float64(receivedSize) / float64(count*len(block.Payload))
			t.Logf("filled after %v, %v, %v (half, 90%%, last); copies sent: mean %.2f, p50 %.1f, p99 %.1f, max %.1f, all owners %.1f; "+
				"copies received %.2f; %d requests per node", times[count/2], times[count*9/10], times[count-1], uploadSum/float64(count),
				uploads[count/2], uploads[count*99/100], uploads[count-1], ownerUploadSum, meanDownload, int(requestCount)/count)
			if uploadSum/float64(count) > 1.25 || uploads[count-1] > 10 || ownerUploadSum > 2*ownerCount {
				t.Error("expected a mean of at most 1.25 copies sent, at most 10 from one member, and 2 per owner")
			}
			// A forger is exposed only after it has sent a window of bytes.
			if meanDownload > 1.1 && test.kind != forging || meanDownload > 3 {
				t.Errorf("a member has received %.2f copies on average", meanDownload)
			}
			for _, checked := range members {
				isBanned := func(other *member) bool { return checked.directory.IsBanned(other.Contact) }
				testmesh.RequireEqual(t, "ban of an honest node", slices.ContainsFunc(slices.Concat(members, m.owners), isBanned), false)
			}
			if forgers := m.listMembers(forging); len(forgers) > 0 {
				hasBan := slices.ContainsFunc(members, func(checked *member) bool {
					return slices.ContainsFunc(forgers, func(forger *member) bool { return checked.directory.IsBanned(forger.Contact) })
				})
				testmesh.RequireEqual(t, "ban of a forger", hasBan, true)
			}
		})
	}
}

func TestReorganizationReplacesBlockInDistribution(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		replaced, replacedHash := newRecord(t, 1_000_000)
		successor, successorHash := newRecord(t, 300_000)
		m := startSlot(t, mesh, 20, replaced.ID().Position(), spreadBehavior(honest, 0))
		m.announceState(replacedHash)
		m.storeAtOwners(replaced)
		for !slices.ContainsFunc(m.members, func(checked *member) bool {
			return checked.keeper.FindEntry(replaced.ID()) != nil && checked.rangeSize.Load() > 0
		}) {
			time.Sleep(10 * time.Millisecond)
		}
		m.announceState(successorHash)
		m.storeAtOwners(successor)
		m.measureFillTimes(successor, 10*time.Second)
		for _, checked := range m.members {
			testmesh.RequireEqual(t, "entry of the replaced block", checked.keeper.FindEntry(replaced.ID()), nil)
			testmesh.RequireEqual(t, "memory", checked.keeper.GetUsage().MemorySize, successor.GetSize())
		}
	})
}
