package scenario

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/recovery"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

func newNewBlocksScenario() Scenario {
	var usesPages bool
	return Scenario{
		Name:        "new-blocks",
		Summary:     "New clients fetch each new 1.1 MB block, and then unknown hashes, with 30% of the nodes silenced",
		SetDefaults: func(o *Options) { o.Source.LiveBlockSize, o.Duration = recovery.LargeBlockSize, 5*time.Minute },
		AddFlags: func(flags *pflag.FlagSet) {
			flags.BoolVar(&usesPages, "pages", false, "emulated pages ask for the unknown hashes, not native clients")
		},
		Script: func(h *Harness) {
			h.StartLoad()
			h.PauseProcesses(h.PickNodes(outageFraction))
			h.MarkFault()
			factory := &replay.Factory{NetworkFile: h.networkFile, Link: h.Options.Link, ClientType: history.TypeNative}
			h.measureNewBlocks(factory)
			h.WaitForLoad()
			if usesPages {
				// Only a downlink counts the bytes of a page.
				factory.ClientType, factory.Link.Downlink = history.TypeBrowser, cmp.Or(factory.Link.Downlink, netsim.StableUplink)
			}
			h.RunStep("start the HTTPS proxies", func(context.Context) error { return factory.Start() })
			defer factory.Close()
			h.measureUnknownHashes(factory)
		},
	}
}

func (h *Harness) measureNewBlocks(factory *replay.Factory) {
	var p BlockSamples
	h.RunStep("fetch new blocks", func(ctx context.Context) (err error) {
		p, err = ProbeNewBlocks(ctx, h.oracle, factory, 0, h.IsLoadScheduled)
		return err
	})
	h.Report("fetches of new blocks", float64(len(p.LatenciesMs)))
	h.Report("fetches whose block was replaced first", float64(p.ReplacedCount))
	h.Require("failed fetches of new blocks", float64(p.FailedCount), AtMost(0))
	h.Report("p99 ms from a block's appearance until it is fetched by hash", float64(history.ComputeQuantiles(p.LatenciesMs).P99))
	h.requireSamples("ms of that beyond the link's own transfer time", p.ExcessesMs, 6000)
	h.requireSamples("ms, unknown hash under load", p.UnknownMs, 1000)
	h.requireSamples("kB sent and received, unknown hash under load", p.UnknownKilobytes, 40)
}

func (h *Harness) requireSamples(name string, samples []float64, maxP99 float64) {
	if len(samples) == 0 {
		samples = []float64{math.NaN()}
	}
	quantiles := history.ComputeQuantiles(samples)
	h.Report("p50 "+name, float64(quantiles.P50))
	h.Require("p99 "+name, float64(quantiles.P99), Below(maxP99))
}
