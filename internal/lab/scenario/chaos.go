package scenario

import (
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/control"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// Each fault affects chaosFraction of the nodes, and chaosOverlap faults are
	// active at once. Together they stay below outageFraction.
	chaosFraction = 0.1
	chaosOverlap  = 2
	// chaosInterval separates the starts of two faults.
	chaosInterval = 5 * time.Second
	// chaosClockSkew is that of a machine with the wrong time zone.
	chaosClockSkew = time.Hour
	// clientClockSkew is that of a phone without network time.
	clientClockSkew = 30 * time.Second
)

// chaosFault starts a fault on nodes and returns the function that ends it.
type chaosFault struct {
	name  string
	start func(h *Harness, nodes []*Process) (end func())
}

var chaosFaults = []chaosFault{
	{"pause", func(h *Harness, nodes []*Process) func() {
		h.PauseProcesses(nodes)
		return func() { h.ResumeProcesses(nodes) }
	}},
	{"two-way partition", partitionNodes(func(others []netip.AddrPort) link.Partition { return link.Partition{DropTo: others, DropFrom: others} })},
	{"outbound partition", partitionNodes(func(others []netip.AddrPort) link.Partition { return link.Partition{DropTo: others} })},
	{"inbound partition", partitionNodes(func(others []netip.AddrPort) link.Partition { return link.Partition{DropFrom: others} })},
	{"link down", partitionNodes(func([]netip.AddrPort) link.Partition { return link.Partition{DropAll: true} })},
	{"clock ahead", skewClocks(chaosClockSkew)},
	{"clock behind", skewClocks(-chaosClockSkew)},
	{"restart with an intact disk", restartNodes(func(*Harness, *Process) {})},
	{"restart with an old disk", restartNodes((*Harness).RestoreOldDisk)},
	{"restart with an empty disk", restartNodes((*Harness).EraseDisk)},
	{"restart with a corrupt disk", restartNodes((*Harness).CorruptDisk)},
}

func (h *Harness) startFaults(processes []*Process, faults control.Faults) (end func()) {
	h.SetFaults(processes, faults)
	return func() { h.SetFaults(processes, control.Faults{}) }
}

func partitionNodes(buildPartition func(others []netip.AddrPort) link.Partition) func(*Harness, []*Process) func() {
	return func(h *Harness, nodes []*Process) func() {
		var others []netip.AddrPort
		for _, p := range h.selectProcesses(func(p *Process) bool { return p.Role == devnet.RoleNode && !slices.Contains(nodes, p) }) {
			others = append(others, netip.MustParseAddrPort(p.Address))
		}
		return h.startFaults(nodes, control.Faults{Partition: buildPartition(others)})
	}
}

// skewClocks also skews one signer, which the threshold tolerates.
func skewClocks(offset time.Duration) func(*Harness, []*Process) func() {
	return func(h *Harness, nodes []*Process) func() {
		return h.startFaults(append(slices.Clone(nodes), h.ListLive(devnet.RoleSigner)[0]), control.Faults{ClockOffset: offset})
	}
}

func restartNodes(changeDisk func(*Harness, *Process)) func(*Harness, []*Process) func() {
	return func(h *Harness, nodes []*Process) func() {
		h.KillProcesses(nodes)
		return func() {
			for _, p := range nodes {
				changeDisk(h, p)
			}
			h.RestartProcesses(nodes)
		}
	}
}

var chaosScenario = Scenario{
	Name:        "chaos",
	Summary:     "Seeded kills, pauses, partitions, clock skew, and restarts with intact, old, empty and corrupt disks",
	SetDefaults: func(o *Options) { o.Source.BlockCount, o.Duration = durabilityBlockCount, 4*time.Minute },
	Script: func(h *Harness) {
		h.WaitUntil(publishStallTimeout, func() (bool, string) {
			status := h.ReadBridgeStatus()
			return status.SavedCount >= h.BlockCount/4, describeBridge(status)
		})
		h.SaveOldDisks()
		h.StartLoad(WithReplayArguments("--clock-skew", clientClockSkew.String()))
		h.MarkFault()
		h.injectFaults(int(h.Options.Duration / 2 / chaosInterval))
		h.requireCopies(network.SavedCopies, time.Now(), savedRepairTimeout)
		h.StopLoad()
		h.Require("fewest intact live copies at the end", float64(h.TakeSample(true).Live.Copies), AtLeast(network.SavedCopies))
	},
}

// injectFaults starts faultCount faults, each kind once before any twice, and
// returns when all have ended. A node has one fault at a time.
func (h *Harness) injectFaults(faultCount int) {
	var order []int
	var endFunctions []func()
	var activeNodes [][]*Process
	for index := 0; index < faultCount+chaosOverlap && h.IsRunning(); index++ {
		if index >= chaosOverlap {
			endFunctions[0]()
			endFunctions, activeNodes = endFunctions[1:], activeNodes[1:]
		}
		if index == len(order) {
			order = append(order, h.random.Perm(len(chaosFaults))...)
		}
		if index < faultCount {
			busy := slices.Concat(activeNodes...)
			nodes := slices.DeleteFunc(h.PickNodes(1), func(p *Process) bool { return slices.Contains(busy, p) })
			nodes = nodes[:min(len(nodes), max(1, int(chaosFraction*float64(h.Options.NodeCount))))]
			fault := chaosFaults[order[index]]
			h.Logf("fault: %s", fault.name)
			endFunctions, activeNodes = append(endFunctions, fault.start(h, nodes)), append(activeNodes, nodes)
		}
		h.Sleep(chaosInterval)
	}
	h.Require("kinds of fault injected", float64(min(faultCount, len(chaosFaults))), AtLeast(float64(len(chaosFaults))))
}
