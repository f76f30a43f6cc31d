package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/units"
)

func newAuditCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Count the copies of blocks with storage challenges",
		Long: `Count the copies of blocks with storage challenges.

The exit code is 0 only if every checked block is saved. The report lists failing
ranges in the form that 'nuvola bridge --range' takes.`,
		Example: `  nuvola audit --sample 1000
  nuvola audit --range 0-8191 --for-deletion --json`,
		Args: cobra.NoArgs,
	}
	var request audit.Request
	networkFlag, isJSON := AddNetworkFlag(command), AddJSONFlag(command)
	blocks := units.BlockRange{Last: units.NoLastBlock}
	flags := command.Flags()
	flags.Var(&blocks, "range", "inclusive range of blocks; A- ends at the newest one")
	flags.IntVar(&request.SampleCount, "sample", 0, "check only `N` random blocks of the range")
	flags.BoolVar(&request.ForDeletion, "for-deletion", false, "require every block to be final and at the target count, so that a full node can delete it")

	command.RunE = func(command *cobra.Command, _ []string) error {
		switch isSampled := flags.Changed("sample"); {
		case isSampled && request.ForDeletion:
			return NewUsageError("--for-deletion must check every block, so it refuses --sample")
		case isSampled && request.SampleCount < 1:
			return NewUsageError("--sample is %d, but must be at least 1", request.SampleCount)
		}
		auditor, err := openAuditor(command, networkFlag, hooks)
		if err != nil {
			return err
		}
		defer auditor.Close()
		request.First, request.Last, request.Progress = blocks.First, blocks.Last, command.ErrOrStderr()
		report, err := auditor.Audit(command.Context(), request)
		if err != nil {
			return err
		}
		if *isJSON {
			err = PrintJSON(command, report)
		} else {
			_, err = fmt.Fprintln(command.OutOrStdout(), report)
		}
		if err == nil && !report.Passed {
			return errors.New("audit failed: republish each failing range with 'nuvola bridge --range'")
		}
		return err
	}
	return command
}

func openAuditor(command *cobra.Command, networkFlag *NetworkFlag, hooks *Hooks) (*audit.Auditor, error) {
	config, err := networkFlag.Load()
	if err != nil {
		return nil, err
	}
	return audit.New(command.Context(), config, audit.Options{WrapSocket: hooks.WrapSocket})
}
