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
	var rateFactors []float64
	command := &cobra.Command{
		Use:     "trace",
		Short:   "Write a request trace, by default of the reference mix",
		Example: "  nuvola-lab trace --rate 150 --duration 1m --blocks 10000 > trace.jsonl",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if len(plan.Triggers) > 0 {
				plan.ConfigureMix(&mix)
			} else if err := mix.SetRateSteps(rateFactors); err != nil {
				return cli.NewUsageError("%w", err)
			}
			if err := mix.Validate(); err != nil {
				return cli.NewUsageError("%w", err)
			}
			return workload.Write(command.OutOrStdout(), mix)
		},
	}
	mix.AddFlags(command.Flags())
	plan.AddFlags(command.Flags())
	command.Flags().Float64SliceVar(&rateFactors, "rate-steps", nil, "`FACTORS` of --rate for equal parts of --duration, such as 1,2,3,1")
	command.MarkFlagsMutuallyExclusive("rate-steps", "trigger")
	return command
}
