package bridge

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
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
		"shrunk mesh that has stayed up":      {300, time.Hour, 100, longAgoCutOff, false},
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

// About half of 100 nodes remain reachable, and 55 new ones join them.
func TestNewNodesGiveNoQuorumToABridgeWithoutMembers(t *testing.T) {
	const hour = 3600
	type testCase struct{ startsBeforeJoin, losesLink, hasNewcomerOutage, isLargerSide bool }
	runCases(t, map[string]testCase{
		"restart before they join":      {startsBeforeJoin: true},
		"outage of the bridge's link":   {startsBeforeJoin: true, losesLink: true},
		"outage of one new node's link": {hasNewcomerOutage: true},
		"larger side":                   {isLargerSide: true},
	}, func(t *testing.T, test testCase) {
		earlierCount := 50
		if test.isLargerSide {
			earlierCount++
		}
		if test.hasNewcomerOutage {
			earlierCount-- // That node counts as an earlier one.
		}
		f := newFixture(t, 155, synthetic.Config{BlockCount: 10, BlockInterval: 10 * time.Second})
		f.config.DataDirectory = t.TempDir()
		f.config.Last = units.NoLastBlock
		f.config.Network.ExpectedSize.NodeCount = 100
		// Each group of nodes is spread over the ID space.
		updateNodes := func(update func(index int, node *fakeNode)) {
			f.updateNodes(func(rank int, node *fakeNode) { update(rank*37%len(f.nodes), node) })
		}
		setReachable := func(isReachable func(index int) bool) {
			updateNodes(func(index int, node *fakeNode) { node.isUnreachable = !isReachable(index) })
			f.updateListing()
		}
		setReachable(func(index int) bool { return index < 100 })
		firstRunTime := time.Minute
		if test.losesLink {
			firstRunTime = time.Hour
		}
		b, waitForResult := f.startBridge(firstRunTime)
		assertAllSaved(t, b)
		if test.losesLink {
			setReachable(func(int) bool { return false })
		} else {
			_ = waitForResult() // The timeout stops the bridge.
		}
		time.Sleep(2 * time.Minute)
		updateNodes(func(index int, node *fakeNode) {
			if node.status.Uptime = hour; index < earlierCount {
				node.status.Uptime = 9 * hour
				node.status.CutOffUptime = 9*hour - 30
			} else if index == 100 && test.hasNewcomerOutage {
				node.status.Uptime = 600
				node.status.CutOffUptime = 570
			}
		})
		setReachable(func(index int) bool { return index < earlierCount || index >= 100 && !test.startsBeforeJoin })
		if !test.losesLink {
			b, _ = f.startBridge(time.Hour)
		}
		time.Sleep(2 * time.Minute)
		savedCount := b.getStatus().SavedCount
		setReachable(func(index int) bool { return index < earlierCount || index >= 100 })
		f.followSource(5 * time.Minute)
		if test.isLargerSide {
			assertAllSaved(t, b)
			return
		}
		assertCutOff(t, b, savedCount)
		f.requireSentBlocks(savedCount, b.getStatus().CommittedCount)

		setReachable(func(int) bool { return true })
		updateNodes(func(index int, node *fakeNode) {
			if index < 100 {
				node.status.Uptime = 9 * hour
			}
		})
		f.followSource(2 * time.Minute)
		assertAllSaved(t, b)
	})
}

// The mesh has grown from 100 to 200 nodes. The bridge starts among 49 of them and 21 new ones.
func TestWaitingBridgeKeepsTheSizeThatTheNodesReported(t *testing.T) {
	type testCase struct{ hasStoredSize, restarts bool }
	runCases(t, map[string]testCase{
		"new bridge":              {},
		"stored size":             {hasStoredSize: true},
		"stored size and restart": {hasStoredSize: true, restarts: true},
	}, func(t *testing.T, test testCase) {
		const hour, earlierCount, sideCount = 3600, 49, 70
		f := newFixture(t, 200, synthetic.Config{BlockCount: 10, BlockInterval: 10 * time.Second})
		f.config.DataDirectory = t.TempDir()
		f.config.Network.ExpectedSize.NodeCount = 100
		updateNodes := func(reachableCount int, getStatus func(index int) wire.Status) {
			f.updateNodes(func(rank int, node *fakeNode) {
				index := rank * 37 % len(f.nodes) // Each group of nodes is spread over the ID space.
				status := getStatus(index)
				node.isUnreachable = index >= reachableCount
				node.status.Uptime = status.Uptime
				node.status.CutOffUptime = status.CutOffUptime
				node.status.KnownNodeCount = status.KnownNodeCount
			})
			f.updateListing()
		}
		if test.hasStoredSize {
			updateNodes(100, func(int) wire.Status { return wire.Status{Uptime: hour, KnownNodeCount: 100} })
			f.publishRange(time.Minute)
			time.Sleep(time.Hour)
		}
		setSide := func(cutOffCount int, knownCount uint32) {
			updateNodes(sideCount, func(index int) wire.Status {
				if index < cutOffCount {
					return wire.Status{Uptime: 9 * hour, CutOffUptime: 9*hour - 30, KnownNodeCount: knownCount}
				}
				return wire.Status{Uptime: 120, KnownNodeCount: knownCount}
			})
		}
		setSide(earlierCount, 200)
		f.config.Last = units.NoLastBlock
		firstRunTime := time.Hour
		if test.restarts {
			firstRunTime = time.Minute
		}
		b, waitForResult := f.startBridge(firstRunTime)
		time.Sleep(2 * time.Minute)
		// The nodes forget the other side, and a poll overestimates the earlier ones by 2 points.
		setSide(earlierCount+2, sideCount)
		if test.restarts {
			_ = waitForResult() // The timeout has stopped the bridge.
			b, _ = f.startBridge(time.Hour)
		}
		f.followSource(2 * time.Minute)
		assertCutOff(t, b, 0)

		updateNodes(200, func(int) wire.Status { return wire.Status{Uptime: 9 * hour, KnownNodeCount: 200} })
		f.followSource(2 * time.Minute)
		assertAllSaved(t, b)
	})
}
