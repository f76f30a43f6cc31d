package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/network"
)

// foregroundPollInterval is how often a foreground devnet checks whether another
// command has stopped it. Each check reads the whole process table.
const foregroundPollInterval = 2 * time.Second

// NewDevnetCommand returns the devnet command. configure, which may be nil,
// edits the options of "devnet up" after its flags are parsed.
func NewDevnetCommand(configure func(*devnet.Options) error) *cobra.Command {
	command := &cobra.Command{Use: "devnet", Short: "Run a whole mesh on this machine"}
	command.AddCommand(newDevnetUpCommand(configure), newDownCommand("devnet"), newProcessStatusCommand("devnet"))
	return command
}

func newDevnetUpCommand(configure func(*devnet.Options) error) *cobra.Command {
	command := &cobra.Command{
		Use:   "up",
		Short: "Start signers, a bridge, nodes, an RPC endpoint and a monitor, and publish a source",
		Long: `Start 4 signers, a bridge, the nodes, an RPC endpoint and a monitor, each as its own
process, and publish the source. Without --detach, Ctrl-C stops them all.

On an existing directory, this starts that network's stopped processes with the
flags that created it. A higher --nodes adds nodes.`,
		Example: `  nuvola devnet up --detach
  nuvola devnet up --dir mainnet --nodes 64 --source era:./era1 --detach
  nuvola devnet up --dir dev --source rpc:http://127.0.0.1:8545 --confirmations 0 --chain-config genesis.json`,
		Args: cobra.NoArgs,
	}
	options := addGroupFlags(command, "devnet")
	command.Flags().IntVar(&options.BootnodeCount, "bootnodes", 0, "list `N` nodes in the network file (default: a quarter of the nodes, from 4 to 2,048)")
	options.Source.AddFlags(command.Flags())
	applyChainConfig := addChainConfigFlag(command)
	indexFrom := addIndexFlag(command, new(network.TransactionIndex))
	command.Flags().BoolVar(&options.HasMonitor, "monitor", true, "also run a monitor; --monitor=false omits it")
	isDetached := command.Flags().Bool("detach", false, "exit once all initial blocks are saved, and leave the processes running")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := completeGroupOptions(command, options, configure); err != nil {
			return err
		}
		if err := applyChainConfig(&options.ChainConfig); err != nil {
			return err
		}
		options.TransactionIndex = indexFrom.setting
		options.ReplacesIndex = command.Flags().Changed(indexFlagName)
		if !*isDetached && options.Wait == devnet.WaitUntilSaved {
			options.Wait = devnet.WaitIndefinitely
		}
		return runDevnet(command, *options, *isDetached)
	}
	return command
}

func runDevnet(command *cobra.Command, options devnet.Options, isDetached bool) error {
	ctx, stop := CatchSupervisorSignals(command.Context())
	defer stop()
	manifest, err := devnet.Up(ctx, options)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Network file: %s\nRPC endpoint: %s\n", manifest.NetworkFile, manifest.RPCURL)
	for _, process := range manifest.SelectRole(devnet.RoleMonitor) {
		fmt.Fprintf(command.OutOrStdout(), "Monitor: http://%s\n", process.Address)
	}
	if isDetached {
		return nil
	}
	command.PrintErrln("press Ctrl-C to stop the devnet")
	return stopOnCancellation(ctx, options.Directory)
}

// stopOnCancellation returns early if no process is left to stop.
func stopOnCancellation(ctx context.Context, directory string) error {
	for {
		select {
		case <-ctx.Done():
			return devnet.Down(directory)
		case <-time.After(foregroundPollInterval):
		}
		if running, err := devnet.FindRunning(directory); len(running) == 0 {
			return err
		}
	}
}
