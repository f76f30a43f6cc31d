package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/export"
)

func newExportCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Write verified blocks to era1 or ere archives",
		Long: `Write verified, finalized blocks to era1 or ere archives, and print their paths.

An archive starts at a multiple of 8,192, so the range's start is rounded down.
Repeating an interrupted export keeps the archives that are complete.`,
		Example: "  nuvola export --range 0-16383 --format era1 --output-dir archives",
		Args:    cobra.NoArgs,
	}
	var options export.Options
	var blocks units.BlockRange
	networkFlag := AddNetworkFlag(command)
	command.Flags().Var(&blocks, "range", "inclusive range of blocks")
	format := command.Flags().String("format", "", "archive `FORMAT`: era1 or ere")
	command.Flags().StringVar(&options.NetworkName, "name", "", "`NAME` that starts each file name (default: that of the chain)")
	addDirectoryFlag(command, &options.OutputDirectory, "output-dir", "", "directory of the archives")
	completeFlag(command, "format", "era1", "ere")
	RequireFlags(command, "range", "format", "output-dir")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Format, err = era.ParseFormat(*format); err != nil {
			return usageError{err}
		}
		if blocks.Last == units.NoLastBlock {
			return NewUsageError("--range %s needs a last block", blocks)
		}
		config, err := networkFlag.Load()
		if err != nil {
			return err
		}
		meshClient, err := client.New(config, client.Options{RequiresWitnesses: true, RotationFile: getRotationFile(config), WrapSocket: hooks.WrapSocket})
		if err != nil {
			return err
		}
		defer func() { _ = meshClient.Close() }()
		options.PinRoot = func(root client.PinnedRoot) (export.Fetcher, error) {
			pinned, err := client.New(config, client.Options{PinnedRoot: &root, WrapSocket: hooks.WrapSocket})
			if err == nil {
				_ = meshClient.Close()
				meshClient = pinned
			}
			return meshClient, err
		}
		options.First, options.Last, options.Progress = blocks.First, blocks.Last, command.ErrOrStderr()
		paths, err := export.Run(command.Context(), meshClient, options)
		for _, path := range paths {
			fmt.Fprintln(command.OutOrStdout(), path)
		}
		return err
	}
	return command
}
