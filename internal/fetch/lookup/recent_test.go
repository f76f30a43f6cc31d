package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	testBlockCount = 100_000
	nearRoundTrip  = 40 * time.Millisecond
)

// learnSlots returns the memory of a client to which a near peer has named 3 peers of each slot. Only one, of slot 0, is far.
func learnSlots(start wire.SlotStart) *Memory {
	answer := newReferral(255, int(nearRoundTrip.Milliseconds()))
	answer.Query.Request.ReferralCount = wire.SlotPeersReferralCount
	for rank := range wire.MaxPeersPerSlot {
		for slot := range wire.SlotCount {
			named := wire.SlotPeer{Contact: newContact(16*slot + 1 + rank), RoundTrip: 8, Start: start}
			if slot == 0 && rank == 0 {
				named.RoundTrip = 50
			}
			answer.SlotPeers = append(answer.SlotPeers, named)
		}
	}
	memory := new(Memory)
	memory.observeAnswer(time.Now(), answer, false)
	return memory
}

func newRecentLookup(memory *Memory, kind content.Kind, number uint64, needsQuorum bool) *Lookup {
	return New(Config{
		Key: content.Key{Kind: kind, Reference: content.ByNumber(number)}, Directory: new(endlessDirectory), Memory: memory,
		BlockCountHint: testBlockCount, NeedsQuorum: needsQuorum, ReadWallClock: time.Now, IsExcluded: func(wire.Contact) bool { return false },
	})
}

// listAskedCells returns the cells of the peers that event makes tested ask, in order. The directory's contacts are in cell 0.
func listAskedCells(tested *Lookup, now time.Time, event Event) (cells []uint8, listCount int) {
	actions, _ := tested.Step(now, event)
	for _, action := range actions {
		if ask, isAsk := action.(Ask); isAsk {
			cells = append(cells, getCell(ask.Query.Contact))
			if ask.Query.Request.ReferralCount == wire.SlotPeersReferralCount {
				listCount++
			}
		}
	}
	return cells, listCount
}

func countInSlot(cells []uint8, number uint64) (count int) {
	for _, cell := range cells {
		if cell != 0 && int(cell/16) == wire.GetBlockSlot(number) {
			count++
		}
	}
	return count
}

func countDirectoryContacts(cells []uint8) int {
	return len(slices.DeleteFunc(slices.Clone(cells), func(cell uint8) bool { return cell != 0 }))
}

func TestFirstWaveGoesToTheNearNodesOfTheSlot(t *testing.T) {
	for number, expectedCount := range map[uint64]int{testBlockCount - 5: 3, testBlockCount - 16: 2} {
		cells, _ := listAskedCells(newRecentLookup(learnSlots(1), content.KindBody, number, false), time.Now(), Timeout{})
		if len(cells) != nearWidth || countInSlot(cells[:expectedCount], number) != expectedCount {
			t.Errorf("block %d: asked the cells %v, expected %d requests that start with %d of its slot", number, cells, nearWidth, expectedCount)
		}
	}
}

// sharedDirectory is the bootnodes of one network file, of which all wallets find the same ones closest.
type sharedDirectory struct{ endlessDirectory }

const closestCell = 200

func (*sharedDirectory) FindClosest(uint64, int) []wire.Contact {
	return []wire.Contact{{Position: closestCell<<56 + 1}}
}

func TestWalletsDoNotShareTheirFirstWaveForANewBlock(t *testing.T) {
	for _, reference := range []content.Reference{byHash, content.ByNumber(testBlockCount - 20)} {
		memory := new(Memory)
		memory.observeAnswer(time.Now(), newReferral(16, 40, 32, 32, 200), false)
		config := newRecentLookup(memory, content.KindBody, 0, false).config
		config.Key.Reference = reference
		config.Directory = new(sharedDirectory)
		if cells, _ := listAskedCells(New(config), time.Now(), Timeout{}); slices.Contains(cells, closestCell) {
			t.Errorf("%v: asked the cells %v, expected no contact of cell %d", reference, cells, closestCell)
		}
	}
	firstHolders := map[wire.Contact]bool{}
	for range 100 {
		firstHolders[newRecentLookup(learnSlots(1), content.KindBody, testBlockCount-5, false).selectLikelyHolders()[0]] = true
	}
	if len(firstHolders) != wire.MaxPeersPerSlot {
		t.Errorf("%d nodes of the slot were asked first, expected all %d", len(firstHolders), wire.MaxPeersPerSlot)
	}
}

