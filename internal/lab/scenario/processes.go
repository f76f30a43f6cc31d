package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/control"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// startTimeout bounds the time until a started process answers, on a busy machine.
	startTimeout = time.Minute
	// crashExcerptSize holds a panic message and its first stack frames.
	crashExcerptSize = 1500
)

type processState int

const (
	stateRunning processState = iota
	statePaused
	stateKilled
)

// Process is a process of the devnet.
type Process struct {
	devnet.Process
	manifestIndex   int
	state           processState
	startedAt       time.Time
	lostDirectories []string
}

func (h *Harness) addProcesses(entries []devnet.Process) (added []*Process) {
	h.processMutex.Lock()
	defer h.processMutex.Unlock()
	for index, entry := range entries {
		added = append(added, &Process{Process: entry, manifestIndex: len(h.processes) + index, startedAt: time.Now()})
	}
	h.processes = append(h.processes, added...)
	return added
}

func (h *Harness) updateProcess(update func()) {
	h.processMutex.Lock()
	defer h.processMutex.Unlock()
	update()
}

func (h *Harness) selectProcesses(isSelected func(*Process) bool) []*Process {
	h.processMutex.Lock()
	defer h.processMutex.Unlock()
	return slices.DeleteFunc(slices.Clone(h.processes), func(p *Process) bool { return !isSelected(p) })
}

func (h *Harness) copyProcesses(processes []*Process) (copies []Process) {
	h.processMutex.Lock()
	defer h.processMutex.Unlock()
	for _, p := range processes {
		copies = append(copies, *p)
	}
	return copies
}

// ListLive returns the processes of the given roles that are neither paused nor
// killed.
func (h *Harness) ListLive(roles ...string) []*Process {
	return h.selectProcesses(func(p *Process) bool { return p.state == stateRunning && slices.Contains(roles, p.Role) })
}

// PickNodes returns a random fraction of the live nodes, in random order.
func (h *Harness) PickNodes(fraction float64) []*Process {
	nodes := h.ListLive(devnet.RoleNode)
	h.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return slices.Clip(nodes[:int(math.Round(fraction*float64(len(nodes))))])
}

// KillProcesses sends SIGKILL.
func (h *Harness) KillProcesses(processes []*Process) {
	h.signalProcesses("kill", processes, stateKilled, (*process.Process).Kill)
}

// PauseProcesses sends SIGSTOP. A paused process is silent: unlike a killed one,
// it causes no ICMP errors.
func (h *Harness) PauseProcesses(processes []*Process) {
	h.signalProcesses("pause", processes, statePaused, (*process.Process).Suspend)
}

// ResumeProcesses sends SIGCONT.
func (h *Harness) ResumeProcesses(processes []*Process) {
	h.signalProcesses("resume", processes, stateRunning, (*process.Process).Resume)
}

// changeProcesses runs a step that must not overlap with churn.
func (h *Harness) changeProcesses(description string, step func(context.Context) error) {
	h.faultMutex.Lock()
	defer h.faultMutex.Unlock()
	h.RunStep(description, step)
	h.Logf("%s", description)
}

// signalProcesses skips the processes that churn has killed.
func (h *Harness) signalProcesses(verb string, processes []*Process, state processState, signal func(*process.Process) error) {
	h.changeProcesses(fmt.Sprintf("%s %d processes", verb, len(processes)), func(context.Context) error {
		h.updateCounters(processes)
		// The PID of a crashed process may belong to another program by now.
		pids, err := devnet.FindRunning(h.Options.Directory)
		if err != nil {
			return err
		}
		for _, p := range processes {
			if p.state == stateKilled {
				continue
			}
			if pids[p.Name()] != p.PID {
				return describeCrash(p.Process)
			}
			h.updateProcess(func() { p.state = state })
			if err := signal(&process.Process{Pid: int32(p.PID)}); err != nil {
				return err
			}
		}
		return nil
	})
}

// RestartProcesses starts killed processes again, and waits until they answer.
func (h *Harness) RestartProcesses(processes []*Process) {
	h.changeProcesses(fmt.Sprintf("restart %d processes", len(processes)), func(ctx context.Context) error {
		for _, p := range processes {
			restarted, err := devnet.RestartProcess(h.Options.Directory, p.manifestIndex)
			if err != nil {
				return err
			}
			h.updateProcess(func() { p.PID, p.state, p.startedAt = restarted.PID, stateRunning, time.Now() })
		}
		return waitUntilAnswering(ctx, processes)
	})
}

