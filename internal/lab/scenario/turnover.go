package scenario

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/churn"
)

// InitialUptimeFlag is the flag of a lab node that sets node.Config.InitialUptime.
const InitialUptimeFlag = "initial-uptime"

// turnoverRun replays a schedule of package churn in real time.
type turnoverRun struct {
	// The first initialCount nodes of schedule have a disk when it starts.
	schedule     []churn.Sessions
	initialCount int
}

func newTurnoverScenario() Scenario {
	run := new(turnoverRun)
	return Scenario{
		Name:            "turnover",
		Summary:         "Repair upload at 20% hourly churn, with heavy-tailed uptimes and half of the leavers returning",
		SetDefaults:     setStaticLedger,
		ConfigureDevnet: run.drawSchedule,
		Script:          run.runScript,
	}
}

func (r *turnoverRun) drawSchedule(o *devnet.Options) {
	const maxDuration = time.Hour
	r.schedule = churn.GetReferenceModel().GenerateSchedule(rand.New(rand.NewPCG(o.Source.Seed, 0)), o.NodeCount, maxDuration)
	r.initialCount = len(slices.DeleteFunc(slices.Clone(r.schedule), func(sessions churn.Sessions) bool { return sessions[0].Start > 0 }))
	o.NodeCount = r.initialCount
	AddArguments(o, func(role string, index int) []string {
		if role != devnet.RoleNode || index >= r.initialCount {
			return nil
		}
		return []string{"--" + InitialUptimeFlag + "=" + (-r.schedule[index][0].Start).String()}
	})
}

func (r *turnoverRun) runScript(h *Harness) {
	h.WaitUntilPublished()
	nodes := h.ListLive(devnet.RoleNode)
	nodes = r.applySchedule(h, nodes, 0)
	h.WaitForCopies(h.TargetCopies, time.Now(), targetRepairTimeout)
	h.StartLoad()
	initial, previous, startTime := h.TakeSample(false), h.ReadCounters(), time.Now()
	fewestCopies, receivedBytes := initial.Live.Copies, 0.0
	for h.IsRunning() && h.IsLoadScheduled() {
		// A node's counters end with its process, so they are read before each step.
		h.Sleep(10 * time.Second)
		receivedBytes += h.ReadCounters().Subtract(previous).ComputeSum(MetricRecordReceivedBytes)
		nodes = r.applySchedule(h, nodes, time.Since(startTime))
		previous, fewestCopies = h.ReadCounters(), min(fewestCopies, h.TakeSample(false).Live.Copies)
	}
	h.Report("copies of each record that repair sends per hour", receivedBytes/float64(initial.PieceBytes)/time.Since(startTime).Hours())
	h.Report("fewest live copies", float64(fewestCopies))
	h.reportCopies("at the end", h.TakeSample(false))
}

// applySchedule gives each node its state at now. nodes is parallel to the schedule, and ends with the latest that has joined.
func (r *turnoverRun) applySchedule(h *Harness, nodes []*Process, now time.Duration) []*Process {
	live := h.ListLive(devnet.RoleNode)
	for index, node := range nodes {
		switch isLive := slices.Contains(live, node); {
		case isLive == r.schedule[index].IsLive(now):
		case isLive:
			h.KillProcesses([]*Process{node})
		default:
			h.RestartProcesses([]*Process{node})
		}
	}
	for h.IsRunning() && len(nodes) < len(r.schedule) && r.schedule[len(nodes)][0].Start <= now {
		h.AddNodes(1)
		live = h.ListLive(devnet.RoleNode)
		nodes = append(nodes, live[len(live)-1])
	}
	return nodes
}
