package main

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/lab/check"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check [HISTORY...]",
		Short: "Judge histories and the nodes' disks against the promises P1 to P5",
		Long: `Judge histories and the nodes' disks against the promises P1 to P5.

For a devnet's network file, the source flags default to that devnet's, and its
data directories are sampled once. The exit code is 1 if a promise is violated.`,
		Example: `  nuvola-lab check --history history.jsonl
  nuvola-lab check --network network.json --source era:./era1 shard-*.jsonl`,
	}
	var input check.Input
	networkFlag, sourceFlags := cli.AddNetworkFlag(command), cli.AddSourceFlags(command)
	flags := command.Flags()
	flags.StringArrayVar(&input.HistoryFiles, "history", nil, "history `FILE`; may be repeated")
	flags.StringArrayVar(&input.SampleFiles, "samples", nil, "`FILE` of disk samples that a scenario kept, to use instead of the present disks")
	flags.Uint64Var(&input.SavedCount, "saved-blocks", 0, "the first `N` blocks are saved (default: the cursor of the devnet's running bridge)")
	addFaultFlag(command, &input.FaultAt)
	isJSON := cli.AddJSONFlag(command)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		input.HistoryFiles = append(input.HistoryFiles, arguments...)
		if len(input.HistoryFiles) == 0 {
			return cli.NewUsageError("expected at least one history file")
		}
		if input.Oracle, err = openOracle(command, networkFlag, sourceFlags); err != nil {
			return err
		}
		defer input.Oracle.Close()
		input.DevnetDirectory = filepath.Dir(networkFlag.GetPath())
		report, err := check.Run(command.Context(), input)
		if err != nil {
			return err
		}
		violated := report.Verdicts.ListViolated()
		if err := printResult(command, *isJSON, report, report.FormatReport()); err != nil || len(violated) == 0 {
			return err
		}
		return fmt.Errorf("violated promises: %s", strings.Join(violated, ", "))
	}
	return command
}
