package cli

import (
	"context"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
)

const (
	// A bridge waits indefinitely for a full mesh. These admit its start, and 18 copies of 67 kB at 20 Mbit/s.
	republishStartTimeout = 2 * time.Minute
	republishBlockTimeout = 500 * time.Millisecond
	// republishSkipTimeout admits reading the header of each block between the ranges.
	republishSkipTimeout = time.Millisecond
)

// deletionFlags are the flags of "audit" that say what --for-deletion does about short blocks, and what it stores.
type deletionFlags struct {
	command         *cobra.Command
	request         *audit.Request
	shouldRepublish bool
}

func addDeletionFlags(command *cobra.Command, request *audit.Request) *deletionFlags {
	f := &deletionFlags{command: command, request: request}
	flags := command.Flags()
	flags.BoolVar(&f.shouldRepublish, "republish", false,
		"with --for-deletion: publish the failing blocks from --source, and check them again")
	flags.DurationVar(&request.RepairTimeout, "repair-timeout", audit.DefaultRepairTimeout,
		"with --for-deletion: how long to wait for repair to restore blocks that are short of copies")
	flags.DurationVar(&request.VerdictLifetime, "valid-for", audit.DefaultVerdictLifetime,
		"with --for-deletion: how long the verdict of an epoch holds")
	addDirectoryFlag(command, &request.VerdictDirectory, "data-dir", getDefaultDirectory("audits"),
		"with --for-deletion: directory of the stored verdicts")
	return f
}

func (f *deletionFlags) checkValues() error {
	for _, name := range []string{"republish", "repair-timeout", "valid-for", "data-dir"} {
		if f.command.Flags().Changed(name) && !f.request.ForDeletion {
			return NewUsageError("--%s applies only with --for-deletion", name)
		}
	}
	if f.request.RepairTimeout < 0 {
		return NewUsageError("--repair-timeout is %v, but must not be negative", f.request.RepairTimeout)
	}
	if lifetime := f.request.VerdictLifetime; lifetime <= 0 || lifetime > audit.MaxVerdictLifetime {
		return NewUsageError("--valid-for is %v, but must be positive and at most %v",
			lifetime, audit.MaxVerdictLifetime)
	}
	return nil
}

// completeRequest sets the fields of a request whose Source is open.
func (f *deletionFlags) completeRequest(
	networkFlag *NetworkFlag, sourceFlags *SourceFlags, hooks *Hooks, expectedNodeCount int,
) error {
	sourceConfig, err := sourceFlags.Resolve(networkFlag.GetPath())
	if err != nil {
		return err
	}
	if f.request.SourceName, err = sourceConfig.GetIdentity(); err != nil || !f.shouldRepublish {
		return err
	}
	output := f.command.ErrOrStderr()
	config := bridge.Config{
		Source:            f.request.Source,
		ExpectedNodeCount: expectedNodeCount,
		Progress:          output,
		Logger:            slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelWarn})),
		WrapSocket:        hooks.WrapSocket,
	}
	config.Network, err = networkFlag.Load()
	f.request.Republish = func(ctx context.Context, failing []units.BlockRange) error {
		return republishRanges(ctx, config, failing)
	}
	return err
}

// republishRanges runs a bridge for the ascending ranges.
func republishRanges(ctx context.Context, config bridge.Config, ranges []units.BlockRange) error {
	config.SetRanges(ranges)
	timeout := republishStartTimeout + time.Duration(config.Last-config.First)*republishSkipTimeout
	for _, blocks := range ranges {
		timeout += time.Duration(blocks.Last-blocks.First+1) * republishBlockTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return bridge.Run(ctx, config)
}
