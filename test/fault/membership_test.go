//go:build linux

package fault

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/byzantine"
	"github.com/nuvola-mesh/nuvola/internal/lab/control"
	"github.com/nuvola-mesh/nuvola/internal/lab/scenario"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/reachability"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// The mesh is created before t.Parallel, so that this longest test never waits for nodeBudget.
func TestNodeRejoinsAfterIsolationAndAddressChange(t *testing.T) {
	m := createMesh(t, 4)
	t.Parallel()
	m.start(m.nodes)
	isolated, moved, others := m.nodes[0], m.nodes[1], m.nodes[2:]
	observer := m.openPeer()
	observer.storeItem(m.nodes, m.signState(m.readHashes(1)), m.buildItem(0))
	for _, n := range []*member{isolated, moved} {
		requireNoError(t, control.SetFaults(t.Context(), n.directory, control.Faults{Partition: m.buildPartition()}))
	}
	// The gossip of a new checkpoint makes every node notice the partition at once.
	observer.storeItem(m.nodes, m.signState(m.readHashes(2)), m.buildItem(1))
	isolated.waitForStatus("has no peers", func(s node.Status) bool { return s.PeerCount == 0 })
	harness.WaitUntil(t, "the other nodes stop referring to the isolated ones", func() bool {
		return observer.countReferrers(others, isolated.Contact)+observer.countReferrers(others, moved.Contact) == 0
	})
	observer.storeItem(others, m.signState(m.readHashes(3)), m.buildItem(2))
	time.Sleep(2 * time.Minute) // Both sides pass routing.AbsenceGracePeriod and declare each other dead.

	previous := moved.Contact
	moved.stop()
	moved.Address = m.getAddress(200, 1)
	moved.start()
	requireNoError(t, control.SetFaults(t.Context(), isolated.directory, control.Faults{}))
	for _, n := range []*member{isolated, moved} {
		n.waitForPeers(len(others))
		harness.WaitUntil(t, fmt.Sprintf("the other nodes refer to %v", n.Contact), func() bool { return observer.countReferrers(others, n.Contact) == len(others) })
	}
	if count := observer.countReferrers(m.nodes, previous); count > 0 {
		t.Errorf("%d nodes still refer to the previous address", count)
	}
	m.waitForCopies(m.nodes, 3, len(m.nodes))
	m.assertRetrievable(t.Context(), m.openClient(client.Options{WrapSocket: m.createFilter(moved).WrapSocket}, moved), content.KindBlock, 2)
}

// 60% of the nodes hold their records and then stop answering.
func TestMuteAndPingOnlyPeersAreReplaced(t *testing.T) {
	t.Parallel()
	m := createMesh(t, 20)
	m.startAndPublish(m.nodes)
	honest, unresponsive := m.assignBehaviors(slices.Repeat([]byzantine.Behavior{byzantine.Mute, byzantine.PingOnly}, 6)...)
	for _, n := range unresponsive {
		n.stop()
		n.start()
	}
	m.assertLedgerRetrievable(m.nodes...)
	startTime := time.Now()
	m.waitForCopies(honest, m.source.BlockCount, network.SavedCopies)
	t.Logf("repair took %v", time.Since(startTime))
}

func TestUnreachableNodeSaysSoAndHoldsNothing(t *testing.T) {
	t.Parallel()
	m := createMesh(t, network.SavedCopies+1)
	hidden, reachable := m.nodes[0], m.nodes[1:]
	m.start(reachable)
	m.publishBlocks(m.source.BlockCount / 2)
	time.Sleep(quietPeriod) // From now on the holders offer their records to any new owner.
	hidden.flags = []string{"--behind-nat"}
	hidden.start()
	hidden.waitForStatus("is unreachable", func(s node.Status) bool { return s.Reachability == reachability.Unreachable })
	m.publishBlocks(m.source.BlockCount)

	if output := harness.MustRun(t, "status", hidden.Address.String()).Stdout; !strings.Contains(output, "UNREACHABLE") {
		t.Errorf("nuvola status does not report the node as unreachable:\n%s", output)
	}
	if log := hidden.stop(); !strings.Contains(log, "unreachable") {
		t.Errorf("the log does not report the node as unreachable:\n%s", log)
	}
	if count := len(hidden.listDisk().Records); count > 0 {
		t.Errorf("the unreachable node holds %d records, expected 0", count)
	}
	m.assertSaved(reachable)
	reachable[0].waitForStatus("is reachable", func(s node.Status) bool { return s.Reachability == reachability.Reachable })
}

func TestMeshOnIPv6(t *testing.T) {
	t.Parallel()
	if socket, err := net.ListenPacket("udp6", "[::1]:0"); err != nil {
		t.Skipf("the host has no IPv6 loopback address: %v", err)
	} else {
		socket.Close()
	}
	m := createMesh(t, network.SavedCopies+1)
	for index, n := range m.nodes {
		n.Address = netip.AddrPortFrom(netip.IPv6Loopback(), m.base.Port()+uint16(index))
	}
	m.startAndPublish(m.nodes[1:])
	newcomer := m.nodes[0]
	newcomer.start()
	newcomer.waitForStatus("is reachable", func(s node.Status) bool { return s.Reachability == reachability.Reachable })
	m.assertLedgerRetrievable(newcomer)
	m.waitForCopies(m.nodes, m.source.BlockCount, len(m.nodes))
}

// A request to an invented contact ends only by timeout, so the number of
// requests measures the delay independently of the machine's speed.
func TestInventedReferralsDoNotDelayJoining(t *testing.T) {
	t.Parallel()
	const maxRequestCount = 3 * wire.MaxNodeCount // 3 attempts for each contact of one answer.
	m := createMesh(t, 10)
	honest, referrers := m.assignBehaviors(slices.Repeat([]byzantine.Behavior{byzantine.ReferInvented}, 3)...)
	m.start(honest[1:])
	for _, n := range referrers {
		n.start()
	}
	for _, n := range honest[1:] {
		n.waitForPeers(len(m.nodes) - 2)
	}
	m.config.Bootnodes = listBootnodes(m.nodes[len(honest)-1:])
	newcomer := honest[0]
	m.startNodes(honest[:1])
	newcomer.waitForPeers(len(m.nodes) - 1)
	if count := newcomer.readMetric(scenario.MetricRequestsSent); count > maxRequestCount {
		t.Errorf("the node joined after %g requests and %.0f s, expected at most %d requests", count, newcomer.readStatus().UptimeSeconds, maxRequestCount)
	}
}
