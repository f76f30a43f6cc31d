package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/lab/control"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

type replayFlags struct {
	config                              replay.Config
	factory                             replay.Factory
	shard                               workload.Shard
	traceFile, historyFile, profileFile string
	controlName                         string
	network                             *cli.NetworkFlag
	source                              *cli.SourceFlags
}

func newReplayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replay",
		Short: "Replay a trace open loop, record a history and print a summary",
		Long: `Replay a trace open loop, record a history and print a summary.

Every answer is compared with the source. For a devnet's network file, the source
flags default to that devnet's. Failed requests do not change the exit code; the
check command judges them. Ctrl-C completes the requests in flight.`,
		Example: "  nuvola-lab replay --trace trace.jsonl --history history.jsonl --link reference",
		Args:    cobra.NoArgs,
	}
	f := &replayFlags{network: cli.AddNetworkFlag(command), source: cli.AddSourceFlags(command)}
	flags := command.Flags()
	flags.StringVar(&f.traceFile, "trace", "", "trace `FILE` to read")
	flags.StringVar(&f.historyFile, "history", "", "history `FILE` to write")
	flags.DurationVar(&f.config.Timeout, "timeout", 0, "deadline of each request, from its scheduled time (default: the client's own timeout)")
	flags.Var(&f.shard, "shard", "replay only the clients whose value is i modulo n")
	flags.TimeVar(&f.config.StartAt, "start-at", time.Time{}, []string{time.RFC3339Nano}, "RFC 3339 `TIME` of trace time 0 (default: at once)")
	flags.DurationVar(&f.factory.MaxClockSkew, "clock-skew", 0, "largest random offset of a client's clock")
	flags.StringVar(&f.profileFile, "cpu-profile", "", "write a CPU profile to `FILE`")
	flags.StringVar(&f.factory.ClientType, "client-type", "",
		"`TYPE` of all clients: "+strings.Join(replay.ClientTypes, ", ")+" (default: a mix on the field link, and native on others)")
	flags.StringVar(&f.factory.SDKBundle, "sdk-bundle", "sdk/js/dist/nuvola.min.js", "`FILE` of the SDK for chromium and firefox")
	flags.IntVar(&f.factory.BrowserProcessCount, "browser-processes", 5, "run `N` chromium or firefox processes, each with one client at a time")
	flags.StringVar(&f.controlName, "control", "", "write the URL of a control listener, which adds delay and loss to all clients, to `PATH`.control")
	flags.BoolVar(&f.factory.HasCarrier, "carrier", false, "give the clients from 2^40 on one address, which a devnet's nodes see as public")
	addSourceAddressFlag(command, &f.factory)
	addFaultFlag(command, &f.config.FaultAt)
	addLinkFlag(command, &f.factory.Link)
	cli.RequireFlags(command, "trace", "history")
	isJSON := cli.AddJSONFlag(command)

	command.RunE = func(command *cobra.Command, _ []string) error {
		report, err := f.runReplay(command)
		if err == nil {
			err = printResult(command, *isJSON, report, report.FormatTable()+report.FormatTotals()+"\n")
		}
		return errors.Join(err, command.Context().Err())
	}
	return command
}

func (f *replayFlags) runReplay(command *cobra.Command) (report replay.Report, err error) {
	config := f.config
	if config.Timeout < 0 {
		return report, cli.NewUsageError("--timeout %s must not be negative", config.Timeout)
	}
	if f.factory.ClientType != "" && !slices.Contains(replay.ClientTypes, f.factory.ClientType) {
		return report, cli.NewUsageError("--client-type %q is not one of %s", f.factory.ClientType, strings.Join(replay.ClientTypes, ", "))
	}
	if f.factory.BrowserProcessCount < 1 {
		return report, cli.NewUsageError("--browser-processes %d must be positive", f.factory.BrowserProcessCount)
	}
	if isSameFile(f.traceFile, f.historyFile) {
		return report, cli.NewUsageError("--history %s would overwrite the trace", f.historyFile)
	}
	if config.Requests, err = workload.ReadFile(f.traceFile, f.shard); err != nil {
		return report, err
	}
	if config.Oracle, err = openOracle(command, f.network, f.source); err != nil {
		return report, err
	}
	defer config.Oracle.Close()
	f.factory.NetworkFile, config.NewClient = f.network.GetPath(), f.factory.NewClient
	config.CountProxyBytes = f.factory.CountProxyBytes
	if f.factory.Drivers, err = link.NewDrivers(replay.CountDrivers(config.Requests, f.factory.Link)); err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, f.factory.Close()) }()
	if err := f.factory.Start(); err != nil {
		return report, err
	}
	if f.controlName != "" {
		var injector control.Injector
		server, err := injector.StartServer(f.controlName)
		if err != nil {
			return report, err
		}
		defer server.Close()
		f.factory.Impairer = &injector.Impairer
	}
	if err := replay.ReserveHeap(command.Context(), config, &f.factory); err != nil {
		return report, err
	}
	if f.profileFile != "" {
		profile, err := os.Create(f.profileFile)
		if err != nil {
			return report, err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return report, err
		}
		defer pprof.StopCPUProfile()
	}
	historyFile, err := os.Create(f.historyFile)
	if err != nil {
		return report, err
	}
	config.History, config.Progress = historyFile, command.ErrOrStderr()
	report, err = replay.Run(command.Context(), config)
	return report, errors.Join(err, historyFile.Close())
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

func addSourceAddressFlag(command *cobra.Command, factory *replay.Factory) {
	command.Flags().TextVar(&factory.SourceAddress, "source-ip", netip.Addr{}, "`IP` address of this host, which selects the clients' region in a mesh of several hosts")
}

func addFaultFlag(command *cobra.Command, faultAt *time.Duration) {
	command.Flags().DurationVar(faultAt, "fault-at", 0, "also summarize before and after this trace time")
}

// openOracle opens the source of the selected network. The last initial block of
// an archive or endpoint counts as published when the network file was written.
func openOracle(command *cobra.Command, networkFlag *cli.NetworkFlag, sourceFlags *cli.SourceFlags) (*oracle.Oracle, error) {
	if _, err := networkFlag.Load(); err != nil {
		return nil, err
	}
	config, err := sourceFlags.Resolve(networkFlag.GetPath())
	if err != nil {
		return nil, err
	}
	if config.StartTime.IsZero() {
		if config.IsSynthetic() && config.BlockInterval > 0 {
			return nil, cli.NewUsageError("%s is not in a devnet's directory: pass the bridge's source flags, with --start-time for a synthetic ledger", networkFlag.GetPath())
		}
		info, err := os.Stat(networkFlag.GetPath())
		if err != nil {
			return nil, err
		}
		config.StartTime = info.ModTime()
	}
	return oracle.Open(command.Context(), config)
}

func printResult(command *cobra.Command, isJSON bool, value any, text string) error {
	if isJSON {
		return cli.PrintJSON(command, value)
	}
	_, err := fmt.Fprint(command.OutOrStdout(), text)
	return err
}
