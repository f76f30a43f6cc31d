package devnet

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/bridge"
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
