package bridge

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// The bridge reaches 100 nodes. The first earlierCount have the status earlier, and the others have run for 2 minutes.
func TestStartingBridgeSavesOnlyOnTheLargerSide(t *testing.T) {
	const hour, noStoredSize = 3600, 0
	type testCase struct {
		fileCount int
		// downtime is the time since the bridge stored a size of 100.
		downtime     time.Duration
		earlierCount int
		earlier      wire.Status
		isSaved      bool
	}
	justCutOff := wire.Status{Uptime: 9 * hour, CutOffUptime: 9*hour - 30}
	longAgoCutOff := wire.Status{Uptime: 9 * hour, CutOffUptime: hour}
	runCases(t, map[string]testCase{
		"40% erased":                          {100, noStoredSize, 60, justCutOff, true},
		"smaller side with new nodes":         {100, noStoredSize, 45, justCutOff, false},
		"the same after a restart":            {0, time.Minute, 45, justCutOff, false},
		"churn after an old loss":             {100, time.Minute, 45, longAgoCutOff, true},
		"smaller side that has restarted":     {300, noStoredSize, 0, wire.Status{}, false},
		"the same with an old disk":           {300, time.Hour, 0, wire.Status{}, false},
		"shrunk mesh that has stayed up":      {300, time.Hour, 100, longAgoCutOff, true},
		"shrunk mesh that has just restarted": {300, time.Minute, 0, wire.Status{}, true},
		"old disk in a healed mesh":           {100, time.Hour, 100, justCutOff, true},
	}, func(t *testing.T, test testCase) {
		f := newFixture(t, 100, synthetic.Config{BlockCount: 10})
		f.config.DataDirectory = t.TempDir()
		if test.downtime != noStoredSize {
			f.publishRange(time.Minute)
			time.Sleep(test.downtime)
		}
		f.config.Network.ExpectedSize.NodeCount = test.fileCount
		f.updateNodes(func(index int, node *fakeNode) {
			clear(node.held)
			if node.status.Uptime = 120; index < test.earlierCount {
				node.status.Uptime = test.earlier.Uptime
				node.status.CutOffUptime = test.earlier.CutOffUptime
			}
		})
		_, waitForResult := f.startBridge(2 * time.Minute)
		if err := waitForResult(); (err == nil) != test.isSaved {
			t.Errorf("the bridge ended with error %v, expected it to save the range: %t", err, test.isSaved)
		}
	})
}
