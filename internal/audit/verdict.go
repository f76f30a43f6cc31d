package audit

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// verdict is the latest outcome of each record of the part of one epoch that a deletion audit covers.
type verdict struct {
	// First and Last are inclusive.
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// LastHash is that of block Last in both the mesh and the source, once that block has been checked.
	LastHash ledger.Hash `json:"last_hash"`
	// StartTime precedes every storage proof. It is zero while there are none.
	StartTime time.Time     `json:"start_time"`
	Lifetime  time.Duration `json:"lifetime_ns"`
	Blocks    []outcome     `json:"blocks"`
	// ProofDelays has, for each block, the whole minutes from StartTime to the challenges that gave its outcome.
	ProofDelays []uint16 `json:"proof_delays_min"`
	// Tiles has an entry for each full tile, from that of block First on.
	Tiles []outcome `json:"tiles"`
	// MeshRemainder selects the blocks that are read from the mesh. A later run must not select
	// others, or it would pass from the source's bytes a block that the mesh has failed to serve.
	MeshRemainder uint64 `json:"mesh_remainder"`
	// isResumed means that an earlier run has stored the verdict.
	isResumed bool
}

func newVerdict(first, last, fullTileCount uint64, lifetime time.Duration) *verdict {
	firstTile := first / commitment.TileSize
	endTile := max(min(last/commitment.TileSize+1, fullTileCount), firstTile)
	return &verdict{
		First:         first,
		Last:          last,
		Lifetime:      lifetime,
		Blocks:        make([]outcome, last-first+1),
		ProofDelays:   make([]uint16, last-first+1),
		Tiles:         make([]outcome, endTile-firstTile),
		MeshRemainder: rand.Uint64N(meshReadDivisor),
	}
}

// findVerdict returns that of block number among the verdicts of consecutive epochs.
func findVerdict(verdicts []*verdict, number uint64) *verdict {
	return verdicts[number/era.EpochSize-verdicts[0].First/era.EpochSize]
}

func (v *verdict) getBlockOutcome(number uint64) *outcome { return &v.Blocks[number-v.First] }

func (v *verdict) getTileIndex(offset int) uint64 {
	return v.First/commitment.TileSize + uint64(offset)
}

func (v *verdict) getExpiryTime() time.Time { return v.StartTime.Add(v.Lifetime) }

// isValidAt is false before StartTime too, because the age is unknown once the clock has been set back.
func (v *verdict) isValidAt(now time.Time) bool {
	return !now.Before(v.StartTime) && now.Before(v.getExpiryTime())
}

func (v *verdict) clearOutcomes() {
	clear(v.Blocks)
	clear(v.Tiles)
	v.StartTime = time.Time{}
	v.isResumed = false
}

// listNumbers returns the ascending numbers of the blocks whose outcome isSelected accepts.
// A tile is represented by its first block in the verdict.
func (v *verdict) listNumbers(isSelected func(outcome) bool) (numbers []uint64) {
	for offset, found := range v.Blocks {
		if isSelected(found) {
			numbers = append(numbers, v.First+uint64(offset))
		}
	}
	for offset, found := range v.Tiles {
		if isSelected(found) {
			numbers = append(numbers, max(v.getTileIndex(offset)*commitment.TileSize, v.First))
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

func countNumbers(verdicts []*verdict, isSelected func(outcome) bool) (count uint64) {
	for _, counted := range verdicts {
		count += uint64(len(counted.listNumbers(isSelected)))
	}
	return count
}

// recordWindow copies the outcomes of a window, whose challenges began after startTime, and returns the verdicts
// that it changed.
func recordWindow(verdicts []*verdict, counted *window, startTime time.Time, requiredCopies int) (changed []*verdict) {
	for _, tile := range counted.tiles {
		owner := findVerdict(verdicts, tile.number*commitment.TileSize)
		owner.Tiles[tile.number-owner.getTileIndex(0)] = tile.getOutcome(requiredCopies)
	}
	for _, block := range counted.blocks {
		owner := findVerdict(verdicts, block.number)
		*owner.getBlockOutcome(block.number) = counted.getBlockOutcome(block, requiredCopies)
		if block.number == owner.Last {
			owner.LastHash = block.hash
		}
		if owner.StartTime.IsZero() {
			// Without the monotonic reading, the age includes any suspension of the host.
			owner.StartTime = startTime.UTC().Truncate(time.Second)
		}
		delay := min(max(startTime.Sub(owner.StartTime), 0), MaxVerdictLifetime)
		owner.ProofDelays[block.number-owner.First] = uint16(delay / time.Minute)
		if len(changed) == 0 || changed[len(changed)-1] != owner {
			changed = append(changed, owner)
		}
	}
	return changed
}

func (v *verdict) addToTally(t *tally) {
	for offset, found := range v.Tiles {
		t.addTile(v.getTileIndex(offset), found)
	}
	for offset, found := range v.Blocks {
		t.addBlock(v.First+uint64(offset), found)
	}
}
