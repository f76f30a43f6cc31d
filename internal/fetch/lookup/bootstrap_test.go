package lookup

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestFarFirstSeedDoesNotProlongTheWaitForTheOthers(t *testing.T) {
	const resolveDelay, farRoundTrip = 180 * time.Millisecond, 310 * time.Millisecond
	tested := New(Config{
		Key: content.Key{Kind: content.KindHeader}, Directory: new(endlessDirectory), Memory: new(Memory),
		NeedsQuorum: true, LateSeedCount: 8, ReadWallClock: time.Now, IsExcluded: func(wire.Contact) bool { return false },
	})
	startTime := time.Now()
	tested.Step(startTime, Timeout{})
	askTime := startTime.Add(resolveDelay)
	actions, _ := tested.Step(askTime, SeedsFound{[]wire.Contact{newContact(1), newContact(2), newContact(3)}})
	now := askTime.Add(farRoundTrip)
	tested.Step(now, Answered{Query: actions[0].(Ask).Query, RoundTrip: farRoundTrip, Evidence: new(content.Evidence)})
	tested.Step(now, Concluded{})
	_, dueTime := tested.Step(now, AnswersMissing{Count: 2})
	if timeout := dueTime.Sub(askTime); timeout < resolveDelay+FarSeedDelay || timeout > resolveDelay+FarSeedDelay*5/4 {
		t.Errorf("the other seeds time out after %v, expected just over %v", timeout, resolveDelay+FarSeedDelay)
	}
}
