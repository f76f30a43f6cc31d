package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
)

// NewBridgeCommand returns the bridge command.
func NewBridgeCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "bridge",
		Short: "Publish a source's blocks to the mesh",
		Long: `Publish a source's blocks to the mesh.

With --range A-B the bridge exits once those blocks are saved; otherwise it
follows the source. With --data-dir it resumes where it stopped; otherwise it
offers every block again, and nodes accept those that they lack.
For a devnet's network file, the source flags default to that devnet's.

Bridges with --part 0/N to N-1/N share one range. With --peers they take over
the work of slow and dead ones, and each exits once the whole range is saved.
Without it, the range is saved once all have exited with 0.

A bridge that reaches under 60% of the mesh is cut off: it sends blocks, but
reports none as saved. With over 50% that ends after 15 minutes; with fewer it
needs --expected-nodes.`,
		Example: `  nuvola bridge --network network.json --source rpc:http://127.0.0.1:8545 --data-dir bridge
  nuvola bridge --network network.json --source era:./era1 --range 8192-16383
  nuvola bridge --network network.json --source era:./era1 --range 0-15537393 --part 0/2 \
    --metrics-listen :9200 --peers http://192.0.2.1:9200,http://192.0.2.2:9200`,
		Args: cobra.NoArgs,
	}
	config := bridge.Config{Logger: addLogFlag(command)}
	networkFlag, sourceFlags := AddNetworkFlag(command), AddSourceFlags(command)
	ranges := units.RangeList{{Last: units.NoLastBlock}}
	command.Flags().Var(&ranges, "range", "inclusive range of blocks to publish, or several with commas; A- follows the source from block A")
	command.Flags().Var(&config.Part, "part", "publish part I, or parts I-J, of N equal parts of the ID space, counted from 0")
	command.Flags().BoolVar(&config.Forwards, "forward", true,
		"send 2 copies of each old block, and let their owners pass it on; false sends every copy")
	command.Flags().StringSliceVar(&config.PeerURLs, "peers", nil,
		"trusted `URLS` of --metrics-listen of the bridges that share --range, with commas")
	addDirectoryFlag(command, &config.DataDirectory, "data-dir", "", "directory of the bridge's cursor")
	addExpectedNodesFlag(command, &config.ExpectedNodeCount)
	addMetricsFlag(command, &config.MetricsListen, "none")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := checkExpectedNodes(command, config.ExpectedNodeCount); err != nil {
			return err
		}
		if config.Network, err = networkFlag.Load(); err != nil {
			return err
		}
		if config.Source, err = sourceFlags.openWithRetry(networkFlag.GetPath(), config.DataDirectory, config.Logger); err != nil {
			return err
		}
		defer config.Source.Close()
		config.SetRanges(ranges)
		config.Progress, config.WrapSocket = command.ErrOrStderr(), hooks.WrapSocket
		return bridge.Run(command.Context(), config)
	}
	return command
}
