package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

// This file holds what the two kinds of process group, devnet and fleet, share.

func addGroupDirectoryFlag(command *cobra.Command, directory *string, kind string) {
	addDirectoryFlag(command, directory, "dir", getDefaultDirectory(kind), "directory of the "+kind)
}

func addGroupFlags(command *cobra.Command, kind string) *devnet.Options {
	options := &devnet.Options{MinCap: devnet.DefaultMinCap, MaxCap: devnet.DefaultMaxCap}
	flags := command.Flags()
	addGroupDirectoryFlag(command, &options.Directory, kind)
	flags.IntVar(&options.NodeCount, "nodes", devnet.DefaultNodeCount, "run `N` nodes")
	flags.Var(units.SizeRange{Min: &options.MinCap, Max: &options.MaxCap}, "cap", "range from which each node's disk cap is drawn, or one size")
	flags.Var((*units.Rate)(&options.UploadLimit), "upload-limit", "upload limit of each node, such as 20Mbit or none")
	if command.Name() == "up" {
		addExpectedNodesFlag(command, &options.ExpectedNodeCount)
	}
	return options
}

// completeGroupOptions replaces the defaults in options with the stored options
// of an existing group, applies configure and validates the result.
func completeGroupOptions(command *cobra.Command, options *devnet.Options, configure func(*devnet.Options) error) error {
	stored, err := devnet.LoadOptions(options.Directory)
	if err == nil {
		if (stored.Fleet == nil) != (options.Fleet == nil) {
			return fmt.Errorf("%s is in use, and not by a %s: use another --dir", options.Directory, command.Parent().Name())
		}
		stored.Executable = "" // The binary may have moved or been upgraded.
		err = replaceDefaults(command.Flags(), func() { *options = stored })
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	options.Progress = command.ErrOrStderr()
	if configure != nil {
		if err := configure(options); err != nil {
			return err
		}
	}
	if err := options.Validate(); err != nil {
		return usageError{err}
	}
	return checkExpectedNodes(command, options.ExpectedNodeCount)
}

// replaceDefaults calls overwrite, which assigns to the variables behind flags,
// and then restores the values that were given on the command line.
func replaceDefaults(flags *pflag.FlagSet, overwrite func()) error {
	given := make(map[*pflag.Flag]string)
	flags.Visit(func(flag *pflag.Flag) { given[flag] = flag.Value.String() })
	overwrite()
	for flag, text := range given {
		if flag.Value.String() == text {
			continue
		}
		if err := flag.Value.Set(text); err != nil {
			return err
		}
	}
	return nil
}

// CatchSupervisorSignals keeps a closed pipe or a second
// Ctrl-C from ending this process before it has stopped its children.
func CatchSupervisorSignals(ctx context.Context) (context.Context, context.CancelFunc) {
	catchBrokenPipes()
	return signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
}

// catchBrokenPipes keeps a write to a closed standard output or error from ending the process.
func catchBrokenPipes() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

func newDownCommand(kind string) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "down",
		Short: "Stop the " + kind + "'s processes and keep their data",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			running, err := devnet.FindRunning(directory)
			if err == nil && len(running) == 0 {
				_, err = devnet.LoadOptions(directory) // Report a mistyped directory.
			}
			if err != nil {
				return err
			}
			command.PrintErrf("stopping %d processes\n", len(running))
			return devnet.Down(directory)
		},
	}
	addGroupDirectoryFlag(command, &directory, kind)
	return command
}

// processStatus is a manifest entry whose PID is current, or 0 if it is stopped.
type processStatus struct {
	devnet.Process
	IsRunning bool `json:"is_running"`
}

func newProcessStatusCommand(kind string) *cobra.Command {
	var directory string
	command := &cobra.Command{Use: "status", Short: "Show the " + kind + "'s processes", Args: cobra.NoArgs}
	addGroupDirectoryFlag(command, &directory, kind)
	isJSON := AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		manifest, err := devnet.LoadManifest(directory)
		if err != nil {
			return err
		}
		running, err := devnet.FindRunning(directory)
		if err != nil {
			return err
		}
		var statuses []processStatus
		for _, process := range manifest.Processes {
			process.PID = running[process.Name()]
			statuses = append(statuses, processStatus{Process: process, IsRunning: process.PID != 0})
		}
		if *isJSON {
			return PrintJSON(command, map[string]any{"rpc_url": manifest.RPCURL, "network_file": manifest.NetworkFile, "processes": statuses})
		}
		summary := fmt.Sprintf("%d of %d processes are running.", len(running), len(statuses))
		return printTable(command, append(formatProcessRows(statuses), []string{summary}))
	}
	return command
}

func formatProcessRows(statuses []processStatus) [][]string {
	rows := [][]string{{"NAME", "STATE", "PID", "ADDRESS", "CAP"}}
	for _, status := range statuses {
		state, pid, capText := "stopped", "-", "-"
		if status.IsRunning {
			state, pid = "running", strconv.Itoa(status.PID)
		}
		if status.Role == devnet.RoleNode {
			capText = units.FormatRoundedSize(status.CapBytes)
		}
		rows = append(rows, []string{status.Name(), state, pid, status.Address, capText})
	}
	return rows
}
