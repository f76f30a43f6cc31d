package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/lab/scenario"
)

func newScenarioCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "scenario",
		Short:   "Run a load and fault scenario on real processes, and check the promises",
		Example: "  nuvola-lab scenario peak --nodes 500 --churn 20%",
	}
	for _, definition := range scenario.Catalog {
		command.AddCommand(newScenarioSubcommand(definition))
	}
	return command
}

func newScenarioSubcommand(definition scenario.Scenario) *cobra.Command {
	command := &cobra.Command{Use: definition.Name, Short: definition.Summary, Args: cobra.NoArgs}
	var options scenario.Options
	options.AddFlags(command.Flags(), definition)
	isJSON := cli.AddJSONFlag(command)

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := options.Validate(); err != nil {
			return cli.NewUsageError("%w", err)
		}
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		ctx, stop := cli.CatchSupervisorSignals(command.Context())
		defer stop()
		result, err := scenario.Run(ctx, definition, options)
		if err != nil {
			return err
		}
		if err := printResult(command, *isJSON, result, result.FormatReport()); err != nil || len(result.Misses) == 0 {
			return err
		}
		return fmt.Errorf("scenario %s missed: %s", definition.Name, strings.Join(result.Misses, "; "))
	}
	return command
}
