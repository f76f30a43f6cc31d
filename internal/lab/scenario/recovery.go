package scenario

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/recovery"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

const (
	defaultTriggers = "delay-30,pause"
	// At the reference load, nodesPerCorePair nodes keep two cores about half busy.
	nodesPerCorePair = 100
	// coresPerShard keeps the scheduler and the heap of one replay from limiting an overload.
	coresPerShard = 6
	// overloadRatePerShard fetches per second come from 1,100 clients. After an overload each
	// can hold a connection to all 12 entry nodes, which fits in 20,000 file descriptors.
	overloadRatePerShard = 20
)

// recoveryRun holds the flags of the recovery scenario.
type recoveryRun struct {
	plan          recovery.Plan
	nodeCoreCount int
}

func newRecoveryScenario() Scenario {
	r := new(recoveryRun)
	return Scenario{
		Name:        "recovery",
		Summary:     "Faults and overloads in sequence (by default " + defaultTriggers + "), after each of which the mesh must recover",
		SetDefaults: func(o *Options) { o.Source.BlockCount = 1000 },
		AddFlags: func(flags *pflag.FlagSet) {
			_ = r.plan.SetTriggers(defaultTriggers) // The names are constant.
			r.plan.AddFlags(flags)
			flags.IntVar(&r.nodeCoreCount, "node-cores", 0, "run the nodes on the first `N` cores, and the clients on the others (default: 2 per 100 nodes)")
		},
		CompleteOptions: func(o *Options) {
			o.Duration = r.plan.ComputeDuration() - o.WarmUp
			if r.plan.NeedsLargeBlocks() {
				o.Source.LiveBlockSize = recovery.LargeBlockSize
			}
			if r.nodeCoreCount == 0 {
				r.nodeCoreCount = 2 * max(o.NodeCount/nodesPerCorePair, 1)
			}
		},
		Script: r.runScript,
	}
}

func (r *recoveryRun) runScript(h *Harness) {
	var cores recovery.Cores
	h.RunStep("check the flags", func(context.Context) (err error) {
		if h.Options.Churn > 0 {
			return errors.New("--churn must be 0, because the triggers stop and start the nodes")
		}
		cores, err = recovery.DivideCores(r.nodeCoreCount)
		return err
	})
	h.WaitUntilPublished()
	h.hasExternalRestarts.Store(true)
	h.shardCount = len(cores.Clients) / coresPerShard
	if slices.ContainsFunc(r.plan.Triggers, recovery.Trigger.IsOverload) {
		h.shardCount = max(h.shardCount, int(math.Ceil(h.Options.buildMix(h.BlockCount).Rate/overloadRatePerShard)))
	}
	h.startWarmUp(WithMix(func(mix *workload.Mix) {
		mix.BlockCount = h.Options.Source.BlockCount // The blocks above it have the size of new ones.
		r.plan.ConfigureMix(mix)
	}))
	var timeline recovery.Timeline
	h.RunStep("run the triggers", func(ctx context.Context) (err error) {
		for _, command := range h.load.commands {
			if err := recovery.PinProcess(command.Process.Pid, cores.Clients); err != nil {
				return err
			}
		}
		h.Logf("the triggers take %s", r.plan.ComputeDuration())
		timeline, err = recovery.Inject(ctx, r.plan, h.Options.Directory, cores, h.load.startedAt)
		return errors.Join(err, h.reloadProcessIDs())
	})
	h.WaitForLoad()
	h.RunStep("judge the triggers", func(context.Context) error {
		err := h.readHistory(func(entry history.Entry) error { timeline.AddEntry(entry); return nil })
		h.result.Recovery = new(recovery.Judge(r.plan, timeline))
		return err
	})
}

// reloadProcessIDs follows restarts that the harness did not make.
func (h *Harness) reloadProcessIDs() error {
	manifest, err := devnet.LoadManifest(h.Options.Directory)
	if err != nil {
		return err
	}
	h.updateProcess(func() {
		for _, p := range h.processes {
			p.PID = manifest.Processes[p.manifestIndex].PID
		}
	})
	return nil
}
