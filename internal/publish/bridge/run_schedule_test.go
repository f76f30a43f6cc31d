package bridge

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestRunScheduleTakesTheNewestBlockThatIsDue(t *testing.T) {
	hashes := commitmenttest.GenerateHashes(1, 10)
	signers := commitmenttest.NewSigners(1)
	state := signers.BuildState(t, hashes[:5], hashes[5:])
	var schedule runSchedule
	now := time.Unix(1, 0)
	generation := 1
	// collectDue fails for block failingNumber.
	collectDue := func(failingNumber uint64, expected ...uint64) (dueTime time.Time) {
		t.Helper()
		var numbers []uint64
		for {
			targets := listRunTargets(state, &network.TransactionIndex{FromBlock: 7}, generation, 0, 100)
			target, dueTime := schedule.selectTarget(targets, now)
			if target == nil {
				if !slices.Equal(numbers, expected) {
					t.Fatalf("collected blocks %v, expected %v", numbers, expected)
				}
				return dueTime
			}
			numbers = append(numbers, target.number)
			if target.number == failingNumber {
				schedule.recordResult(*target, nil, now)
			} else {
				schedule.recordResult(*target, new(commitment.RunRoot), now)
			}
		}
	}
	now = collectDue(8, 9, 8, 7)
	if dueTime := collectDue(8, 8); dueTime.Sub(now) != 2*minRunRetryDelay {
		t.Errorf("the second failure delays the block by %v", dueTime.Sub(now))
	}
	now = now.Add(time.Second)
	collectDue(0, 8)
	state = signers.BuildState(t, hashes[:5], slices.Concat(hashes[5:9], commitmenttest.GenerateHashes(2, 2)))
	collectDue(0, 10, 9)
	generation++
	collectDue(0, 10, 9, 8, 7)
}
