package main

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/lab/multihost"
	"github.com/nuvola-mesh/nuvola/internal/lab/scrape"
)

func newHostCommand() *cobra.Command {
	command := &cobra.Command{Use: "host", Short: "Run the steps of a test on many hosts; see scripts/standin.sh"}
	command.AddCommand(newLinkCommand(), newMonitorCommand(), newSettleCommand(), newChurnCommand(), newSilenceCommand(), newCensusCommand(), newReduceCommand(), newMergeCommand(),
		newInjectCommand(), newTimelineCommand(), newJudgeCommand(), newBlockProbeCommand(), newSpeedCommand(), newJoinedCommand(), newCoordinateCommand(),
		newResumeCommand(), newEraseCommand())
	return command
}

func addFleetFlag(command *cobra.Command) *string {
	directory := command.Flags().String("dir", "", "`DIRECTORY` of the fleet")
	cli.RequireFlags(command, "dir")
	return directory
}

// bindLedger makes command call run with the source and its value of --blocks.
func bindLedger(command *cobra.Command, run func(ledger source.Source, blockCount uint64) error) *cobra.Command {
	networkFlag, sourceFlags := cli.AddNetworkFlag(command), cli.AddSourceFlags(command)
	cli.RequireFlags(command, "blocks")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := sourceFlags.Resolve(networkFlag.GetPath())
		if err != nil {
			return err
		}
		ledger, err := config.Open(command.Context())
		if err != nil {
			return err
		}
		defer ledger.Close()
		return run(ledger, config.BlockCount)
	}
	return command
}

func newLinkCommand() *cobra.Command {
	command := &cobra.Command{Use: "link", Short: "Fill the --hash-cache of a synthetic ledger", Args: cobra.NoArgs}
	return bindLedger(command, func(ledger source.Source, blockCount uint64) error {
		_, _, err := ledger.ReadHashes(command.Context(), 0, int(blockCount))
		return err
	})
}

func newSpeedCommand() *cobra.Command {
	command := &cobra.Command{Use: "speed", Short: "Print the key agreements per second of all cores", Args: cobra.NoArgs}
	duration := command.Flags().Duration("duration", 5*time.Second, "`TIME` of the measurement")
	command.Run = func(command *cobra.Command, _ []string) {
		fmt.Fprintln(command.OutOrStdout(), multihost.MeasureSpeed(*duration))
	}
	return command
}

func newCensusCommand() *cobra.Command {
	command := &cobra.Command{Use: "census", Short: "Print which pieces a fleet's disks hold", Args: cobra.NoArgs}
	directory := addFleetFlag(command)
	verifiesChecksums := command.Flags().Bool("verify", false, "read every record, and count only the intact ones")
	return bindLedger(command, func(ledger source.Source, blockCount uint64) error {
		census, err := multihost.TakeCensus(command.Context(), *directory, ledger, blockCount, *verifiesChecksums)
		if err != nil {
			return err
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(census)
	})
}

func newMonitorCommand() *cobra.Command {
	command := &cobra.Command{Use: "monitor", Short: "Print a fleet's resource use every 10 s, until interrupted", Args: cobra.NoArgs}
	directory := addFleetFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return multihost.MonitorFleet(command.Context(), *directory, command.OutOrStdout())
	}
	return command
}

func newJoinedCommand() *cobra.Command {
	command := &cobra.Command{Use: "joined", Short: "Wait until a fleet's nodes have joined the mesh", Args: cobra.NoArgs}
	directory := addFleetFlag(command)
	timeout := command.Flags().Duration("timeout", 5*time.Minute, "longest `TIME` to wait")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		return multihost.WaitUntilJoined(ctx, *directory)
	}
	return command
}

func newSettleCommand() *cobra.Command {
	command := &cobra.Command{Use: "settle", Short: "Wait until a fleet's nodes have their near copies, slots and recent headers", Args: cobra.NoArgs}
	directory := addFleetFlag(command)
	timeout := command.Flags().Duration("timeout", scrape.NearCopyTimeout, "longest `TIME` to wait")
	command.RunE = func(command *cobra.Command, _ []string) error {
		manifest, err := devnet.LoadManifest(*directory)
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), scrape.WaitForNearCopies(command.Context(), manifest.SelectRole(devnet.RoleNode), *timeout,
				"nuvola_slot_blocks_missing", "nuvola_recent_headers_missing"))
		}
		return err
	}
	return command
}

func newReduceCommand() *cobra.Command {
	command := &cobra.Command{Use: "reduce HISTORY", Short: "Print a history as mergeable latency histograms", Args: cobra.ExactArgs(1)}
	startAt := command.Flags().Time("start-at", time.Time{}, []string{time.RFC3339Nano}, "RFC 3339 `TIME` of trace time 0")
	cli.RequireFlags(command, "start-at")
	var faultAt time.Duration
	addFaultFlag(command, &faultAt)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		latencies, err := multihost.ReduceHistory(arguments[0], *startAt, faultAt)
		if err != nil {
			return err
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(latencies)
	}
	return command
}

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{Use: "merge DIRECTORY...", Short: "Combine the results of one step from all hosts", Args: cobra.MinimumNArgs(1)}
	isJSON := cli.AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, directories []string) error {
		report, err := multihost.Merge(directories)
		if err != nil {
			return err
		}
		return printResult(command, *isJSON, report, report.FormatReport())
	}
	return command
}
