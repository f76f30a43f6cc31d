//go:build linux

package fault

import (
	"errors"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const monthlyUpload = 100_000_000

// restartWithBudget restarts the node with availableBytes left of monthlyUpload.
func (n *member) restartWithBudget(availableBytes uint64) {
	n.stop()
	usage := uplink.ComputeMaxUsage(monthlyUpload, time.Now())
	usage.SentBytes -= availableBytes
	opened, err := store.Open(store.Options{Directory: n.directory, NetworkID: n.mesh.config.ID, Cap: n.capBytes})
	requireNoError(n.t, err)
	requireNoError(n.t, errors.Join(opened.WriteMetadata("upload", wire.Encode(&usage)), opened.Close()))
	n.flags = []string{"--monthly-upload", units.FormatSize(monthlyUpload)}
	n.start()
}

func TestCommandsWorkThroughBootnodesWithSpentBudget(t *testing.T) {
	t.Parallel()
	const bootnodeCount = 3
	m := createMesh(t, bootnodeCount+network.SavedCopies)
	m.startAndPublish(m.nodes)
	m.waitForCopies(m.nodes[bootnodeCount:], m.source.BlockCount, network.SavedCopies)
	m.config.Bootnodes = listBootnodes(m.nodes[:bootnodeCount])
	requireNoError(t, m.config.Save(m.getNetworkFile()))
	for _, n := range m.nodes[:bootnodeCount] {
		n.restartWithBudget(monthlyUpload / 100)
		n.waitForStatus("has withdrawn", func(s node.Status) bool { return s.Ready && s.MonthlyUpload.Service == uplink.ServiceWithdrawn })
	}

	if body := harness.MustRun(t, "get", "body", "7", "--raw", "--network", m.getNetworkFile()).Stdout; body != string(m.readBlock(7).Body) {
		t.Error("the body differs from the source")
	}
	var report audit.Report
	harness.MustRun(t, "audit", "--json", "--network", m.getNetworkFile()).DecodeJSON(t, &report)
	if report.BlocksChecked != m.source.BlockCount || report.MinCopies != network.SavedCopies {
		t.Errorf("expected %d blocks with the copies of the other %d nodes, got:\n%v", m.source.BlockCount, network.SavedCopies, report)
	}
}
