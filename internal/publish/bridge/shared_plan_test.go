package bridge

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

// modelUnitSize is the mean number of blocks in a unit of a full window.
const modelUnitSize = maxWindowSize / sliceCount

// modelBridge publishes the blocks of its plan's active units in the order of their start.
type modelBridge struct {
	plan *sharedPlan
	// speed is the blocks that it saves in each peerInterval. A bridge of speed 0 is lost after its first claims.
	speed int
	// unsaved has the remaining keys of the active units.
	unsaved []recordKey
}

func (b *modelBridge) startUnits(now time.Time) {
	for index, exists := b.plan.selectUnit(now); exists; index, exists = b.plan.selectUnit(now) {
		keys := make([]recordKey, modelUnitSize)
		for offset := range keys {
			keys[offset].number = uint64(index*modelUnitSize + offset)
		}
		b.plan.startUnit(index, keys, now)
		b.unsaved = append(b.unsaved, keys...)
	}
}

func (b *modelBridge) saveBlocks(isSaved []bool, now time.Time) {
	savedCount := min(b.speed, len(b.unsaved))
	for _, key := range b.unsaved[:savedCount] {
		isSaved[key.number] = true
	}
	b.unsaved = b.unsaved[savedCount:]
	areSaved := func(keys []recordKey) bool { return !slices.Contains(b.unsaved, keys[len(keys)-1]) }
	for _, unit := range b.plan.finishUnits(areSaved, now) {
		b.unsaved = slices.DeleteFunc(b.unsaved, func(key recordKey) bool {
			return key.number/modelUnitSize == unit.keys[0].number/modelUnitSize
		})
	}
}

func (b *modelBridge) hasEnded() bool {
	return bytes.Count(b.plan.states, []byte{unitSaved}) == len(b.plan.states)
}

func TestSlowAndLostBridgesLeaveAShortTail(t *testing.T) {
	const bridgeCount, unitCount = 40, 320
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		bridges, totalSpeed := make([]*modelBridge, bridgeCount), 0
		for index := range uint64(bridgeCount) {
			// A bridge of speed 10 needs 10 s for a unit.
			speed := []int{0, 1, 7, 8, 9, 10, 10, 11, 12, 13}[random.IntN(10)] * 5 / 2
			part := units.Part{First: index, Last: index, Count: bridgeCount}
			bridges[index] = &modelBridge{plan: newSharedPlan(unitCount, part), speed: speed}
			totalSpeed += speed
		}
		isSaved := make([]bool, unitCount*modelUnitSize)
		maxStepCount := 3 * len(isSaved) / (2 * totalSpeed)
		isRunning := func(b *modelBridge) bool { return b.speed > 0 && !b.hasEnded() }
		now := time.Unix(0, 0)
		for stepIndex := 0; slices.ContainsFunc(bridges, isRunning); stepIndex++ {
			if stepIndex > maxStepCount {
				t.Fatalf("seed %d: not saved after %d steps, which is 1.5 times the least", seed, maxStepCount)
			}
			now = now.Add(peerInterval)
			for _, b := range bridges {
				if b.speed == 0 && stepIndex > 0 {
					continue
				}
				b.startUnits(now)
				b.saveBlocks(isSaved, now)
				for _, peerIndex := range random.Perm(bridgeCount)[:peerFanout] {
					if peer := bridges[peerIndex]; peer.speed > 0 || stepIndex == 0 {
						b.plan.mergeStates(peer.plan.states, now)
					}
				}
			}
			if slices.ContainsFunc(bridges, (*modelBridge).hasEnded) && slices.Contains(isSaved, false) {
				t.Fatalf("seed %d: a bridge has ended, and block %d is not saved", seed, slices.Index(isSaved, false))
			}
		}
		for index, b := range bridges {
			if unitIndex, exists := b.plan.selectUnit(now.Add(time.Hour)); exists && b.speed > 0 {
				t.Errorf("seed %d: bridge %d selects unit %d after the end", seed, index, unitIndex)
			}
		}
	}
}
