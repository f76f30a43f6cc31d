package multihost

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/process"

	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
)

// The uses of a core. useOther is the kernel's work outside processes, tunnels, and the test's own tools.
const (
	useNode     = "node"
	useReplay   = "replay"
	useOther    = "other"
	useDiskWait = "disk wait"
	useStolen   = "stolen"
	useIdle     = "idle"
)

var (
	// processUses are subcommands of nuvola-lab.
	processUses = []string{useNode, useReplay, "bridge", "signer"}
	coreUses    = slices.Concat(processUses, []string{useOther, useDiskWait, useStolen, useIdle})
)

// coreMeter divides a host's core time by use. The last interval of a process that exits counts as useOther.
type coreMeter struct {
	// directory is in an argument of each process that is counted.
	directory      string
	hostTimes      cpu.TimesStat
	processSeconds map[int32]float64
}

func newCoreMeter(fleetDirectory string) *coreMeter {
	return &coreMeter{directory: filepath.Dir(fleetDirectory)}
}

// readCoreSeconds returns the core time of each of coreUses since the last call.
func (m *coreMeter) readCoreSeconds() (map[string]float64, error) {
	allTimes, err := cpu.Times(false)
	if err != nil {
		return nil, err
	}
	pids, err := process.Pids()
	if err != nil {
		return nil, err
	}
	current, previous := allTimes[0], m.hostTimes
	seconds := map[string]float64{
		useOther:    computeBusySeconds(current) - computeBusySeconds(previous),
		useDiskWait: current.Iowait - previous.Iowait,
		useStolen:   current.Steal - previous.Steal,
		useIdle:     current.Idle - previous.Idle,
	}
	processSeconds := map[int32]float64{}
	for _, pid := range pids {
		argv, _ := (&process.Process{Pid: pid}).CmdlineSlice() // It is empty if the process has exited.
		if len(argv) < 2 || !slices.Contains(processUses, argv[1]) || !strings.Contains(strings.Join(argv, " "), m.directory+"/") {
			continue
		}
		if cpuTime, err := replay.ReadProcessCPU(int(pid)); err == nil {
			processSeconds[pid] = cpuTime.Seconds()
			increase := processSeconds[pid] - m.processSeconds[pid]
			seconds[argv[1]] += increase
			seconds[useOther] -= increase
		}
	}
	m.hostTimes = current
	m.processSeconds = processSeconds
	return seconds, nil
}

func computeBusySeconds(times cpu.TimesStat) float64 {
	return times.User + times.Nice + times.System + times.Irq + times.Softirq
}

// computeCorePercent returns the share of uses in seconds.
func computeCorePercent(seconds map[string]float64, uses ...string) float64 {
	var selected, total float64
	for use, value := range seconds {
		total += value
		if slices.Contains(uses, use) {
			selected += value
		}
	}
	if total == 0 {
		return 0
	}
	return 100 * selected / total
}

// computeBusyPercent counts stolen time as busy, because it is not available.
func computeBusyPercent(seconds map[string]float64) float64 {
	return computeCorePercent(seconds, slices.Concat(processUses, []string{useOther, useStolen})...)
}