func TestSlotPeersAreNotPreferredForBlocksThatTheyLack(t *testing.T) {
	for number, start := range map[uint64]wire.SlotStart{testBlockCount - 300: 1, testBlockCount - 5: wire.NewSlotStart(testBlockCount - 4)} {
		if holders := newRecentLookup(learnSlots(start), content.KindBody, number, false).selectLikelyHolders(); len(holders) > 0 {
			t.Errorf("block %d has the likely holders %v, expected none", number, holders)
		}
	}
}

func TestRecentHeaderIsAskedOfNearNodesAndSilentOnesAreReplaced(t *testing.T) {
	tested, start := newRecentLookup(learnSlots(1), content.KindHeader, testBlockCount-7000, false), time.Now()
	first, _ := listAskedCells(tested, start, Timeout{})
	early, _ := listAskedCells(tested, start.Add(nearRoundTrip), AnswersMissing{Count: 1})
	second, _ := listAskedCells(tested, start.Add(2*nearRoundTrip), AnswersMissing{Count: 1})
	if len(first) != recentHeaderWidth || len(early) != 0 || len(second) != 2 || countDirectoryContacts(slices.Concat(first, second)) > 0 {
		t.Errorf("asked the cells %v, %v and %v, expected 3, 0 and 2 near peers", first, early, second)
	}
	if hedge, _ := listAskedCells(tested, start.Add(time.Second), Timeout{}); countDirectoryContacts(hedge) == 0 {
		t.Errorf("the hedge asked the cells %v, expected a contact of the directory", hedge)
	}
}

func TestQuorumWaveHasTwoPeersThatAreNotNear(t *testing.T) {
	for _, kind := range []content.Kind{content.KindHeader, content.KindBody} {
		cells, _ := listAskedCells(newRecentLookup(learnSlots(1), kind, testBlockCount-5, true), time.Now(), Timeout{})
		if len(cells) != QuorumSize+SparePeerCount || countDirectoryContacts(cells) != SparePeerCount {
			t.Errorf("%v: asked the cells %v, expected 3 near peers and 2 contacts of the directory", kind, cells)
		}
	}
}

func TestSlotPeersAreRequestedOnlyWhenNeeded(t *testing.T) {
	for _, test := range []struct {
		elapsed       time.Duration
		number        uint64
		expectedCount int
	}{
		{time.Minute, testBlockCount - 5, 0},
		{time.Second, testBlockCount - 16, 0},
		{time.Minute, testBlockCount - 16, slotListCount},
		{slotListLifetime + time.Minute, testBlockCount - 5, slotListCount},
	} {
		tested := newRecentLookup(learnSlots(1), content.KindBody, test.number, false)
		if _, count := listAskedCells(tested, time.Now().Add(test.elapsed), Timeout{}); count != test.expectedCount {
			t.Errorf("%+v: %d requests ask for slot peers", test, count)
		}
	}
}

func TestBucketIsAskedOfOneNodeOfTheSlot(t *testing.T) {
	// The directory's contacts are in slot 0.
	const number = testBlockCount - wire.SlotCount
	for name, memory := range map[string]*Memory{"near": learnSlots(1), "known": new(Memory)} {
		config := newRecentLookup(memory, content.KindBucket, number, false).config
		config.Key.Reference = content.ByHash([32]byte{1})
		config.NumberHint = number
		tested := New(config)
		cells, listCount := listAskedCells(tested, time.Now(), Timeout{})
		if len(cells) != 1 || cells[0]/16 != 0 || listCount > 0 || len(tested.selectLikelyHolders()) == 0 {
			t.Errorf("%s nodes: asked the cells %v and for %d lists, expected one of slot 0", name, cells, listCount)
		}
	}
}
