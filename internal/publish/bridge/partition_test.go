package bridge

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

func newGrowingFixture(t *testing.T, blockInterval time.Duration) *fixture {
	return fixtureFactory(newFixture).newGrowingFixture(t, blockInterval)
}

func (newFixture fixtureFactory) newGrowingFixture(t *testing.T, blockInterval time.Duration) *fixture {
	f := newFixture(t, 200, synthetic.Config{BlockCount: 10, BlockInterval: blockInterval})
	f.config.Last = units.NoLastBlock
	return f
}

// keepReachable cuts the bridge off from all but percent of the nodes.
func (f *fixture) keepReachable(percent int) {
	f.updateNodes(func(index int, node *fakeNode) { node.isUnreachable = index*37%100 >= percent })
}

// updateListing makes crawls show the current partition.
func (f *fixture) updateListing() {
	f.updateNodes(func(_ int, node *fakeNode) { node.isUnlisted = node.isUnreachable })
}

func (f *fixture) setFlags(flags wire.Flags) {
	f.updateNodes(func(_ int, node *fakeNode) { node.status.Flags = flags })
}

// followSource commits the source 20 times over duration.
func (f *fixture) followSource(duration time.Duration) {
	for range 20 {
		f.commitSource()
		time.Sleep(duration / 20)
	}
}

func assertCutOff(t *testing.T, b *bridge, expectedSavedCount uint64) {
	t.Helper()
	if status := b.getStatus(); status.State != StateCutOff || status.SavedCount != expectedSavedCount || status.CommittedCount <= expectedSavedCount {
		t.Fatalf("got status %+v, expected a cut-off bridge with %d saved blocks and further committed ones", status, expectedSavedCount)
	}
}

func assertAllSaved(t *testing.T, b *bridge) {
	t.Helper()
	time.Sleep(10 * time.Second)
	if status := b.getStatus(); status.State != StateFollowing {
		t.Fatalf("got status %+v, expected every block to be saved", status)
	}
}

func TestMinoritySavesNothingAndHealsOntoClosestNodes(t *testing.T) {
	runInBothModes(t, testMinoritySavesNothingAndHealsOntoClosestNodes)
}

func testMinoritySavesNothingAndHealsOntoClosestNodes(t *testing.T, newFixture fixtureFactory) {
	type partition struct {
		percent  int
		duration time.Duration
	}
	runCases(t, map[string]partition{
		"5%": {5, time.Minute}, "30%": {30, time.Minute}, "45%": {45, time.Minute}, "30% briefly": {30, 4 * time.Second},
	}, func(t *testing.T, testCase partition) {
		f := newFixture.newGrowingFixture(t, time.Second)
		b, _ := f.startBridge(time.Hour)
		assertAllSaved(t, b)
		savedCount := b.getStatus().SavedCount
		f.keepReachable(testCase.percent)
		f.followSource(testCase.duration / 2)
		f.updateListing()
		f.followSource(testCase.duration / 2)
		assertCutOff(t, b, savedCount)

		f.discardBlocks(savedCount, b.getStatus().CommittedCount)
		f.keepReachable(100) // Crawls still list only the minority.
		assertAllSaved(t, b)
		f.checkCopies(b.getStatus().SavedCount, 16)
	})
}

func TestMajorityKeepsPublishing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newGrowingFixture(t, time.Second)
		b, _ := f.startBridge(time.Hour)
		assertAllSaved(t, b)
		f.keepReachable(70)
		f.followSource(20 * time.Second)
		f.updateListing()
		assertAllSaved(t, b)
		if status := b.getStatus(); status.NodeCount != 140 || status.ReachedNodeCount != 140 || status.KnownNodeCount != 200 {
			t.Errorf("got status %+v, expected 140 listed and reached nodes of 200", status)
		}
	})
}

