package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/lab/multihost"
)

func addFaultTimeFlag(command *cobra.Command) *time.Time {
	return command.Flags().Time("at", time.Time{}, []string{time.RFC3339Nano}, "RFC 3339 `TIME` of the fault (default: at once)")
}

func checkShare(share float64) error {
	if share >= 0 && share <= 1 {
		return nil
	}
	return cli.NewUsageError("--share %g must be between 0 and 1", share)
}

func addSelectionFlags(command *cobra.Command) (getSelection func() multihost.Selection) {
	directory := addFleetFlag(command)
	onlyName := command.Flags().String("only", "", "consider only the node with this `NAME`, such as node-0")
	exceptName := command.Flags().String("except", "", "spare the node with this `NAME`")
	return func() multihost.Selection {
		return multihost.Selection{Directory: *directory, OnlyName: *onlyName, ExceptName: *exceptName}
	}
}

func newChurnCommand() *cobra.Command {
	command := &cobra.Command{Use: "churn", Short: "Replace random nodes of a fleet with empty ones, until interrupted", Args: cobra.NoArgs}
	getSelection := addSelectionFlags(command)
	share := command.Flags().Float64("share", 0.2, "fraction of the live nodes to replace per hour")
	command.PreRunE = func(*cobra.Command, []string) error { return checkShare(*share) }
	command.RunE = func(command *cobra.Command, _ []string) error {
		replacedCount, err := multihost.ChurnNodes(command.Context(), getSelection(), *share)
		command.PrintErrf("replaced %d nodes\n", replacedCount)
		return err
	}
	return command
}

func newSilenceCommand() *cobra.Command {
	command := &cobra.Command{Use: "silence", Short: "Pause random nodes of a fleet", Args: cobra.NoArgs}
	getSelection := addSelectionFlags(command)
	share := command.Flags().Float64("share", 0.3, "fraction of the live nodes to pause")
	at := addFaultTimeFlag(command)
	command.PreRunE = func(*cobra.Command, []string) error { return checkShare(*share) }
	command.RunE = func(command *cobra.Command, _ []string) error {
		pausedCount, err := multihost.SilenceNodes(command.Context(), getSelection(), *share, *at)
		command.PrintErrf("paused %d nodes\n", pausedCount)
		return err
	}
	return command
}

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{Use: "resume", Short: "Continue the paused nodes of a fleet", Args: cobra.NoArgs}
	directory := addFleetFlag(command)
	command.RunE = func(*cobra.Command, []string) error { return multihost.ResumeNodes(*directory) }
	return command
}

func newEraseCommand() *cobra.Command {
	command := &cobra.Command{Use: "erase", Short: "Replace all live nodes of a fleet with empty ones, and delete their data", Args: cobra.NoArgs}
	getSelection := addSelectionFlags(command)
	at := addFaultTimeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		erasedCount, err := multihost.EraseNodes(command.Context(), getSelection(), *at)
		command.PrintErrf("erased %d nodes\n", erasedCount)
		return err
	}
	return command
}
