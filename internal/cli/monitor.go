package cli

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/audit/monitor"
	"github.com/nuvola-mesh/nuvola/internal/base/datadir"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

const (
	defaultMonitorListen = "127.0.0.1:8990"
	findingsFileName     = "findings.json"
	// Above maxMonitorInterval, the page and the alert rules take the monitor for stalled.
	minMonitorInterval, maxMonitorInterval = time.Second, 5 * time.Minute
)

// NewMonitorCommand returns the monitor command.
func NewMonitorCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "monitor",
		Short: "Watch whether the mesh still holds the whole history",
		Long: `Watch whether the mesh still holds the whole history.

Each round crawls the mesh and challenges a few blocks and tiles in every region
of the ID space. The monitor serves a page at /, Prometheus metrics at /metrics,
and at /lost-ranges the arguments for 'nuvola bridge --range'.

--once prints one round. Its exit code is 1 if it has found a record with fewer
than 8 copies, and 4 if it is cut off or could not check some records.`,
		Example: `  nuvola monitor --listen 127.0.0.1:8990
  nuvola monitor --once --json`,
		Args: cobra.NoArgs,
	}
	options := monitor.Options{Blocks: units.BlockRange{Last: units.NoLastBlock}}
	networkFlag := AddNetworkFlag(command)
	isJSON := AddJSONFlag(command)
	serving := monitor.ServeOptions{Logger: addLogFlag(command)}
	var dataDirectory, bridgeAddress string
	addDirectoryFlag(command, &dataDirectory, "data-dir", "",
		"directory in which to keep the lost ranges across restarts")
	addExpectedNodesFlag(command, &options.ExpectedNodeCount)
	flags := command.Flags()
	isOnce := flags.Bool("once", false, "print one round and exit")
	flags.StringVar(&serving.Listen, "listen", defaultMonitorListen, "`HOST:PORT` of the page and the metrics")
	flags.DurationVar(&serving.Interval, "interval", monitor.DefaultInterval, "time from one round's start to the next")
	flags.StringVar(&bridgeAddress, "after-bridge", "",
		"delay the first round while the bridge with metrics at `HOST:PORT` imports history")
	flags.Var(&options.Blocks, "range",
		"inclusive range of blocks that the mesh should hold; A- ends at the newest one")

	command.RunE = func(command *cobra.Command, _ []string) error {
		switch {
		case *isOnce && slices.ContainsFunc([]string{"listen", "interval", "data-dir", "after-bridge"}, flags.Changed):
			return NewUsageError("--listen, --interval, --data-dir and --after-bridge do not apply with --once")
		case *isJSON && !*isOnce:
			return NewUsageError("--json applies only with --once; a running monitor serves JSON at /status")
		case serving.Interval < minMonitorInterval || serving.Interval > maxMonitorInterval:
			return NewUsageError("--interval is %v, but must be between %v and %v",
				serving.Interval, minMonitorInterval, maxMonitorInterval)
		}
		if flags.Changed("after-bridge") {
			if _, _, err := net.SplitHostPort(bridgeAddress); err != nil {
				return NewUsageError("--after-bridge is %q, but must be HOST:PORT", bridgeAddress)
			}
			serving.BridgeStatusURL = "http://" + bridgeAddress + "/status"
		}
		if err := checkExpectedNodes(command, options.ExpectedNodeCount); err != nil {
			return err
		}
		config, err := networkFlag.Load()
		if err != nil {
			return err
		}
		if dataDirectory != "" {
			directory, err := datadir.Open(dataDirectory, devnet.RoleMonitor, config.ID)
			if err != nil {
				return err
			}
			defer directory.Close()
			serving.FindingsFile = directory.JoinPath(findingsFileName)
		}
		auditor, err := openAuditor(command, networkFlag, hooks, options.ExpectedNodeCount)
		if err != nil {
			return err
		}
		defer auditor.Close()
		if *isOnce {
			return printRound(command, monitor.New(auditor, config, options), *isJSON)
		}
		return monitor.New(auditor, config, options).Serve(command.Context(), serving)
	}
	return command
}

func printRound(command *cobra.Command, watcher *monitor.Monitor, isJSON bool) (err error) {
	report := watcher.RunRound(command.Context())
	if err := command.Context().Err(); err != nil {
		return err
	}
	if isJSON {
		err = PrintJSON(command, report)
	} else {
		_, err = fmt.Fprintln(command.OutOrStdout(), report)
	}
	if err != nil {
		return err
	}
	switch report.Status {
	case monitor.StatusSaved:
		return nil
	case monitor.StatusLost:
		return errors.New("records are lost: republish each lost range with 'nuvola bridge --range'")
	case monitor.StatusBelowSaved:
		return errors.New("records have fewer than 8 copies: if repair does not restore them, add nodes")
	case monitor.StatusCutOff:
		return fmt.Errorf("%w: %s", client.ErrUnavailable, cutOffAdvice)
	case monitor.StatusIncomplete:
		return fmt.Errorf("%w: %s", client.ErrUnavailable, report.Summarize())
	default:
		return fmt.Errorf("%w: %q", client.ErrUnavailable, report.Error)
	}
}
