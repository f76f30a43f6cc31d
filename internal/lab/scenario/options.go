package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source/sourceconfig"
	"github.com/nuvola-mesh/nuvola/internal/lab/byzantine"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// peakRatePerNode is 30,000 fetches per second on 20,000 nodes.
	peakRatePerNode = 1.5
	// referenceFill is the stand-in's: 16 copies of 150 GB on 6 TB.
	referenceFill = 0.4
	// recordOverhead is a record's proof, file header and half a disk block.
	recordOverhead = 2500
	// nodeOverhead is the part of a cap that the store reserves for metadata.
	nodeOverhead = 1_000_000
	// maxChurn replaces every node in 36 s.
	maxChurn = 100
)

// Options holds the flags of a scenario.
type Options struct {
	NodeCount, BootnodeCount int
	// Source.Seed also seeds the trace and the faults.
	Source sourceconfig.Config
	// MinCap and MaxCap, if 0, are derived from the size of the ledger.
	MinCap, MaxCap int64
	// Fill, unless it is 0, is the fraction of all caps that the initial blocks
	// occupy at the target number of copies.
	Fill             float64
	Duration, WarmUp time.Duration
	// Rate is in fetches per second. 0 selects the peak rate for NodeCount.
	Rate      float64
	Link      netsim.Config
	Byzantine byzantine.Mix
	// HasIndex turns the transaction index on from block 0.
	HasIndex bool
	// Churn is the fraction of the nodes that is replaced per hour.
	Churn      float64
	Directory  string
	KeepsFiles bool
	Progress   io.Writer
	// ClientProfile, if set, is the file for a CPU profile of the replay.
	ClientProfile string
	// Executable is the nuvola-lab binary.
	Executable string
}

// AddFlags sets o to the defaults of scenario and binds it to flags.
func (o *Options) AddFlags(flags *pflag.FlagSet, scenario Scenario) {
	*o = Options{NodeCount: 100, Duration: time.Minute, WarmUp: 10 * time.Second, Link: netsim.Reference}
	o.Source.AddFlags(flags)
	o.Source.BlockCount = workload.NewReferenceMix().BlockCount
	if scenario.SetDefaults != nil {
		scenario.SetDefaults(o)
	}
	flags.VisitAll(func(flag *pflag.Flag) { flag.DefValue = flag.Value.String() })
	flags.Lookup("seed").Usage = "seed `N` of the ledger, the caps, the trace and the faults"
	flags.IntVar(&o.NodeCount, "nodes", o.NodeCount, "run `N` nodes")
	flags.IntVar(&o.BootnodeCount, "bootnodes", o.BootnodeCount, "list `N` nodes in the network file (default: a quarter of the nodes, from 4 to 2,048)")
	flags.Var(units.SizeRange{Min: &o.MinCap, Max: &o.MaxCap}, "cap", "range of the nodes' disk caps; 0 derives it from the size of the ledger")
	flags.DurationVar(&o.Duration, "duration", o.Duration, "length of the load; the timeout of a scenario that ends on a condition")
	flags.DurationVar(&o.WarmUp, "warm-up", o.WarmUp, "load before --duration that creates the returning clients")
	flags.Float64Var(&o.Rate, "rate", o.Rate, "fetches per second (default: 1.5 per node)")
	flags.Var(&o.Link, "link", "link of nodes and clients, or none")
	o.Byzantine.AddFlag(flags)
	flags.Var((*churnFlag)(&o.Churn), "churn", "share of the nodes replaced per hour, such as 20% or 0.2")
	flags.StringVar(&o.Directory, "dir", os.TempDir(), "`DIRECTORY` in which the run creates its own directory")
	flags.StringVar(&o.ClientProfile, "client-profile", "", "write a CPU profile of the clients to `FILE`")
	flags.BoolVar(&o.HasIndex, "index", o.HasIndex, "run the network with the transaction index")
	flags.BoolVar(&o.KeepsFiles, "keep", false, "keep the logs, the history and the data directories")
	if scenario.AddFlags != nil {
		scenario.AddFlags(flags)
	}
}

// Validate reports the first invalid flag.
func (o Options) Validate() error {
	return cmp.Or(o.buildDevnetOptions().Validate(), o.buildMix(o.Source.BlockCount).Validate())
}

func (o Options) buildMix(blockCount uint64) workload.Mix {
	mix := workload.NewReferenceMix()
	mix.Seed, mix.BlockCount, mix.BlockInterval = o.Source.Seed, blockCount, o.Source.BlockInterval
	mix.Rate, mix.Duration, mix.WarmUp = cmp.Or(o.Rate, peakRatePerNode*float64(o.NodeCount)), o.Duration, o.WarmUp
	return mix
}

func (o Options) buildDevnetOptions() devnet.Options {
	options := devnet.Options{
		Directory: o.Directory, Executable: o.Executable, NodeCount: o.NodeCount, BootnodeCount: o.BootnodeCount,
		MinCap: o.MinCap, MaxCap: o.MaxCap, Source: o.Source, Wait: devnet.WaitUntilStarted, Progress: o.Progress,
	}
	if o.MaxCap == 0 {
		// The caps are as uneven as the stand-in's 100 to 500 MB.
		meanCap := o.computeMeanCap()
		options.MinCap, options.MaxCap = meanCap/3, meanCap*5/3
	}
	if o.HasIndex {
		options.TransactionIndex = new(network.TransactionIndex)
	}
	ApplyLink(&options, o.Link)
	ApplyByzantine(&options, o.Byzantine)
	return options
}

func (o Options) computeMeanCap() int64 {
	copies := new(network.Config).ComputeTargetCopies(o.Source.BlockCount)
	bytesPerNode := float64(o.Source.BlockCount) * float64(o.Source.BlockSize+recordOverhead) * float64(copies) / float64(max(o.NodeCount, 1))
	if o.Fill == 0 {
		return max(int64(bytesPerNode/referenceFill), (devnet.DefaultMinCap+devnet.DefaultMaxCap)/2)
	}
	return int64(bytesPerNode/o.Fill) + nodeOverhead
}

// ApplyLink makes the processes of a devnet or fleet run under config. Only
// nodes get its rates: the other roles run in data centers. The uplink is also
// the nodes' upload limit, except in the field profile, where they keep the default.
func ApplyLink(options *devnet.Options, config netsim.Config) {
	if !config.IsField {
		options.UploadLimit = cmp.Or(config.Uplink, options.UploadLimit)
	}
	AddArguments(options, func(role string, _ int) []string {
		roleConfig := config
		if role != devnet.RoleNode {
			roleConfig = config.GetPath()
		}
		return []string{"--link", roleConfig.String()}
	})
}

// AddArguments appends the results of getArguments to options.ExtraArguments.
func AddArguments(options *devnet.Options, getArguments func(role string, index int) []string) {
	previous := options.ExtraArguments
	if previous == nil {
		options.ExtraArguments = getArguments
		return
	}
	options.ExtraArguments = func(role string, index int) []string {
		return append(previous(role, index), getArguments(role, index)...)
	}
}

type churnFlag float64

func (f *churnFlag) Set(text string) error {
	number, isPercent := strings.CutSuffix(strings.TrimSpace(text), "%")
	value, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if isPercent {
		value /= 100
	}
	if err == nil && value >= 0 && value <= maxChurn {
		*f = churnFlag(value)
		return nil
	}
	return errors.New("expected a share from 0% to 10000%, such as 20% or 0.2")
}

func (f *churnFlag) String() string { return fmt.Sprintf("%g%%", 100*float64(*f)) }

func (*churnFlag) Type() string { return "share" }
