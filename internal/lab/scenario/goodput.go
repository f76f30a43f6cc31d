package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/recovery"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

const (
	// goodputRecoveryTime of the initial rate follows the last level.
	goodputRecoveryTime = 25 * time.Second
	// One replay keeps up with goodputShardRate fetches per second that all wait for their timeout.
	goodputShardRate = 200
)

// goodputRun holds the flags of the goodput scenario.
type goodputRun struct {
	rateFactors   []float64
	levelDuration time.Duration
	nodeCoreCount int
	coreShare     float64
}

func newGoodputScenario() Scenario {
	r := new(goodputRun)
	return Scenario{
		Name:    "goodput",
		Summary: "A load that rises to many times the capacity of nodes with little CPU or slow uplinks",
		SetDefaults: func(o *Options) {
			o.NodeCount = 48
			o.Rate = 40
			o.Source.BlockCount = 400
			o.WarmUp = 25 * time.Second // Repair first compares the published blocks.
		},
		AddFlags: func(flags *pflag.FlagSet) {
			flags.Float64SliceVar(&r.rateFactors, "levels", []float64{1.5, 2.5, 3.5, 5, 8, 16, 40},
				"rising multiples of --rate, of which the first is below the capacity")
			flags.DurationVar(&r.levelDuration, "level-duration", 20*time.Second,
				"length of each level, whose second half is measured")
			flags.IntVar(&r.nodeCoreCount, "node-cores", 1,
				"run the nodes on the first `N` cores, and all other processes on the others")
			flags.Float64Var(&r.coreShare, "core-share", 0.35,
				"leave the nodes only this `SHARE` of each of their cores; below 1 it needs CAP_SYS_NICE")
		},
		CompleteOptions: func(o *Options) { o.Duration = r.getLevelStart(len(r.rateFactors)) + goodputRecoveryTime },
		Script:          r.runScript,
	}
}

// getLevelStart returns an offset from the end of the warm-up.
func (r *goodputRun) getLevelStart(index int) time.Duration {
	return time.Duration(index) * r.levelDuration
}

func (r *goodputRun) checkFlags(options Options) error {
	switch {
	case len(r.rateFactors) == 0 || r.rateFactors[0] < 1 || !slices.IsSorted(r.rateFactors):
		return fmt.Errorf("--levels is %v, but must rise from at least 1", r.rateFactors)
	case r.levelDuration < 2*time.Second:
		return fmt.Errorf("--level-duration is %s, but must be at least 2s", r.levelDuration)
	case r.nodeCoreCount < 1:
		return fmt.Errorf("--node-cores is %d, but must be at least 1", r.nodeCoreCount)
	case !(r.coreShare > 0 && r.coreShare <= 1):
		return fmt.Errorf("--core-share is %g, but must be above 0 and at most 1", r.coreShare)
	case options.Churn > 0:
		return errors.New("--churn must be 0, because new nodes would run on every core")
	}
	return nil
}

func (r *goodputRun) runScript(h *Harness) {
	var cores recovery.Cores
	h.RunStep("check the flags", func(context.Context) (err error) {
		cores, err = recovery.ReserveCores(r.nodeCoreCount)
		return errors.Join(err, r.checkFlags(h.Options))
	})
	h.WaitUntilPublished()
	h.RunStep("pin the processes", func(context.Context) error {
		h.shardCount = int(math.Ceil(h.Options.buildMix(h.BlockCount).Rate * slices.Max(r.rateFactors) / goodputShardRate))
		return pinProcesses(h, cores)
	})
	h.startWarmUp(WithMix(func(mix *workload.Mix) {
		for index, factor := range r.rateFactors {
			from := mix.WarmUp + r.getLevelStart(index)
			mix.Changes = append(mix.Changes, workload.Change{From: from, To: from + r.levelDuration, RateFactor: factor})
		}
	}))
	releaseCores := r.occupyCores(h, cores.Nodes)
	var readings []Counters
	for index := range len(r.rateFactors) + 1 {
		h.SleepUntilLoadTime(r.getLevelStart(index))
		releaseCores() // A reading would otherwise take the nodes' CPU for most of a level.
		readings = append(readings, h.ReadCounters())
		releaseCores = r.occupyCores(h, cores.Nodes)
	}
	h.SleepUntilLoadTime(h.Options.Duration)
	releaseCores()
	h.WaitForLoad()
	h.RunStep("judge the levels", func(context.Context) error {
		report := newGoodputReport(h.Options.WarmUp, r.levelDuration, readings)
		err := h.readHistory(func(entry history.Entry) error { report.addEntry(entry); return nil })
		report.judgeLevels(h)
		return err
	})
}

// pinProcesses also pins this process, whose replays inherit its cores.
func pinProcesses(h *Harness, cores recovery.Cores) error {
	err := recovery.PinProcess(os.Getpid(), cores.Clients)
	for _, pinned := range h.copyProcesses(h.selectProcesses(func(p *Process) bool { return p.state == stateRunning })) {
		allowed := cores.Clients
		if pinned.Role == devnet.RoleNode {
			allowed = cores.Nodes
		}
		err = errors.Join(err, recovery.PinProcess(pinned.PID, allowed))
	}
	return err
}

func (r *goodputRun) occupyCores(h *Harness, cores []int) (release func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	if r.coreShare == 1 {
		return cancel
	}
	for _, core := range cores {
		h.background.Go(func() {
			if err := recovery.OccupyCore(ctx, core, r.coreShare); err != nil {
				h.cancel(err)
			}
		})
	}
	return cancel
}
