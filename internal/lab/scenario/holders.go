package scenario

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
)

// smallBlockSize keeps the scenarios that are about placement light on disks and links.
const smallBlockSize = 2000

func (h *Harness) readBlockID(number uint64) (id content.ID) {
	h.RunStep("read a block's hash", func(ctx context.Context) error {
		_, hashes, err := h.oracle.ReadHashes(ctx, number, 1)
		if err == nil {
			id = content.BlockID(hashes[0])
		}
		return err
	})
	return id
}

// countHolders returns how many of nodes have id on their disks.
func (h *Harness) countHolders(nodes []*Process, id content.ID) int {
	return h.countCopies(nodes)[id]
}

// countCopies returns the number of copies of each record on the disks of nodes.
func (h *Harness) countCopies(nodes []*Process) map[content.ID]int {
	counts := map[content.ID]int{}
	for _, p := range nodes {
		h.RunStep("list "+p.Name(), func(context.Context) error {
			listing, err := disks.ListDirectory(p.DataDirectory, false)
			isCounted := map[content.ID]bool{} // A record is in two files while it is packed.
			for _, held := range listing.Records {
				if !isCounted[held.ID] {
					isCounted[held.ID] = true
					counts[held.ID]++
				}
			}
			return err
		})
	}
	return counts
}

func (p *Process) getDistance(id content.ID) uint64 {
	position, _ := strconv.ParseUint(p.NodeID[:16], 16, 64) // The devnet has formatted it.
	return position ^ id.Position()
}

// selectClosest returns up to count of nodes, closest to id first.
func selectClosest(nodes []*Process, id content.ID, count int) []*Process {
	compareDistances := func(a, b *Process) int { return cmp.Compare(a.getDistance(id), b.getDistance(id)) }
	return slices.SortedFunc(slices.Values(nodes), compareDistances)[:min(count, len(nodes))]
}
