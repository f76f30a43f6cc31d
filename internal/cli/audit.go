package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

func newAuditCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Count the copies of blocks with storage challenges",
		Long: `Count the copies of blocks with storage challenges.

The exit code is 0 only if every checked block is saved. The report lists failing
ranges in the form that 'nuvola bridge --range' takes.

--for-deletion checks that a full node can delete the range. Every block must be
in a full tile of 256 final blocks under the lease's root, have the hash that
--source has, and have 12 independent copies:
1 per public address, 2 per subnet, and 1 on all private addresses together.
Most of the network file's expected_node_count, or of --expected-nodes, must answer.

It waits for repair to restore blocks that are short, and stores a verdict for
each epoch, so that repeating the command resumes it. It prints "safe to prune
through NUMBER:HASH" for the leading epochs that pass, even if later ones fail.`,
		Example: `  nuvola audit --sample 1000
  nuvola audit --range 0-8191 --for-deletion --source rpc:http://127.0.0.1:8545 --republish`,
		Args: cobra.NoArgs,
	}
	var request audit.Request
	networkFlag, isJSON := AddNetworkFlag(command), AddJSONFlag(command)
	blocks := units.BlockRange{Last: units.NoLastBlock}
	flags := command.Flags()
	flags.Var(&blocks, "range", "inclusive range of blocks; A- ends at the newest one")
	flags.IntVar(&request.SampleCount, "sample", 0, "check only `N` random blocks of the range")
	flags.BoolVar(&request.ForDeletion, "for-deletion", false, "check that the range can be deleted from --source, which it requires")
	flags.BoolVar(&request.IsRehearsal, "rehearsal", false, "with --for-deletion: accept dependent copies and a partial tile, as on a devnet")
	deletionFlags := addDeletionFlags(command, &request)
	var expectedNodeCount int
	addExpectedNodesFlag(command, &expectedNodeCount)
	sourceFlags := AddSourceFlags(command)
	sourceFlag := flags.Lookup("source")
	sourceFlag.DefValue = ""

	command.RunE = func(command *cobra.Command, _ []string) error {
		// An empty value, as from an unset variable, would select the synthetic ledger.
		hasSource := sourceFlag.Changed && sourceFlag.Value.String() != ""
		switch isSampled := flags.Changed("sample"); {
		case isSampled && request.ForDeletion:
			return NewUsageError("--for-deletion must check every block, so it refuses --sample")
		case isSampled && request.SampleCount < 1:
			return NewUsageError("--sample is %d, but must be at least 1", request.SampleCount)
		case request.ForDeletion && !hasSource:
			return NewUsageError("--for-deletion requires --source: the rpc:URL or era:DIRECTORY from which the blocks are to be deleted")
		case !request.ForDeletion && (sourceFlag.Changed || request.IsRehearsal):
			return NewUsageError("--source and --rehearsal apply only with --for-deletion")
		}
		if err := cmp.Or(checkExpectedNodes(command, expectedNodeCount), deletionFlags.checkValues()); err != nil {
			return err
		}
		auditor, err := openAuditor(command, networkFlag, hooks, expectedNodeCount)
		if err != nil {
			return err
		}
		defer auditor.Close()
		if request.ForDeletion {
			if request.Source, err = sourceFlags.Open(networkFlag.GetPath()); err != nil {
				return err
			}
			defer request.Source.Close()
			if err := deletionFlags.completeRequest(networkFlag, sourceFlags, hooks, expectedNodeCount); err != nil {
				return err
			}
		}
		request.First, request.Last, request.Progress = blocks.First, blocks.Last, command.ErrOrStderr()
		report, err := auditor.Audit(command.Context(), request)
		if errors.Is(err, audit.ErrNoExpectedSize) {
			return NewUsageError("%v: pass --expected-nodes, here or to 'nuvola network refresh'", err)
		}
		if errors.Is(err, audit.ErrOtherChain) {
			return fmt.Errorf("audit failed: %w; the network file is %s", err, networkFlag.GetPath())
		}
		if err != nil {
			return err
		}
		if *isJSON {
			err = PrintJSON(command, report)
		} else {
			_, err = fmt.Fprintln(command.OutOrStdout(), report)
		}
		if err == nil && !report.Passed {
			return explainFailedAudit(report)
		}
		return err
	}
	return command
}

func explainFailedAudit(report audit.Report) error {
	switch {
	case report.CutOff:
		return errors.New("audit failed: " + cutOffAdvice)
	case report.LeaseExpired && report.UncheckedCount > 0 && len(report.FailingRanges) == 0:
		return fmt.Errorf("audit incomplete: lease %d has expired, so only its first %d blocks are verifiable: "+
			"end --range at a full tile of those, or have 'nuvola network renew' run",
			report.LeaseVersion, report.LeasedCount)
	case report.ExpiredEpochCount > 0:
		return fmt.Errorf("audit incomplete: the verdicts of %d epochs expired before it ended: "+
			"repeat it with a shorter --range or a longer --valid-for", report.ExpiredEpochCount)
	case report.UncheckedCount > 0 && len(report.FailingRanges) == 0:
		return fmt.Errorf("audit incomplete: %d blocks or tiles could not be fetched or counted, and none was found missing; check this host's connection and repeat it", report.UncheckedCount)
	case report.ForDeletion && !report.Rehearsal && report.DependentCount > 0:
		return fmt.Errorf("audit failed: %d blocks have copies that are not independent: add nodes in other public subnets, or pass --rehearsal for a test mesh", report.DependentCount)
	case report.ForDeletion && report.CrowdedCount > 0:
		return fmt.Errorf("audit failed: chosen IDs surround %d blocks or tiles, and their copies do not count; keep the ranges that still fail after 'nuvola bridge --range'", report.CrowdedCount)
	case report.PartialTileCount > 0 && !report.Rehearsal && len(report.FailingRanges) == 0:
		return fmt.Errorf("audit failed: the last %d blocks can still lose their proofs, because their tile of 256 blocks is not full and final in the mesh: keep them, and end --range before them", report.PartialTileCount)
	case report.UnleasedCount > 0 && len(report.FailingRanges) == 0:
		return fmt.Errorf("audit failed: lease %d covers only the first %d blocks, and the others verify only while a lease is valid: "+
			"keep them and end --range before them, or have 'nuvola network renew' run", report.LeaseVersion, report.LeasedCount)
	}
	if report.ForDeletion {
		return errors.New("audit failed: add --republish, or republish each failing range with 'nuvola bridge --range'")
	}
	return errors.New("audit failed: republish each failing range with 'nuvola bridge --range'")
}

func openAuditor(command *cobra.Command, networkFlag *NetworkFlag, hooks *Hooks, expectedNodeCount int) (*audit.Auditor, error) {
	config, err := networkFlag.Load()
	if err != nil {
		return nil, err
	}
	return audit.New(command.Context(), config, audit.Options{LeaseFile: getLeaseFile(config), WrapSocket: hooks.WrapSocket, ExpectedNodeCount: expectedNodeCount})
}
