package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/export"
	"github.com/nuvola-mesh/nuvola/network"
)

func newExportCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Write verified blocks to era1 or ere archives",
		Long: `Write verified, finalized blocks to era1 or ere archives, and print their paths.

An archive starts at a multiple of 8,192, so the range's start is rounded down.
Repeating an interrupted export keeps the archives that are complete.
If a block is unavailable, the error lists all gaps as arguments of 'nuvola bridge --range'.`,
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
		meshClient, err := openEpochClients(command.Context(), config, hooks, blocks)
		if err != nil {
			return err
		}
		defer meshClient.closeClients()
		options.First, options.Last, options.Progress = blocks.First, blocks.Last, command.ErrOrStderr()
		options.FindGaps = func(ctx context.Context, remaining units.BlockRange) ([]units.BlockRange, error) {
			auditor, err := openAuditor(command, networkFlag, hooks, 0)
			if err != nil {
				return nil, err
			}
			defer auditor.Close()
			return auditor.FindGaps(ctx, remaining, command.ErrOrStderr())
		}
		paths, err := export.Run(command.Context(), meshClient, options)
		for _, path := range paths {
			fmt.Fprintln(command.OutOrStdout(), path)
		}
		return err
	}
	return command
}

// epochClients gives each concurrent epoch its own client, and so its own socket and receiving goroutine.
type epochClients struct {
	*client.Client
	all []*client.Client
}

func openEpochClients(
	ctx context.Context, config *network.Config, hooks *Hooks, blocks units.BlockRange,
) (*epochClients, error) {
	epochCount := blocks.Last/era.EpochSize - blocks.First/era.EpochSize + 1
	clients := &epochClients{all: make([]*client.Client, min(epochCount, export.ConcurrentEpochCount))}
	var openings errgroup.Group
	for index := range clients.all {
		openings.Go(func() (err error) {
			clients.all[index], err = openExportClient(ctx, config, hooks, blocks.Last)
			return err
		})
	}
	if err := openings.Wait(); err != nil {
		clients.closeClients()
		return nil, err
	}
	clients.Client = clients.all[0]
	return clients, nil
}

func (c *epochClients) FetchRange(
	ctx context.Context, kind content.Kind, first, last uint64,
) iter.Seq2[*content.Piece, error] {
	return c.all[first/era.EpochSize%uint64(len(c.all))].FetchRange(ctx, kind, first, last)
}

func (c *epochClients) closeClients() {
	for _, opened := range c.all {
		if opened != nil {
			_ = opened.Close()
		}
	}
}

// openExportClient returns a client with the highest lease of the mesh. An export needs a checkpoint, so
// if that lease has expired, the client pins its root instead, provided that block lastNumber is under it.
func openExportClient(ctx context.Context, config *network.Config, hooks *Hooks, lastNumber uint64) (*client.Client, error) {
	meshClient, err := client.New(config, client.Options{LeaseFile: getLeaseFile(config), WrapSocket: hooks.WrapSocket})
	if err != nil {
		return nil, err
	}
	if err := meshClient.RefreshLease(ctx); err != nil {
		return nil, errors.Join(err, meshClient.Close())
	}
	lease := meshClient.GetPolicy().Lease
	if !lease.IsExpired(time.Now()) || lastNumber >= lease.Size() {
		return meshClient, nil
	}
	if err := meshClient.Close(); err != nil {
		return nil, err
	}
	root := client.PinnedRoot{Size: lease.Size(), Root: lease.Tree.Root()}
	return client.New(config, client.Options{PinnedRoot: &root, WrapSocket: hooks.WrapSocket})
}
