package main

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/lab/simulator"
)

// configureSimulation adds the flags that every simulation has, and makes command print the report of run.
func configureSimulation[Report interface{ FormatReport() string }](
	command *cobra.Command, config *simulator.Config, run func(context.Context, simulator.Config) (Report, error),
) {
	flags := command.Flags()
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "seed of all random choices")
	flags.IntVar(&config.NodeCount, "nodes", config.NodeCount, "number of live nodes")
	flags.Var(units.SizeRange{Min: &config.MinCap, Max: &config.MaxCap}, "cap", "range of the nodes' caps")
	flags.Uint64Var(&config.BlockCount, "blocks", config.BlockCount, "number of blocks in year 0, which sets the target copies")
	flags.IntVar(&config.SliceNodeCount, "slice-nodes", config.SliceNodeCount, "simulate the content of `N` to 2N nodes")
	isJSON := cli.AddJSONFlag(command)

	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		report, err := run(command.Context(), *config)
		if errors.Is(err, simulator.ErrInvalidConfig) {
			return cli.NewUsageError("%v", err)
		} else if err != nil {
			return err
		}
		return printResult(command, *isJSON, report, report.FormatReport())
	}
}

func addLedgerFlag(command *cobra.Command, config *simulator.Config) {
	command.Flags().Var((*units.Size)(&config.LedgerSize), "ledger", "size of the ledger in year 0")
}

func addRecordSampleFlags(command *cobra.Command, config *simulator.Config) {
	flags := command.Flags()
	flags.IntVar(&config.RecordsPerNode, "records-per-node", config.RecordsPerNode, "distinct sampled records per node")
	flags.Float64Var(&config.BatchPercent, "batch-percent", config.BatchPercent, "percentage of all caps that bridges fill with 8 copies before nodes react")
}

func addChurnFlags(command *cobra.Command, config *simulator.Config) {
	flags := command.Flags()
	flags.Float64Var(&config.ChurnPercent, "churn-percent", config.ChurnPercent, "percentage of the nodes that leave per hour")
	flags.Float64Var(&config.UptimeShape, "uptime-shape", config.UptimeShape, "Weibull shape of uptimes; 1 is exponential, and less has a heavier tail")
	flags.Float64Var(&config.ReturnPercent, "return-percent", config.ReturnPercent, "percentage of the leavers that return with their disks")
}

func addLookupFlags(command *cobra.Command, config *simulator.Config) {
	flags := command.Flags()
	flags.IntVar(&config.BootnodeCount, "bootnodes", config.BootnodeCount, "number of nodes that a new client knows")
	flags.IntVar(&config.LookupCount, "lookups", config.LookupCount, "lookups per class, client, phase and seed")
}

func newSimulateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Simulate copies, lookups, tables and traffic of a large mesh",
		Example: `  nuvola-lab simulate --years 0,1,2,3
  nuvola-lab simulate --nodes 20000 --cap 100MB-500MB --ledger 150GB --blocks 2000000 --json`,
	}
	config, flags := simulator.GetDefaultConfig(), command.Flags()
	configureSimulation(command, &config, simulator.Run)
	addLedgerFlag(command, &config)
	addRecordSampleFlags(command, &config)
	addChurnFlags(command, &config)
	addLookupFlags(command, &config)
	flags.Var((*units.Size)(&config.DailyGrowth), "daily-growth", "growth of the ledger per day")
	flags.IntSliceVar(&config.Years, "years", config.Years, "years of growth; each value is one stage")
	flags.Float64Var(&config.OutagePercent, "outage-percent", config.OutagePercent, "percentage of the nodes silenced at once")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "simulated time before the outage")
	command.AddCommand(newSimulateCapacityCommand(), newSimulatePartitionCommand(), newSimulateSurroundCommand())
	return command
}

func newSimulateCapacityCommand() *cobra.Command {
	command := &cobra.Command{Use: "capacity", Short: "Simulate publishing until a block cannot be saved"}
	config := simulator.GetDefaultConfig()
	config.RecordsPerNode = 100 // A record must be small next to the reserve of the smallest cap.
	configureSimulation(command, &config, simulator.RunCapacity)
	addRecordSampleFlags(command, &config)
	return command
}

func newSimulatePartitionCommand() *cobra.Command {
	command := &cobra.Command{Use: "partition", Short: "Simulate the surplus copies of a partition that lasts 5 minutes"}
	config, flags := simulator.GetDefaultConfig(), command.Flags()
	configureSimulation(command, &config, simulator.RunPartition)
	addLedgerFlag(command, &config)
	addRecordSampleFlags(command, &config)
	flags.Float64Var(&config.OutagePercent, "outage-percent", config.OutagePercent, "percentage of the nodes that are cut off")
	flags.DurationVar(&config.Duration, "duration", time.Hour, "simulated time before the partition")
	return command
}

func newSimulateSurroundCommand() *cobra.Command {
	command := &cobra.Command{Use: "surround", Short: "Simulate nodes with chosen IDs that try to erase or hide a block"}
	config, adversary, flags := simulator.GetDefaultConfig(), simulator.GetDefaultAdversary(), command.Flags()
	config.LookupCount = 500
	configureSimulation(command, &config, func(ctx context.Context, config simulator.Config) (simulator.SurroundReport, error) {
		return simulator.RunSurround(ctx, config, adversary)
	})
	addLedgerFlag(command, &config)
	addChurnFlags(command, &config)
	addLookupFlags(command, &config)
	flags.DurationVar(&config.Duration, "duration", 7*24*time.Hour, "simulated time of the attack")
	flags.IntVar(&adversary.AddressCount, "addresses", adversary.AddressCount, "hostile nodes around each target, one per address")
	flags.IntVar(&adversary.SubnetCount, "subnets", adversary.SubnetCount, "subnets of those addresses")
	flags.StringVar(&adversary.Spread, "spread", adversary.Spread, "region of the hostile IDs: "+strings.Join(simulator.Spreads, ", "))
	flags.BoolVar(&adversary.JoinsFirst, "join-first", false, "join before the targets are published")
	flags.BoolVar(&adversary.IsLying, "lie", false, "claim the largest core and uptime, and inflate the node count")
	flags.IntVar(&adversary.TargetCount, "targets", adversary.TargetCount, "least number of independently attacked records")
	return command
}
