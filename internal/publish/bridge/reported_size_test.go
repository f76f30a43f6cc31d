package bridge

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const longUptime = 9 * 3600

// setReports makes reachableCount nodes, spread over the ID space, the only ones that answer, and sets their claims.
func (f *fixture) setReports(reachableCount int, knownNodeCount, uptime, cutOffUptime uint32) {
	f.updateNodes(func(rank int, node *fakeNode) {
		node.isUnreachable = rank*37%len(f.nodes) >= reachableCount
		node.status.KnownNodeCount = knownNodeCount
		node.status.Uptime = uptime
		node.status.CutOffUptime = cutOffUptime
	})
	f.updateListing()
}

func newReportingFixture(t *testing.T, nodeCount int) *fixture {
	f := newFixture(t, nodeCount, synthetic.Config{BlockCount: 10, BlockInterval: time.Minute})
	f.config.DataDirectory = t.TempDir()
	f.config.Network.ExpectedSize.NodeCount = 100
	return f
}

// For 30 s only dishonest nodes answer, and claim to be the whole mesh. The bridge then reaches 40 of 100 nodes,
// which have forgotten the others.
func TestReportsDoNotShrinkTheKnownSize(t *testing.T) {
	type testCase struct {
		liarCount int
		isRunning bool
	}
	runCases(t, map[string]testCase{
		"1 liar": {1, false}, "7 liars": {7, false}, "8 liars": {8, false}, "30 liars": {30, false},
		"8 liars and a running bridge": {8, true}, "30 liars and a running bridge": {30, true},
	}, func(t *testing.T, test testCase) {
		f := newReportingFixture(t, 100)
		f.setReports(100, 100, longUptime, 0)
		f.publishRange(time.Minute)
		f.config.Last = units.NoLastBlock
		var b *bridge
		if test.isRunning {
			b, _ = f.startBridge(time.Hour)
			time.Sleep(2 * time.Minute)
		}
		f.setReports(test.liarCount, uint32(test.liarCount), longUptime, 0)
		if !test.isRunning {
			b, _ = f.startBridge(time.Hour)
		}
		time.Sleep(30 * time.Second)
		savedCount := b.getStatus().SavedCount
		f.setReports(40, 40, longUptime, longUptime)
		f.followSource(2 * time.Minute)
		assertCutOff(t, b, savedCount)

		f.setReports(100, 100, longUptime, longUptime)
		f.followSource(2 * time.Minute)
		assertAllSaved(t, b)
	})
}

// The bridge stored its size when the mesh had 20 nodes. It now reaches 20 of 100, which deny any partition.
func TestReportsDoNotOverruleTheNetworkFile(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newReportingFixture(t, 100)
		f.setReports(20, 20, longUptime, 0)
		f.config.Network.ExpectedSize.NodeCount = 20
		f.publishRange(time.Minute)
		time.Sleep(time.Hour)
		f.config.Network.ExpectedSize.NodeCount = 100
		f.config.Last = units.NoLastBlock
		b, _ := f.startBridge(time.Hour)
		f.followSource(2 * time.Minute)
		assertCutOff(t, b, 0)
	})
}

// Dishonest nodes give half of the answers to a starting bridge, and claim 50,000 nodes. The other nodes start later.
// A mesh that has outgrown its file gives the same answers, so the bridge sends the blocks, and only the operator lets it save them.
func TestOverstatedReportsNeedTheOperator(t *testing.T) {
	type testCase struct {
		answerCount, fileCount int
		hasStoredSize          bool
	}
	runCases(t, map[string]testCase{
		"1 answer": {1, 100, false}, "2 answers": {2, 100, true}, "no stated size": {2, 0, false},
		"30 liars in 60 answers": {60, 100, true},
	}, func(t *testing.T, test testCase) {
		f := newReportingFixture(t, 100)
		f.config.Network.ExpectedSize.NodeCount = test.fileCount
		if test.hasStoredSize {
			f.publishRange(time.Minute)
		}
		f.setReports(test.answerCount, 50_000, longUptime, 0)
		f.config.Last = units.NoLastBlock
		b, waitForResult := f.startBridge(22 * time.Minute)
		time.Sleep(time.Minute)
		f.setReports(100, 100, 1, 0)
		status := b.getStatus()
		f.followSource(20 * time.Minute)
		assertCutOff(t, b, status.SavedCount)
		f.requireSentBlocks(status.CommittedCount+2, b.getStatus().CommittedCount)

		_ = waitForResult()
		f.config.ExpectedNodeCount = 100
		b, _ = f.startBridge(time.Hour)
		f.followSource(2 * time.Minute)
		assertAllSaved(t, b)
	})
}

// The mesh has grown from 100 to 300 nodes. A starting bridge reaches 10 of them, and then 70.
func TestStartingBridgeHeedsReportsUntilItHasAQuorum(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newReportingFixture(t, 300)
		f.setReports(100, 100, longUptime, 0)
		f.publishRange(time.Minute)
		f.setReports(10, 300, longUptime, 0)
		f.config.Last = units.NoLastBlock
		b, _ := f.startBridge(time.Hour)
		time.Sleep(time.Minute)
		f.setReports(70, 300, longUptime, 0)
		time.Sleep(time.Minute)
		f.setReports(70, 70, longUptime, 0)
		f.followSource(20 * time.Minute)
		assertCutOff(t, b, 0)
	})
}

// The mesh has grown from 100 to 300 nodes. A new bridge reaches a few of them, and later 70 that have forgotten the rest.
func TestNewBridgeKeepsTheSizeThatASmallSideReported(t *testing.T) {
	runCases(t, map[string]int{"1 node": 1, "30 nodes": 30}, func(t *testing.T, firstCount int) {
		f := newReportingFixture(t, 300)
		f.setReports(firstCount, 300, longUptime, 0)
		f.config.Last = units.NoLastBlock
		b, _ := f.startBridge(time.Hour)
		time.Sleep(16 * time.Minute)
		f.setReports(70, 70, longUptime, 0)
		f.followSource(20 * time.Minute)
		assertCutOff(t, b, 0)

		f.setReports(300, 300, longUptime, 0)
		f.followSource(2 * time.Minute)
		assertAllSaved(t, b)
	})
}

// The bridge stored a size of 20 while its clock was a day ahead. It now reaches 20 of 100.
func TestStoredSizeWithAFutureTimeDoesNotOverruleTheNetworkFile(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newReportingFixture(t, 100)
		file, err := loadSizeFile(f.config.DataDirectory)
		testmesh.RequireNoError(t, err)
		testmesh.RequireNoError(t, file.saveSize(meshSize{knownCount: 20, validTime: time.Now().Add(24 * time.Hour)}))
		f.setReports(20, 20, longUptime, longUptime)
		f.config.Last = units.NoLastBlock
		b, _ := f.startBridge(time.Hour)
		f.followSource(2 * time.Minute)
		assertCutOff(t, b, 0)
	})
}
