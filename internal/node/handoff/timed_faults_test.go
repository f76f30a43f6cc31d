package handoff_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// diskSampleInterval is the precision of the time of a deletion.
const diskSampleInterval = 200 * time.Millisecond

// meshSample is the state of a mesh from the previous sample until endTime.
type meshSample struct {
	endTime time.Time
	// sides is 0 for most nodes. A stopped or paused node has a side of its own.
	sides map[netip.AddrPort]int
	// erased has the copies that the test itself has removed.
	erased map[copyKey]bool
}

// faultRun starts faults while nodes collect evidence for a deletion, and judges each deletion from the disks.
type faultRun struct {
	t          *testing.T
	mesh       *testmesh.Mesh
	random     *rand.Rand
	processors map[netip.AddrPort]*testmesh.Processor
	// challenges is signaled by each challenge of a deletion.
	challenges chan struct{}

	sides       map[netip.AddrPort]int
	silenceEnds map[netip.AddrPort]time.Time
	samples     []meshSample
	copies      map[copyKey]bool
	// marginalCount deletions have left exactly network.SavedCopies on their side.
	deletedCount, marginalCount int
}

// takeSample judges the deletions since the previous sample. Copies that erasedNode has lost are no deletions.
func (r *faultRun) takeSample(erasedNode *testmesh.Node) {
	current, _ := listDiskCopies(r.t, r.mesh.Nodes)
	sample := meshSample{endTime: time.Now(), sides: maps.Clone(r.sides), erased: map[copyKey]bool{}}
	for index, listed := range r.mesh.Nodes {
		if r.silenceEnds[listed.Address].After(sample.endTime) {
			sample.sides[listed.Address] = -1 - index
		}
	}
	oldestTime := sample.endTime.Add(-detectionTime - diskSampleInterval)
	r.samples = slices.DeleteFunc(append(r.samples, sample), func(s meshSample) bool {
		return s.endTime.Before(oldestTime)
	})
	for previous := range r.copies {
		switch {
		case current[previous]:
		case erasedNode != nil && previous.holder == erasedNode.Address:
			sample.erased[previous] = true
		default:
			r.checkDeletion(previous, current)
		}
	}
	r.copies = current
}

// checkDeletion counts each holder that was on the deleting node's side at some time within detectionTime, because no
// deletion can depend on a later fault. If one partition replaces another, those times differ between holders.
func (r *faultRun) checkDeletion(deleted copyKey, current map[copyKey]bool) {
	holderCount := 0
	for _, holder := range r.mesh.Nodes {
		key := copyKey{holder.Address, deleted.id}
		isHeld := current[key] || slices.ContainsFunc(r.samples, func(s meshSample) bool { return s.erased[key] })
		isOnSameSide := func(s meshSample) bool { return s.sides[holder.Address] == s.sides[deleted.holder] }
		if isHeld && slices.ContainsFunc(r.samples, isOnSameSide) {
			holderCount++
		}
	}
	r.deletedCount++
	if holderCount == network.SavedCopies {
		r.marginalCount++
	}
	if holderCount < network.SavedCopies {
		r.t.Fatalf("%v deleted %v, and left %d running holders on its side", deleted.holder, deleted.id, holderCount)
	}
}

func (r *faultRun) sampleDisks(duration time.Duration) {
	for ; duration > 0; duration -= diskSampleInterval {
		time.Sleep(min(duration, diskSampleInterval))
		r.takeSample(nil)
	}
}

// awaitChallenge returns at a random instant of the next deletion's challenges and heartbeats, or after timeout.
func (r *faultRun) awaitChallenge(timeout time.Duration) {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); r.takeSample(nil) {
		select {
		case <-r.challenges:
			r.sampleDisks(time.Duration(r.random.Int64N(int64(600 * time.Millisecond))))
			return
		case <-time.After(diskSampleInterval):
		}
	}
}

// separateNodes drops the datagrams that nodes send to the others, those that they receive, or both.
func (r *faultRun) separateNodes(nodes []*testmesh.Node) {
	isSeparated := map[netip.Addr]bool{}
	clear(r.sides)
	for _, separated := range nodes {
		isSeparated[separated.Address.Addr()] = true
		r.sides[separated.Address] = 1
	}
	direction := r.random.IntN(3)
	r.mesh.SetFilter(func(datagram testmesh.Datagram) bool {
		isOutbound, isInbound := isSeparated[datagram.From.Addr()], isSeparated[datagram.To.Addr()]
		return isOutbound == isInbound || direction == 1 && isInbound || direction == 2 && isOutbound
	})
}

