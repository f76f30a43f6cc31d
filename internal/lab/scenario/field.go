package scenario

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/churn"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/lab/scrape"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// The first entryCount nodes are entry nodes, and the next seedCount are seeds.
	entryCount, seedCount = 8, 8
	stableNodeCount       = entryCount + seedCount
	agedNetworkFileName   = "aged-network.json"
	// maxInboundRatio bounds the bytes sent toward a client per verified byte.
	maxInboundRatio = 1.3
	// Above maxSchedulingLagMs, the shortest round trip, a run measures the host's lack of CPU.
	maxSchedulingLagMs = 30
)

// fieldLimits are the required latencies. A p50Ms of 0 is no requirement.
var fieldLimits = []struct {
	class        string
	p50Ms, p99Ms int
}{
	{history.ClassOverall, 200, 1400},
	{"with UDP wifi", 110, 400}, {"with UDP cellular", 220, 700}, {"with UDP weak", 0, 3000}, {"UDP blocked", 0, 1800},
	{"open page wifi", 0, 600}, {"open page cellular", 0, 1300},
	{"new page wifi", 0, 1100}, {"new page cellular", 0, 2000},
}

func newFieldScenario() Scenario {
	var sdkBundle string
	return Scenario{
		Name:        "field",
		Summary:     "Phones and browsers in four regions with a month-old network file, under churn, with 30% of the nodes silenced midway",
		SetDefaults: func(o *Options) { o.Link, o.Churn = netsim.Field, churn.GetReferenceModel().ChurnPercent/100 },
		AddFlags: func(flags *pflag.FlagSet) {
			flags.StringVar(&sdkBundle, "sdk-bundle", "", "also run a sample of Chromium and Firefox pages with this `FILE`, such as sdk/js/dist/nuvola.min.js")
		},
		ConfigureDevnet: configureStableNodes,
		Script:          func(h *Harness) { h.runField(sdkBundle) },
	}
}

func configureStableNodes(options *devnet.Options) {
	configureStableUplinks(options, netsim.StableUplink)
}

// configureStableUplinks gives the entry nodes and the seeds uplinkRate bytes per second.
func configureStableUplinks(options *devnet.Options, uplinkRate int64) {
	options.ConfigureNetwork = func(config *network.Config) {
		config.EntryURLs = config.EntryURLs[:entryCount]
		config.Seeds = nil // A seed learns from its own file that it is one.
		for index := entryCount; index < min(stableNodeCount, len(config.Bootnodes)); index++ {
			config.Seeds = append(config.Seeds, config.Bootnodes[index].ConvertToSeed())
		}
	}
	getArguments := options.ExtraArguments
	options.ExtraArguments = func(role string, index int) []string {
		arguments := getArguments(role, index)
		if role == devnet.RoleNode && index < stableNodeCount {
			text := &arguments[slices.Index(arguments, "--link")+1]
			config := netsim.MustParse(*text)
			config.Uplink = uplinkRate
			*text = config.String()
		}
		return arguments
	}
}

func (h *Harness) runField(sdkBundle string) {
	h.selectStableNodes()
	h.WaitUntilPublished()
	h.waitForNearCopies(scrape.NearCopyTimeout)
	clientArguments := h.prepareAgedClients()
	reportSample := func() {}
	if sdkBundle != "" {
		reportSample = h.startBrowserSample(slices.Concat(clientArguments, []string{"--sdk-bundle", sdkBundle}))
	}
	h.StartLoad(WithReplayArguments(clientArguments...))
	h.SleepUntilLoadTime(h.Options.Duration / 2)
	h.PauseProcesses(h.pickFieldOutage())
	h.MarkFault()
	summary := h.WaitForLoad()
	h.RunStep("count the copies in each region", h.reportRegionalCopies)
	for _, required := range fieldLimits {
		for _, phase := range []string{history.PhaseAll, history.PhaseEarlyFault, history.PhaseAfterFault} {
			h.RequireP99(required.class+", "+phase, summary.GetStatistics(phase, required.class), time.Duration(required.p99Ms)*time.Millisecond)
		}
		if required.p50Ms > 0 {
			h.Require("p50 ms, "+required.class+", "+history.PhaseAfterFault,
				float64(summary.GetStatistics(history.PhaseAfterFault, required.class).LatencyMs.P50), Below(float64(required.p50Ms)))
		}
	}
	for _, class := range history.LinkClasses {
		h.Require("inbound bytes per verified byte, pieces over 50 kB, "+class,
			float64(summary.GetStatistics(history.PhaseAll, "all "+class).InboundRatio), AtMost(maxInboundRatio))
	}
	h.Require("scheduling lag of the replay, p99 ms", float64(summary.SchedulingLagMs.P99), Below(maxSchedulingLagMs))
	reportSample()
}

func (h *Harness) selectStableNodes() {
	h.RunStep("select the stable nodes", func(context.Context) error {
		nodes := h.ListLive(devnet.RoleNode)
		if len(nodes) <= stableNodeCount {
			return fmt.Errorf("--nodes is %d, but must exceed the %d seeds and entry nodes", len(nodes), stableNodeCount)
		}
		h.stableNodes = nodes[:stableNodeCount]
		return nil
	})
}

// prepareAgedClients returns the arguments of a replay whose clients have an old network file.
func (h *Harness) prepareAgedClients() []string {
	h.RunStep("age the network file", func(ctx context.Context) error {
		return h.ageNetworkFile(ctx, h.stableNodes[entryCount:])
	})
	return append(h.Options.Source.FormatArguments(), "--network", h.getPath(agedNetworkFileName))
}

// pickFieldOutage draws the entry nodes, the seeds and the volunteers separately,
// and rounds up, so that no run spares the first two by chance.
func (h *Harness) pickFieldOutage() (picked []*Process) {
	groups := map[int][]*Process{}
	for _, node := range h.PickNodes(1) {
		group := slices.Index(h.stableNodes, node)
		if group >= 0 {
			group /= entryCount
		}
		groups[group] = append(groups[group], node)
	}
	for _, nodes := range groups {
		picked = append(picked, nodes[:int(math.Ceil(outageFraction*float64(len(nodes))))]...)
	}
	return picked
}

// ageNetworkFile writes the clients' file, in which every bootnode is replaced by
// a volunteer that has left. Only the seeds and the entry nodes still exist.
func (h *Harness) ageNetworkFile(ctx context.Context, seeds []*Process) error {
	config, err := network.Load(h.networkFile)
	if err != nil {
		return err
	}
	// The upper half of a devnet's /16 is beyond its largest node count.
	first := config.Bootnodes[0].Address
	address := netip.AddrFrom4([4]byte{127, first.Addr().As4()[1], 128, 0})
	for index := range config.Bootnodes {
		publicKey, _, err := ed25519.GenerateKey(nil)
		if err != nil {
			return err
		}
		address = address.Next()
		config.Bootnodes[index] = network.Bootnode{PublicKey: [32]byte(publicKey), Address: netip.AddrPortFrom(address, first.Port())}
	}
	config.Seeds = nil
	for _, seed := range seeds {
		identity, err := fetchIdentity(ctx, seed)
		if err != nil {
			return err
		}
		named := identity.ConvertToSeed()
		named.Host += replay.SeedDomain
		config.Seeds = append(config.Seeds, named)
	}
	return config.Save(h.getPath(agedNetworkFileName))
}
