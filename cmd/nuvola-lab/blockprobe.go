package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/lab/scenario"
)

func newBlockProbeCommand() *cobra.Command {
	command := &cobra.Command{Use: "new-blocks", Short: "Fetch each new block by hash, and print each fetch's ms beyond the link's transfer time", Args: cobra.NoArgs}
	networkFlag, sourceFlags := cli.AddNetworkFlag(command), cli.AddSourceFlags(command)
	var factory replay.Factory
	addLinkFlag(command, &factory.Link)
	addSourceAddressFlag(command, &factory)
	duration := command.Flags().Duration("duration", time.Minute, "time for which to wait for new blocks")
	firstClient := command.Flags().Int64("first-client", 0, "offset `N` of the clients' values, from which their links are drawn")
	command.RunE = func(command *cobra.Command, _ []string) error {
		source, err := openOracle(command, networkFlag, sourceFlags)
		if err != nil {
			return err
		}
		defer source.Close()
		factory.NetworkFile = networkFlag.GetPath()
		start := time.Now()
		samples, err := scenario.ProbeNewBlocks(command.Context(), source, &factory, *firstClient, func() bool { return time.Since(start) < *duration })
		for _, excessMs := range samples.ExcessesMs {
			fmt.Fprintf(command.OutOrStdout(), "%.0f\n", excessMs)
		}
		return err
	}
	return command
}
