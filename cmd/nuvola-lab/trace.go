package main

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/lab/recovery"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

func newTraceCommand() *cobra.Command {
	mix := workload.NewReferenceMix()
	var plan recovery.Plan
	command := &cobra.Command{
		Use:     "trace",
		Short:   "Write a request trace, by default of the reference mix",
		Example: "  nuvola-lab trace --rate 150 --duration 1m --blocks 10000 > trace.jsonl",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if len(plan.Triggers) > 0 {
				plan.ConfigureMix(&mix)
			}
			if err := mix.Validate(); err != nil {
				return cli.NewUsageError("%w", err)
			}
			return workload.Write(command.OutOrStdout(), mix)
		},
	}
	mix.AddFlags(command.Flags())
	plan.AddFlags(command.Flags())
	return command
}