func TestFlagsStopOnlyNewBridge(t *testing.T) {
	runCases(t, map[string]time.Duration{"new": 0, "established": population.DetectionPeriod}, func(t *testing.T, age time.Duration) {
		f := newGrowingFixture(t, time.Second)
		b, _ := f.startBridge(time.Hour)
		time.Sleep(age)
		assertAllSaved(t, b)
		f.setFlags(wire.FlagCutOff)
		if f.followSource(20 * time.Second); age == 0 {
			assertCutOff(t, b, 10)
		} else {
			assertAllSaved(t, b)
		}
	})
}

func TestOnlyLargeRemainderResumesWithTime(t *testing.T) {
	runCases(t, map[string]int{"55%": 55, "half": 50, "30%": 30}, func(t *testing.T, percent int) {
		f := newGrowingFixture(t, time.Minute)
		b, _ := f.startBridge(time.Hour)
		assertAllSaved(t, b)
		savedCount := b.getStatus().SavedCount
		f.keepReachable(percent)
		f.updateListing()
		f.followSource(14 * time.Minute)
		assertCutOff(t, b, savedCount)
		if f.followSource(2 * time.Minute); percent > 50 {
			assertAllSaved(t, b)
		} else {
			assertCutOff(t, b, savedCount)
		}
	})
}

func TestBridgeThatStartsInMinorityNeedsOperator(t *testing.T) {
	runCases(t, map[string]func(*fixture){
		"before the nodes notice": func(f *fixture) { f.keepReachable(10) },
		"after the nodes notice": func(f *fixture) {
			f.keepReachable(10)
			f.updateListing()
			f.setFlags(wire.FlagCutOff)
		},
		"after the nodes adopt the smaller size": func(f *fixture) {
			f.keepReachable(10)
			f.updateListing()
			f.config.Network.ExpectedSize.NodeCount = 200
			f.updateNodes(func(_ int, node *fakeNode) { node.status.CutOffUptime = 1 })
			_, waitForResult := f.startBridge(time.Hour) // This run must store no size.
			_ = waitForResult()
		},
		"after that, without an expected size": func(f *fixture) {
			f.keepReachable(10)
			f.updateListing()
			f.updateNodes(func(_ int, node *fakeNode) { node.status.CutOffUptime = 1 })
			_, waitForResult := f.startBridge(time.Hour)
			_ = waitForResult()
		},
		"among nodes of e161c7d, without an expected size": func(f *fixture) {
			f.keepReachable(10)
			f.updateListing()
			f.setFlags(wire.FlagMinority | wire.FlagQuorumLost)
			_, waitForResult := f.startBridge(time.Hour)
			_ = waitForResult()
		},
		"restart after the nodes forget": func(f *fixture) {
			f.publishRange(time.Minute)
			f.keepReachable(10)
			f.updateListing()
		},
	}, func(t *testing.T, cutMesh func(*fixture)) {
		f := newFixture(t, 200, synthetic.Config{BlockCount: 10})
		f.config.DataDirectory = t.TempDir()
		cutMesh(f)
		f.updateNodes(func(_ int, node *fakeNode) { clear(node.held) })
		b, waitForResult := f.startBridge(time.Minute)
		if waitForResult() == nil {
			t.Fatal("the range is complete")
		}
		f.requireSentBlocks(0, 10)
		assertCutOff(t, b, 0)
		f.updateListing()
		f.config.ExpectedNodeCount = 20
		f.publishRange(time.Minute)
	})
}

func TestStoredSizeOverrulesReportedQuorumLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 10})
		f.config.DataDirectory = t.TempDir()
		for _, flags := range []wire.Flags{wire.FlagMinority, wire.FlagMinority | wire.FlagQuorumLost} {
			f.setFlags(flags)
			f.updateNodes(func(_ int, node *fakeNode) { clear(node.held) })
			f.publishRange(time.Minute)
			f.checkCopies(10, 16)
		}
	})
}

func getHostAddress(hostIndex, nodeIndex int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(hostIndex), 1}), uint16(1+nodeIndex))
}