// restartWithOlderDisk keeps the node's key, and each of its record files with probability keptShare.
func (r *faultRun) restartWithOlderDisk(restarted *testmesh.Node, keptShare float64) {
	crashNode(r.t, restarted)
	paths, err := filepath.Glob(filepath.Join(restarted.Config.DataDirectory, "records", "*"))
	testmesh.RequireNoError(r.t, err)
	for _, path := range paths {
		if r.random.Float64() >= keptShare {
			testmesh.RequireNoError(r.t, os.RemoveAll(path))
		}
	}
	r.takeSample(restarted)
	restarted.Start()
}

func (r *faultRun) shuffleNodes() []*testmesh.Node {
	nodes := slices.Clone(r.mesh.Nodes)
	r.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes
}

func (r *faultRun) startFault() {
	affected := r.shuffleNodes()[:1+r.random.IntN(3)]
	switch r.random.IntN(6) {
	case 0, 1:
		r.separateNodes(affected)
	case 2:
		r.separateNodes(nil)
	case 3:
		duration := time.Duration(r.random.Int64N(int64(4 * time.Second)))
		for _, paused := range affected {
			r.processors[paused.Address].PauseNodes(duration)
			r.silenceEnds[paused.Address] = time.Now().Add(duration - diskSampleInterval)
		}
	default:
		for _, restarted := range affected {
			r.restartWithOlderDisk(restarted, float64(r.random.IntN(3))/2)
		}
	}
}

func startFaultRun(t *testing.T, mesh *testmesh.Mesh, nodeCount int, seed uint64) *faultRun {
	run := &faultRun{
		t: t, mesh: mesh, random: rand.New(rand.NewPCG(seed, 3)), challenges: make(chan struct{}),
		processors: map[netip.AddrPort]*testmesh.Processor{},
		sides:      map[netip.AddrPort]int{}, silenceEnds: map[netip.AddrPort]time.Time{},
	}
	observeChallenges := observeRequests(func(request wire.Request) {
		if challenge, isChallenge := request.(*wire.Challenge); isChallenge && len(challenge.IDs) > 2 {
			select {
			case run.challenges <- struct{}{}:
			default:
			}
		}
	})
	var processors []*testmesh.Processor
	nodes := mesh.StartNodes(nodeCount, func(config *node.Config) {
		processors = append(processors, new(testmesh.Processor))
		processors[len(processors)-1].AttachNode(config)
		observeChallenges(config)
	})
	for index, started := range nodes {
		run.processors[started.Address] = processors[index]
		roundTrip := time.Duration(20+run.random.IntN(280)) * time.Millisecond
		mesh.SetLink(started.Address.Addr(), netsim.Config{RTT: roundTrip})
	}
	return run
}

// refillNode waits for holder, which may take itself for unreachable after a one-way partition.
func refillNode(t *testing.T, mesh *testmesh.Mesh, holder *testmesh.Node, history *testmesh.Ledger) {
	expected := slices.Repeat([]replication.Outcome{replication.OutcomeConfirmed}, len(history.Records))
	testmesh.WaitUntil(t, 5*time.Minute, "the node confirms all records", func() bool {
		items := testmesh.NewItems(history.Records...)
		result, err := mesh.Requester.Offer(t.Context(), holder.Contact, history.State, items, true)
		return err == nil && slices.Equal(result.Outcomes, expected)
	})
}

// Every node holds every record, and concurrent drains leave about 8 copies, so one invalid proof shows on the disks.
func TestFaultsDuringDeletionsLeaveSavedCopiesOnTheirSide(t *testing.T) {
	const nodeCount, blockCount, roundCount = 11, 6, 8
	for seed := range uint64(*seedCount) {
		testmesh.RunSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T, mesh *testmesh.Mesh) {
			run := startFaultRun(t, mesh, nodeCount, seed)
			history := testmesh.NewLedger(t, mesh.Signers, blockCount, blockCount, 40_000)
			for range roundCount {
				run.separateNodes(nil)
				for _, holder := range mesh.Nodes {
					refillNode(t, mesh, holder, history)
				}
				time.Sleep(15 * time.Second)
				run.takeSample(nil)
				drained := run.shuffleNodes()[:1+run.random.IntN(4)]
				for _, started := range drained {
					startDrain(t, started)
				}
				for range 3 {
					run.awaitChallenge(5 * time.Second)
					run.startFault()
				}
				run.sampleDisks(8 * time.Second)
				for _, restarted := range drained {
					restarted.Stop()
					restarted.Start()
				}
				run.takeSample(nil)
			}
			t.Logf("%d deletions, of which %d left 8 copies", run.deletedCount, run.marginalCount)
			if run.deletedCount < blockCount {
				t.Errorf("only %d copies were deleted, so the property was hardly tested", run.deletedCount)
			}
		})
	}
}
