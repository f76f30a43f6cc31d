package runs

import (
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// maxScannedEntryCount bounds the time that one run adds to a FindEntries. Only a busy address exceeds it.
const maxScannedEntryCount = 64

// AnswerFindEntries uses only the cached runs, so it computes none and does not read the disk.
func (k *Keeper) AnswerFindEntries(request *wire.FindEntries) *wire.FoundEntries {
	reply := &wire.FoundEntries{HasSlotRuns: k.node.GetSlotStart() != 0}
	var roots []*commitment.RunRoot
	var blockCount uint64
	k.accessRoots(func(window *rootWindow) {
		blockCount = window.getBlockCount()
		for depth := range min(blockCount, index.RecentBlockCount) {
			roots = append(roots, window.findByNumber(blockCount-1-depth))
		}
	})
	var entries []index.Entry
	prefix := index.NewPrefix(request.Prefix, 8*len(request.Prefix))
	for depth, root := range roots {
		var run *index.Run
		if root != nil {
			run = k.builder.findRun(root)
		}
		if number := blockCount - 1 - uint64(depth); run == nil {
			isNeeded := depth > 0 && number >= request.FirstNumber && k.isInOwnSlot(number)
			reply.HasSlotRuns = reply.HasSlotRuns && !isNeeded
		} else if len(request.Prefix) == wire.EntryPrefixSize {
			matching, _ := run.ReadEntries(prefix) // A run in memory has no read errors.
			entries = append(entries, matching[:min(len(matching), maxScannedEntryCount)]...)
		}
	}
	entries = deleteRepeatedFingerprints(entries)
	reply.Entries = entries[:min(len(entries), wire.MaxFoundEntryCount)]
	if request.ListsSlotPeers {
		reply.SlotPeers = k.listSlotPeers()
	}
	return reply
}

// deleteRepeatedFingerprints deletes all entries whose fingerprint occurs more than once. Those are of addresses.
func deleteRepeatedFingerprints(entries []index.Entry) []index.Entry {
	counts := map[index.Fingerprint]int{}
	for _, entry := range entries {
		counts[entry.GetFingerprint()]++
	}
	return slices.DeleteFunc(entries, func(entry index.Entry) bool { return counts[entry.GetFingerprint()] > 1 })
}

func (k *Keeper) listSlotPeers() (contacts []wire.Contact) {
	for slot := range wire.SlotCount {
		peers, stale := k.node.Table.SelectSlotPeers(slot, math.MaxUint64, wire.MaxPeersPerSlot, time.Now())
		k.node.RefreshPeers(stale...)
		for _, peer := range peers {
			contacts = append(contacts, peer.Contact)
		}
	}
	return contacts
}
