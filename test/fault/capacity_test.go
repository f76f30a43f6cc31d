//go:build linux

package fault

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/scenario"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const (
	// handOffCopies other copies allow an eviction.
	handOffCopies = 10
	// quietPeriod exceeds the 10 s after which a node first plans a new record.
	quietPeriod = 12 * time.Second
)

// startMeshWithSmallNode returns a mesh whose ledger, once published, is about
// twice the capacity of the returned node.
func startMeshWithSmallNode(t *testing.T) (*mesh, *member) {
	m := createMesh(t, handOffCopies+1)
	m.source.BlockCount, m.nodes[0].capBytes = 400, 3_600_000
	m.start(m.nodes)
	return m, m.nodes[0]
}

// stopAndCheckRadius stops the node, and compares the radius that it
// advertised with the stored one, and its claims with its record files.
func (n *member) stopAndCheckRadius() {
	n.t.Helper()
	m := n.mesh
	observer := m.openPeer()
	var advertised uint64
	// A hand-off or a repair may be running, so the node gets time to come to rest.
	harness.WaitUntil(n.t, "the node claims exactly its record files", func() bool {
		isConsistent := true
		for _, hash := range m.readHashes(m.source.BlockCount) {
			id := content.BlockID(hash)
			reply := sendRequest[wire.InventoryReply](observer, n, &wire.Inventory{Positions: []uint64{id.Position()}})
			advertised = reply.Status.Radius
			isStored := n.hasRecord(id)
			isConsistent = isConsistent && reply.IsHeld[0] == isStored && (!isStored || id.Position()^n.Position <= advertised)
		}
		return isConsistent
	})
	n.stop()
	opened, err := store.Open(store.Options{Directory: n.directory, NetworkID: m.config.ID, Cap: n.capBytes})
	requireNoError(n.t, err)
	defer opened.Close()
	if opened.Radius() != advertised {
		n.t.Errorf("advertised radius is %x, expected the store's %x", advertised, opened.Radius())
	}
}

func (n *member) waitForShrink() {
	n.t.Helper()
	n.waitForStatus("shrinks its radius", func(s node.Status) bool { return len(n.listDisk().Records) > 0 && s.Radius < 1 })
}

func TestRadiusIsStableAtCapacityBoundary(t *testing.T) {
	t.Parallel()
	const stepSize = 40
	m, small := startMeshWithSmallNode(t)
	for count := uint64(4 * stepSize); count <= m.source.BlockCount; count += stepSize {
		// Each run also offers the evicted blocks again.
		m.publishBlocks(count)
		small.listDisk()
	}
	small.waitForShrink()
	readActivity := func() [3]float64 {
		small.listDisk()
		return [3]float64{small.readMetric(scenario.MetricRadiusShrinks), small.readMetric("nuvola_evicted_records_total"), sumMetric(m.nodes, scenario.MetricRecordReceivedBytes)}
	}
	activity, changeTime := readActivity(), time.Now()
	harness.WaitUntil(t, "radius changes, evictions and transfers stop", func() bool {
		time.Sleep(time.Second)
		if current := readActivity(); current != activity {
			activity, changeTime = current, time.Now()
		}
		return time.Since(changeTime) > quietPeriod
	})
	t.Logf("%g shrinks and %g evictions", activity[0], activity[1])
	if growCount := small.readMetric(scenario.MetricRadiusChanges + `{direction="grow"}`); growCount > 0 {
		t.Errorf("the radius grew %g times while the ledger grew, expected 0", growCount)
	}
	// Every other node stores each record once, so a higher count means that a record moved twice.
	if received, limit := small.readMetric(scenario.MetricRecordReceivedBytes), m.nodes[1].readMetric(scenario.MetricRecordStoredBytes); received > limit {
		t.Errorf("the node received %g bytes, expected at most the ledger's %g", received, limit)
	}
	m.assertSaved(m.nodes)
}

func TestRestartWithAnotherCap(t *testing.T) {
	t.Parallel()
	m, resized := startMeshWithSmallNode(t)
	m.publishBlocks(m.source.BlockCount)
	resized.waitForShrink()
	resized.stopAndCheckRadius()

	t.Log("a cap that is too small is refused, and loses nothing")
	if size := resized.listDisk().AllocatedBytes; size <= node.MinCap {
		t.Fatalf("the directory has %d bytes, so a cap of %d is not too small", size, node.MinCap)
	}
	expected := resized.listDisk().Records
	for capBytes, expectedText := range map[int64]string{node.MinCap: "drain", node.MinCap / 2: "cap"} {
		if message := m.waitForExit(resized.startCommand("node", capBytes), 1); !strings.Contains(message, expectedText) {
			t.Errorf("cap %d gives the message %q, expected it to contain %q", capBytes, message, expectedText)
		}
	}
	if actual := resized.listDisk().Records; !slices.Equal(actual, expected) {
		t.Errorf("%d records remain, expected the same %d", len(actual), len(expected))
	}

	t.Log("a larger cap restores the radius and the evicted records")
	resized.capBytes = defaultCap
	resized.start()
	resized.waitForStatus("has the full radius", func(s node.Status) bool { return s.Radius == 1 })
	m.waitForCopies(m.nodes[:1], m.source.BlockCount, 1)
	resized.stopAndCheckRadius()

	t.Log("a smaller cap that still holds the directory shrinks the radius")
	resized.capBytes = resized.listDisk().AllocatedBytes + 800_000
	resized.start()
	resized.waitForShrink()
	resized.stopAndCheckRadius()
	m.assertSaved(m.nodes[1:])
}

func TestPartialAndFullDrainLoseNoCopy(t *testing.T) {
	t.Parallel()
	m := createMesh(t, network.SavedCopies+1)
	m.source.BlockCount, m.config.TargetCopies = 300, network.SavedCopies
	m.startAndPublish(m.nodes)
	drained := m.nodes[0]
	drained.stop()
	initialCount := len(drained.listDisk().Records)

	drained.capBytes = node.MinCap
	m.waitForExit(drained.startCommand("drain", drained.capBytes), 0)
	if count := len(drained.listDisk().Records); count == 0 || count >= initialCount {
		t.Errorf("a partial drain left %d of %d records", count, initialCount)
	}
	m.assertSaved(m.nodes)
	drained.start()
	drained.waitForPeers(network.SavedCopies)
	drained.stop()

	m.waitForExit(drained.startCommand("drain", 0), 0)
	if count := len(drained.listDisk().Records); count > 0 {
		t.Errorf("a full drain left %d records", count)
	}
	m.assertSaved(m.nodes[1:])
	m.assertDisksEqualSource(m.nodes)
}

func TestImpossibleDrainDeletesNothing(t *testing.T) {
	t.Parallel()
	m := createMesh(t, network.SavedCopies)
	m.startAndPublish(m.nodes)
	drained := m.nodes[0]
	drained.stop()
	if message := m.waitForExit(drained.startCommand("drain", 0), 1); !strings.Contains(message, "fewer than 8 other nodes") {
		t.Errorf("the message does not name the cause:\n%s", message)
	}
	m.assertSaved(m.nodes)
	drained.start()
	drained.waitForPeers(network.SavedCopies - 1)
	drained.stopAndCheckRadius()
}