// AddNodes starts count empty nodes, and waits until they answer.
func (h *Harness) AddNodes(count int) {
	h.changeProcesses(fmt.Sprintf("add %d nodes", count), func(ctx context.Context) error {
		added, err := devnet.AddNodes(ctx, h.Options.Directory, count)
		if err != nil {
			return err
		}
		return waitUntilAnswering(ctx, h.addProcesses(added))
	})
}

func waitUntilAnswering(ctx context.Context, processes []*Process) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, p := range processes {
		for devnet.FetchStatus(ctx, p.StatusURL(), new(any)) != nil {
			if !timing.Sleep(ctx, pollInterval) {
				return fmt.Errorf("%s does not answer %s after its start; --keep preserves its log", p.Name(), startTimeout)
			}
		}
	}
	return nil
}

// SetFaults replaces the partition and the clock offset of live processes.
func (h *Harness) SetFaults(processes []*Process, faults control.Faults) {
	h.changeProcesses(fmt.Sprintf("set the faults of %d processes", len(processes)), func(ctx context.Context) error {
		for _, p := range processes {
			if p.state == stateKilled {
				continue
			}
			if err := control.SetFaults(ctx, p.DataDirectory, faults); err != nil {
				return fmt.Errorf("%s: %w", p.Name(), err)
			}
		}
		return nil
	})
}

// RefreshBootnodes lists random live nodes in the network file, as its maintainer
// does after a crawl. Only later clients and nodes read it.
func (h *Harness) RefreshBootnodes() {
	h.changeProcesses("refresh the bootnodes", func(ctx context.Context) error {
		config, err := network.Load(h.networkFile)
		if err != nil {
			return err
		}
		nodes := h.PickNodes(1)
		config.Bootnodes = config.Bootnodes[:min(len(config.Bootnodes), len(nodes))]
		for index := range config.Bootnodes {
			if config.Bootnodes[index], err = fetchIdentity(ctx, nodes[index]); err != nil {
				return err
			}
		}
		return config.Save(h.networkFile)
	})
}

func fetchIdentity(ctx context.Context, p *Process) (network.Bootnode, error) {
	var status node.Status
	if err := devnet.FetchStatus(ctx, p.StatusURL(), &status); err != nil {
		return network.Bootnode{}, err
	}
	return network.ParseBootnode(status.Identity)
}

// churnContinuously replaces random nodes with empty ones, at even intervals.
func (h *Harness) churnContinuously() {
	random := rand.New(rand.NewPCG(h.Options.Source.Seed, 2))
	interval := time.Duration(min(float64(time.Hour)/(h.Options.Churn*float64(h.Options.NodeCount)), math.MaxInt64/2))
	for next := time.Now().Add(interval / 2); timing.Sleep(h.backgroundContext, time.Until(next)); next = next.Add(interval) {
		nodes := slices.DeleteFunc(h.ListLive(devnet.RoleNode), func(p *Process) bool { return slices.Contains(h.stableNodes, p) })
		if len(nodes) > 0 {
			h.KillProcesses([]*Process{nodes[random.IntN(len(nodes))]})
			h.AddNodes(1)
		}
	}
}

// detectCrashes ends the run if a process has exited without being killed.
func (h *Harness) detectCrashes() {
	for _, p := range h.copyProcesses(h.selectProcesses(func(p *Process) bool {
		exists, err := process.PidExists(int32(p.PID))
		return p.state != stateKilled && err == nil && !exists
	})) {
		h.cancel(describeCrash(p.Process))
	}
}

// describeCrash quotes the start of a panic, or else the end of the log.
func describeCrash(p devnet.Process) error {
	output, err := os.ReadFile(p.LogFile)
	start := max(0, len(output)-crashExcerptSize)
	if match := regexp.MustCompile(`(?m)^(panic|fatal error):`).FindIndex(output); match != nil {
		start = match[0]
	}
	return errors.Join(fmt.Errorf("%s has crashed:\n%.*s", p.Name(), crashExcerptSize, output[start:]), err)
}