func TestLowerWeightsAreNoPartition(t *testing.T) {
	type testCase struct {
		limits                               network.SubnetLimits
		largeCount, nodesPerHost, smallCount int
		// isJoin makes the small hosts join. Otherwise the first large host fails.
		isJoin bool
		// isRestart makes the change occur while the bridge is stopped.
		isRestart bool
	}
	runCases(t, map[string]testCase{
		"small hosts join":                    {network.GetDefaultSubnetLimits(), 8, 16, 12, true, false},
		"small hosts join before a restart":   {network.GetDefaultSubnetLimits(), 8, 32, 12, true, true},
		"one of two large hosts fails":        {network.SubnetLimits{PerAddress: 4, PerSubnet: 16}, 2, 10, 15, false, false},
		"a large host fails before a restart": {network.SubnetLimits{PerAddress: 4, PerSubnet: 16}, 2, 10, 15, false, true},
	}, func(t *testing.T, test testCase) {
		sharedCount := test.largeCount * test.nodesPerHost
		f := newFixture(t, sharedCount+test.smallCount, synthetic.Config{BlockCount: 10, BlockInterval: 10 * time.Second})
		f.config.Last, f.config.Network.SubnetLimits = units.NoLastBlock, test.limits
		f.updateNodes(func(index int, node *fakeNode) {
			// The hosts' nodes are interleaved in the ID space.
			if index = index * 11 % len(f.nodes); index < sharedCount {
				node.Address = getHostAddress(index/test.nodesPerHost, index)
			} else {
				node.Address, node.isUnreachable = getHostAddress(index, index), test.isJoin
			}
		})
		f.updateListing()
		changeHosts := func() {
			f.updateNodes(func(_ int, node *fakeNode) {
				node.isUnreachable = !test.isJoin && node.Address.Addr() == getHostAddress(0, 0).Addr()
			})
			f.updateListing()
		}
		if test.isRestart {
			f.config.DataDirectory = t.TempDir()
			previous, waitForResult := f.startBridge(time.Minute)
			assertAllSaved(t, previous)
			_ = waitForResult()
			changeHosts()
		}
		b, _ := f.startBridge(time.Hour)
		assertAllSaved(t, b)
		changeHosts()
		f.followSource(5 * time.Minute)
		assertAllSaved(t, b)
	})
}

func TestRestartInPartitionRaisesNoWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 80, synthetic.Config{BlockCount: 10})
		f.config.DataDirectory, f.config.Network.SubnetLimits = t.TempDir(), network.GetDefaultSubnetLimits()
		// The even nodes share 8 hosts, and each odd one has its own.
		f.updateNodes(func(index int, node *fakeNode) { node.Address = getHostAddress(max(index%16, index*(index%2)), index) })
		f.publishRange(time.Minute)
		f.updateNodes(func(index int, node *fakeNode) {
			node.isUnreachable = index%2 == 1
			clear(node.held)
		})
		f.updateListing()
		b, waitForResult := f.startBridge(time.Minute)
		if waitForResult() == nil {
			t.Fatal("the side with under half of the weight saved the range")
		}
		assertCutOff(t, b, 0)
	})
}

func TestStoredCountOfKeysIsConverted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 60, synthetic.Config{BlockCount: 10})
		f.config.DataDirectory, f.config.Network.SubnetLimits = t.TempDir(), network.GetDefaultSubnetLimits()
		f.updateNodes(func(index int, node *fakeNode) { node.Address = getHostAddress(min(index, 20), index) })
		path := filepath.Join(f.config.DataDirectory, sizeFileName)
		if err := os.WriteFile(path, []byte(`{"version":1,"node_count":60}`), 0o600); err != nil {
			t.Fatal(err)
		}
		f.publishRange(time.Minute)
		if stored, err := loadSizeFile(f.config.DataDirectory); err != nil || stored.getSize().knownCount != 21 || stored.getSize().countsKeys || stored.getSize().countLimits.PerAddress != 1 {
			t.Errorf("stored size is %+v with error %v, expected a weighted count of 21", stored, err)
		}
	})
}

