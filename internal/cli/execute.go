// Package cli defines the commands of the nuvola binary, one per file, so that
// the test binary can reuse them. Commands only parse flags and wire packages.
// Results go to the command's standard output; logs and progress go to its
// standard error.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/client"
)

// Exit codes. Scripts depend on them.
const (
	exitSuccess         = 0
	exitFailure         = 1
	exitUsage           = 2
	exitNotYetAvailable = 3
	exitUnavailable     = 4
)

type usageError struct{ error }

// NewUsageError returns an error for which Execute exits with the usage code.
func NewUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// Execute runs root, prints its error and returns the exit code. SIGHUP or the first
// SIGINT or SIGTERM cancels the command's context; a second ends the process.
func Execute(root *cobra.Command) int {
	ctx := context.Background()
	// A closed terminal can send SIGHUP twice, so that never ends the process. It is ignored under nohup.
	if !signal.Ignored(syscall.SIGHUP) {
		var stopHangups context.CancelFunc
		ctx, stopHangups = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stopHangups()
	}
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	// Cobra's errors about flags and arguments have no type, but they all occur
	// before a command's RunE.
	hasStarted := false
	prepareCommands(root, &hasStarted)
	root.SilenceErrors, root.SilenceUsage = true, true
	command, err := root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return exitSuccess
	case !hasStarted:
		err = usageError{err}
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		err = errors.New("interrupted")
	}
	root.PrintErrf("%s: %v\n", root.Name(), err)
	exitCode := classifyError(err)
	if exitCode == exitUsage {
		root.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
	}
	return exitCode
}

func classifyError(err error) int {
	switch {
	case errors.As(err, new(usageError)):
		return exitUsage
	case errors.Is(err, client.ErrNotYetAvailable):
		return exitNotYetAvailable
	case errors.Is(err, client.ErrUnavailable):
		return exitUnavailable
	}
	return exitFailure
}

// prepareCommands makes each command set hasStarted when it runs, and makes a
// missing or unknown subcommand an error, which cobra does only for the root.
func prepareCommands(command *cobra.Command, hasStarted *bool) {
	for _, subcommand := range command.Commands() {
		prepareCommands(subcommand, hasStarted)
	}
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasStarted = true
			return run(command, arguments)
		}
	} else if !command.Runnable() {
		command.RunE = rejectMissingSubcommand
	}
}

func rejectMissingSubcommand(command *cobra.Command, arguments []string) error {
	var names []string
	for _, subcommand := range command.Commands() {
		if subcommand.IsAvailableCommand() {
			names = append(names, subcommand.Name())
		}
	}
	problem := "missing command"
	if len(arguments) > 0 {
		problem = fmt.Sprintf("unknown command %q", arguments[0])
	}
	return fmt.Errorf("%s: expected one of %s", problem, strings.Join(names, ", "))
}
