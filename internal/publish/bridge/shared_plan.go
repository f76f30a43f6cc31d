package bridge

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

// Bridges that share a range divide it into work units: a slice of the ID space within a window of blocks. Each
// starts with the units of its Part, and then takes those that others have not started or not finished in time.
// They read each other's unit states, which only grow, so any order of reads converges. See journal/shared-ranges.md.

const (
	// sliceCount gives a unit of a full window 512 blocks, which take a bridge about 10 s.
	sliceCount = 128
	// maxActiveRecords fills backfillMemoryBudget with ordinary blocks. More would keep work from idle bridges.
	maxActiveRecords = 1024
	// propagationDelay is the time in which a claim reaches the other bridges.
	propagationDelay = 2 * time.Second
	// The bridges become eligible for a foreign unit one after another, rankDelay apart.
	rankDelay = time.Second
	// A claimed unit is repeated after repeatFactor times the duration of the bridge's own units, or minRepeatDelay.
	repeatFactor   = 2
	minRepeatDelay = 10 * time.Second
)

// unitState is the number of claims of a unit, or unitSaved. The larger of two states is the newer.
type unitState = byte

const unitSaved unitState = 255

// unitLayout divides a range. All bridges must compute the same one, so it depends on nothing else.
type unitLayout units.BlockRange

func (l unitLayout) countWindows() uint64 { return (l.Last-l.First)/maxWindowSize + 1 }

func (l unitLayout) countUnits() int { return int(l.countWindows() * sliceCount) }

// getUnit returns the blocks and the IDs of a unit. Consecutive units have the same slice, and so the same nodes.
func (l unitLayout) getUnit(index int) (units.BlockRange, units.Part) {
	windowCount := l.countWindows()
	slice, window := uint64(index)/windowCount, uint64(index)%windowCount
	blockCount := l.Last - l.First + 1
	blocks := units.BlockRange{
		First: l.First + scaleCount(blockCount, window, windowCount),
		Last:  l.First + scaleCount(blockCount, window+1, windowCount) - 1,
	}
	return blocks, units.Part{First: slice, Last: slice, Count: sliceCount}
}

// scaleCount returns count * numerator / denominator, for a fraction of at most 1.
func scaleCount(count, numerator, denominator uint64) uint64 {
	high, low := bits.Mul64(count, numerator)
	scaled, _ := bits.Div64(high, low, denominator)
	return scaled
}

// sharedPlan decides which units a bridge publishes. Its methods take the current time and do no I/O.
type sharedPlan struct {
	part   units.Part
	states []unitState
	// claimTimes has when the bridge learned of the latest claim of each unit.
	claimTimes []time.Time
	active     map[int]*activeUnit
	// idleTime is when the bridge first had room for a unit, and no unclaimed one of its own.
	idleTime     time.Time
	unitDuration time.Duration
	// random breaks ties. It is seeded by part, so that it differs between bridges.
	random *rand.Rand
}

// activeUnit is a unit that the bridge is publishing.
type activeUnit struct {
	startTime time.Time
	keys      []recordKey
}

func newSharedPlan(unitCount int, part units.Part) *sharedPlan {
	return &sharedPlan{
		part: part, states: make([]unitState, unitCount), claimTimes: make([]time.Time, unitCount),
		active: map[int]*activeUnit{}, random: rand.New(rand.NewPCG(part.First, part.Count)),
	}
}

// mergeStates requires one state for each unit.
func (p *sharedPlan) mergeStates(states []unitState, now time.Time) {
	for index, state := range states {
		if state > p.states[index] {
			p.states[index] = state
			p.claimTimes[index] = now
		}
	}
}

// selectUnit returns the unit to start now, if any: the first unclaimed one of the bridge's part, or else
// a random one among the eligible units with the fewest claims.
func (p *sharedPlan) selectUnit(now time.Time) (selected int, exists bool) {
	recordCount, unitDuration := 0, p.unitDuration
	for _, unit := range p.active {
		recordCount += len(unit.keys)
		unitDuration = max(unitDuration, now.Sub(unit.startTime)) // A slow mesh must cause no repetition.
	}
	if recordCount >= maxActiveRecords {
		return 0, false
	}
	unitCount := uint64(len(p.states))
	end := scaleCount(unitCount, p.part.Last+1, p.part.Count)
	for index := scaleCount(unitCount, p.part.First, p.part.Count); index < end; index++ {
		if p.states[index] == 0 {
			return int(index), true
		}
	}
	if p.idleTime.IsZero() {
		p.idleTime = now
	}
	repeatDelay := max(repeatFactor*unitDuration, minRepeatDelay)
	var minState unitState
	tieCount := 0
	for index, state := range p.states {
		rank := (p.part.First + uint64(index) + uint64(state)) % p.part.Count
		if state == unitSaved || p.active[index] != nil || now.Before(p.getEligibleTime(index, rank, repeatDelay)) {
			continue
		}
		if tieCount == 0 || state < minState {
			minState = state
			tieCount = 0
		}
		if state == minState {
			tieCount++
			if p.random.IntN(tieCount) == 0 {
				selected = index
			}
		}
	}
	return selected, tieCount > 0
}

func (p *sharedPlan) getEligibleTime(index int, rank uint64, repeatDelay time.Duration) time.Time {
	firstTime := p.idleTime.Add(propagationDelay)
	if repeatTime := p.claimTimes[index].Add(repeatDelay); repeatTime.After(firstTime) {
		firstTime = repeatTime
	}
	return firstTime.Add(time.Duration(rank) * rankDelay)
}

func (p *sharedPlan) startUnit(index int, keys []recordKey, now time.Time) {
	if p.states[index] < unitSaved-1 {
		p.states[index]++
	}
	p.active[index] = &activeUnit{startTime: now, keys: keys}
}

// finishUnits ends and returns the active units that another bridge has saved, or for whose keys areSaved is true.
func (p *sharedPlan) finishUnits(areSaved func([]recordKey) bool, now time.Time) (finished []*activeUnit) {
	for index, unit := range p.active {
		if areSaved(unit.keys) {
			p.states[index] = unitSaved
			p.unitDuration = now.Sub(unit.startTime)
		}
		if p.states[index] == unitSaved {
			// A bridge that another has overtaken must not take itself for fast, and repeat units before the others.
			p.unitDuration = max(p.unitDuration, now.Sub(unit.startTime))
			delete(p.active, index)
			finished = append(finished, unit)
		}
	}
	return finished
}