func TestOnlyDrainedNodesLeaveMeshSize(t *testing.T) {
	runCases(t, map[string]bool{"complete drain": false, "cancelled drain": true}, func(t *testing.T, isCancelled bool) {
		f := newGrowingFixture(t, 10*time.Second)
		b, _ := f.startBridge(time.Hour)
		assertAllSaved(t, b)
		updateHalf := func(update func(*fakeNode)) {
			f.updateNodes(func(index int, node *fakeNode) {
				if index%2 == 0 {
					update(node)
				}
			})
			f.updateListing()
			time.Sleep(10 * time.Second)
		}
		storingStatus := f.nodes[0].status
		updateHalf(func(node *fakeNode) { node.status.Radius, node.status.Flags = 0, wire.FlagLeaving })
		if isCancelled {
			updateHalf(func(node *fakeNode) { node.status = storingStatus })
		}
		updateHalf(func(node *fakeNode) { node.isUnreachable = true })
		savedCount := b.getStatus().SavedCount
		if f.followSource(time.Minute); isCancelled {
			assertCutOff(t, b, savedCount)
		} else if assertAllSaved(t, b); b.getStatus().KnownNodeCount != 100 {
			t.Errorf("got status %+v, expected 100 known nodes", b.getStatus())
		}
	})
}

func TestHalfOfEachSubnetIsNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 60, synthetic.Config{BlockCount: 10, BlockInterval: 10 * time.Second})
		f.config.Last, f.config.DataDirectory, f.config.Network.SubnetLimits = units.NoLastBlock, t.TempDir(), network.GetDefaultSubnetLimits()
		f.updateNodes(func(index int, node *fakeNode) {
			if node.Address = getHostAddress(index, 0); index >= 16 {
				node.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, byte(index / 2 % 2), byte(index)}), 1)
			}
		})
		b, waitForResult := f.startBridge(7 * time.Minute)
		assertAllSaved(t, b)
		f.updateNodes(func(index int, node *fakeNode) { node.isUnreachable = index%2 == 1 })
		f.updateListing()
		savedCount := b.getStatus().SavedCount
		f.followSource(6 * time.Minute)
		assertCutOff(t, b, savedCount)
		_ = waitForResult()

		f.setFlags(wire.FlagMinority | wire.FlagQuorumLost)
		b, _ = f.startBridge(time.Hour)
		f.followSource(time.Minute)
		if status := b.getStatus(); status.State != StateCutOff {
			t.Fatalf("got status %+v after a restart, expected a cut-off bridge", status)
		}
		f.keepReachable(100)
		f.updateListing()
		f.followSource(time.Minute)
		assertAllSaved(t, b)
	})
}

// Dishonest nodes on the smaller side of a partition can give the same answers as the nodes that remain after drains.
func TestDrainsThatTheBridgeDidNotSeeNeedTheOperator(t *testing.T) {
	const downtime = 600
	type testCase struct {
		uptime, cutOffUptime, knownNodeCount uint32
	}
	runCases(t, map[string]testCase{
		"drains":                     {2 * downtime, 0, 20},
		"drains after an old outage": {3 * downtime, downtime, 20},
		"new partition":              {2 * downtime, 0, 40},
		"long partition":             {2 * downtime, 2*downtime - 1, 20},
		"nodes that have restarted":  {downtime / 2, 0, 20},
	}, func(t *testing.T, test testCase) {
		f := newFixture(t, 40, synthetic.Config{BlockCount: 10})
		f.config.DataDirectory = t.TempDir()
		f.publishRange(time.Minute)
		time.Sleep(downtime * time.Second)
		f.updateNodes(func(index int, node *fakeNode) {
			node.isUnreachable = index%2 == 1
			node.status.Uptime, node.status.CutOffUptime = test.uptime, test.cutOffUptime
			node.status.KnownNodeCount = test.knownNodeCount
			clear(node.held)
		})
		f.updateListing()
		_, waitForResult := f.startBridge(placement.PartitionWindow + 2*time.Minute)
		if waitForResult() == nil {
			t.Fatal("the bridge saved the range on half of the nodes that it knew")
		}
		f.requireSentBlocks(0, 10)
		f.config.ExpectedNodeCount = 20
		f.publishRange(time.Minute)
	})
}

