package main

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/lab/simulator"
	"github.com/nuvola-mesh/nuvola/internal/units"
)

func newSimulateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Simulate copies, lookups, tables and traffic of a large mesh",
		Example: `  nuvola-lab simulate --years 0,1,2,3
  nuvola-lab simulate --nodes 20000 --cap 100MB-500MB --ledger 150GB --blocks 2000000 --json`,
		Args: cobra.NoArgs,
	}
	config, flags := simulator.GetDefaultConfig(), command.Flags()
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "seed of all random choices")
	flags.IntVar(&config.NodeCount, "nodes", config.NodeCount, "number of live nodes")
	flags.IntVar(&config.BootnodeCount, "bootnodes", config.BootnodeCount, "number of nodes that a new client knows")
	flags.Var(units.SizeRange{Min: &config.MinCap, Max: &config.MaxCap}, "cap", "range of the nodes' caps")
	flags.Var((*units.Size)(&config.LedgerSize), "ledger", "size of the ledger in year 0")
	flags.Uint64Var(&config.BlockCount, "blocks", config.BlockCount, "number of blocks in year 0")
	flags.Var((*units.Size)(&config.DailyGrowth), "daily-growth", "growth of the ledger per day")
	flags.IntSliceVar(&config.Years, "years", config.Years, "years of growth; each value is one stage")
	flags.Float64Var(&config.ChurnPercent, "churn-percent", config.ChurnPercent, "percentage of the nodes replaced per hour")
	flags.Float64Var(&config.OutagePercent, "outage-percent", config.OutagePercent, "percentage of the nodes silenced at once")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "simulated time before the outage")
	flags.IntVar(&config.SliceNodeCount, "slice-nodes", config.SliceNodeCount, "simulate the content of `N` to 2N nodes")
	flags.IntVar(&config.RecordsPerNode, "records-per-node", config.RecordsPerNode, "distinct sampled records per node")
	flags.IntVar(&config.LookupCount, "lookups", config.LookupCount, "lookups per class, client and phase")
	isJSON := cli.AddJSONFlag(command)

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := config.Validate(); err != nil {
			return cli.NewUsageError("%v", err)
		}
		report, err := simulator.Run(command.Context(), config)
		if err != nil {
			return err
		}
		return printResult(command, *isJSON, report, report.FormatReport())
	}
	return command
}
