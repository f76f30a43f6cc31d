package devnet

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
)

func TestStallTimeoutDependsOnItsCause(t *testing.T) {
	for _, testCase := range []struct {
		state             string
		hasStoppedProcess bool
		expectedTimeout   time.Duration
	}{
		{bridge.StateMeshFull, false, blockedTimeout},
		{bridge.StateTooFewNodes, true, blockedTimeout},
		{stateNoAnswer, true, blockedTimeout},
		{bridge.StateTooFewNodes, false, stallTimeout},
		{stateNoAnswer, false, stallTimeout},
		{bridge.StatePublishing, true, stallTimeout},
	} {
		for idleTime, expected := range map[time.Duration]bool{testCase.expectedTimeout: false, testCase.expectedTimeout + time.Second: true} {
			if _, isStalled := detectStall(testCase.state, idleTime, func() bool { return testCase.hasStoppedProcess }); isStalled != expected {
				t.Errorf("%+v: isStalled is %t after %v, expected %t", testCase, isStalled, idleTime, expected)
			}
		}
	}
}

func TestNewerBlocksDoNotCountAsInitialBlocks(t *testing.T) {
	for cursor, expected := range map[uint64]bool{29: false, 30: true} {
		status := bridge.Status{CheckpointTime: 1, CommittedCount: 100, SavedCount: 40, Cursor: cursor}
		if actual := isPublished(status, 30, 0); actual != expected {
			t.Errorf("isPublished is %t for 30 initial blocks and cursor %d, expected %t", actual, cursor, expected)
		}
	}
}