func TestNewNodesGiveTheSmallerSideNoQuorum(t *testing.T) {
	runCases(t, map[string]bool{"new addresses": false, "replaced disks": true}, func(t *testing.T, isReplacement bool) {
		f := newFixture(t, 34, synthetic.Config{BlockCount: 10, BlockInterval: 10 * time.Second})
		f.config.Last = units.NoLastBlock
		// Of the 22 original nodes, 12 vanish. 12 others then join.
		isLost := func(index int) bool { return index%3 == 0 }
		isNew := func(index int) bool { return index%3 == 1 || index == 2 }
		f.updateNodes(func(index int, node *fakeNode) {
			node.Address, node.isUnreachable = getHostAddress(index, 0), isNew(index)
			if isReplacement && index%3 == 1 {
				node.Address = getHostAddress(index-1, 0)
			}
		})
		f.updateListing()
		b, _ := f.startBridge(time.Hour)
		assertAllSaved(t, b)
		savedCount := b.getStatus().SavedCount
		f.updateNodes(func(index int, node *fakeNode) { node.isUnreachable = isLost(index) })
		f.updateListing()
		if f.followSource(20 * time.Minute); isReplacement {
			assertAllSaved(t, b)
			return
		}
		assertCutOff(t, b, savedCount)
		f.keepReachable(100)
		f.updateListing()
		f.followSource(time.Minute)
		assertAllSaved(t, b)
	})
}

func TestBridgeThatStartsBesideNewNodesOnSmallerSideSavesNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		// The nodes are 10 of 22, and 8 that have joined them since.
		f := newFixture(t, 18, synthetic.Config{BlockCount: 10})
		f.config.Network.ExpectedSize.NodeCount = 22
		f.updateNodes(func(index int, node *fakeNode) {
			if index < 10 {
				node.status.CutOffUptime = 1
			}
		})
		_, waitForResult := f.startBridge(5 * time.Minute)
		if waitForResult() == nil {
			t.Error("the bridge saved the range")
		}
	})
}

func TestBridgeWithOldDiskOnSmallerSideSavesNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 200, synthetic.Config{BlockCount: 10})
		f.config.DataDirectory = t.TempDir()
		f.keepReachable(30)
		f.updateListing()
		f.publishRange(time.Minute)
		// The mesh has since grown from 60 to 200 nodes, and a long partition has separated 60 again.
		time.Sleep(24 * time.Hour)
		f.config.Network.ExpectedSize.NodeCount = 200
		f.updateNodes(func(_ int, node *fakeNode) {
			node.status.Uptime = 7200
			node.status.CutOffUptime = 7000
			clear(node.held)
		})
		_, waitForResult := f.startBridge(5 * time.Minute)
		if waitForResult() == nil {
			t.Error("the bridge saved the range")
		}
	})
}

func TestStartingBridgeWaitsUntilNodesNoticePartitionThroughSubnets(t *testing.T) {
	runCases(t, map[string]wire.Flags{"partition": wire.FlagCutOff, "old network file": 0}, func(t *testing.T, flags wire.Flags) {
		f := newFixture(t, 40, synthetic.Config{BlockCount: 10})
		f.config.Network.ExpectedSize = network.MeshSize{NodeCount: 50, KeyCount: 80}
		b, waitForResult := f.startBridge(5 * time.Minute)
		time.Sleep(population.DetectionPeriod - time.Second)
		assertCutOff(t, b, 0)
		f.setFlags(flags)
		if err := waitForResult(); (err == nil) != (flags == 0) {
			t.Errorf("the bridge ended with error %v", err)
		}
	})
}
