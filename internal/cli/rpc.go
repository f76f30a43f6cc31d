package cli

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/base/datadir"
	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpcproxy"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/txindex"
)

const (
	clientStateFileName      = "client-state"
	transactionIndexFileName = "transactions.db"
)

// NewRPCCommand returns the rpc command.
func NewRPCCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "rpc",
		Short: "Serve verified history on a local Ethereum JSON-RPC endpoint",
		Example: `  nuvola rpc --network network.json
  curl -H 'Content-Type: application/json' -d '{"jsonrpc":"2.0","id":1,"method":"eth_blockNumber"}' http://127.0.0.1:8545
  nuvola rpc --network network.json --upstream ws://127.0.0.1:8546 --index-transactions --data-dir rpcdata`,
		Args: cobra.NoArgs,
	}
	var dataDirectory, metricsListen string
	var shouldIndex bool
	var proxyOptions rpcproxy.Options
	options := rpc.Options{Version: formatVersion(), Logger: addLogFlag(command)}
	networkFlag, applyChainConfig := AddNetworkFlag(command), addChainConfigFlag(command)
	timeout := addTimeoutFlag(command, client.DefaultTimeout, "time limit of each fetch from the mesh; the default starts again while the piece keeps arriving")
	addDirectoryFlag(command, &dataDirectory, "data-dir", "", "directory in which to keep known peers and the transaction index")
	addMetricsFlag(command, &metricsListen, "none")
	confirmations := addConfirmationsFlag(command)
	openHints := addHintFlag(command)
	flags := command.Flags()
	flags.StringVar(&options.Listen, "listen", rpc.DefaultListen, "`HOST:PORT` of the endpoint")
	flags.StringSliceVar(&options.AllowedHosts, "allow-host", nil, "accept `NAME` in the Host header, besides localhost and IP addresses")
	flags.StringSliceVar(&options.AllowedOrigins, "allow-origin", nil, "accept cross-origin requests from `ORIGIN`")
	flags.StringVar(&proxyOptions.URL, "upstream", "", "forward what the mesh cannot answer to the full node at `URL` (HTTP, WebSocket or @FILE)")
	flags.StringSliceVar(&proxyOptions.Methods, "upstream-methods", []string{rpcproxy.DefaultMethods}, "`METHODS` that may be forwarded: names, NAMESPACE_* or default")
	flags.BoolVar(&proxyOptions.PreferUpstream, "prefer-upstream", false, "take all history that the upstream still has from it, unverified")
	flags.BoolVar(&shouldIndex, "index-transactions", false, "build an index of transaction hashes in --data-dir")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if shouldIndex && dataDirectory == "" {
			return NewUsageError("--index-transactions needs --data-dir")
		}
		if !flags.Changed("upstream") && (flags.Changed("upstream-methods") || proxyOptions.PreferUpstream) {
			return NewUsageError("--upstream-methods and --prefer-upstream need --upstream")
		}
		if flags.Changed("upstream") && flags.Changed("hint-url") {
			return NewUsageError("--hint-url and --upstream exclude each other: the upstream reports positions too")
		}
		config, err := networkFlag.Load()
		if err != nil {
			return err
		}
		if options.Hints, err = openHints(); err != nil {
			return err
		}
		networkChain, _ := ethjson.ParseChainConfig(config.ChainConfig) // --chain-config may replace an invalid one.
		if err := applyChainConfig(&config.ChainConfig); err != nil {
			return err
		}
		if options.ChainConfig, err = ethjson.ParseChainConfig(config.ChainConfig); err != nil {
			return err
		}
		options.IsNetworkChainID = networkChain != nil && networkChain.ChainID.Cmp(options.ChainConfig.ChainID) == 0
		clientOptions := client.Options{LeaseFile: getLeaseFile(config), Confirmations: confirmations, WrapSocket: hooks.WrapSocket}
		if dataDirectory != "" {
			directory, err := datadir.Open(dataDirectory, devnet.RoleRPC, config.ID)
			if err != nil {
				return err
			}
			defer directory.Close()
			clientOptions.StateFile = directory.JoinPath(clientStateFileName)
			if shouldIndex {
				if options.Index, err = txindex.Open(directory.JoinPath(transactionIndexFileName)); err != nil {
					return err
				}
				defer options.Index.Close()
			}
		}
		meshClient, err := client.New(config, clientOptions)
		if err != nil {
			return err
		}
		defer meshClient.Close()
		if flags.Changed("timeout") {
			options.Timeout = *timeout
		}
		var proxy *rpcproxy.Proxy
		if flags.Changed("upstream") {
			if proxy, err = rpcproxy.New(meshClient, proxyOptions); err != nil {
				return NewUsageError("%v", err)
			}
		}
		return serveRPC(command.Context(), meshClient, proxy, options, metricsListen)
	}
	return command
}

func serveRPC(ctx context.Context, meshClient *client.Client, proxy *rpcproxy.Proxy, options rpc.Options, metricsListen string) error {
	if metricsListen != "" {
		handler := httpio.NewStatusHandler(createClientRegistry(meshClient), func() any { return meshClient.GetStats() })
		server, err := httpio.StartServer(metricsListen, handler)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	group, ctx := errgroup.WithContext(ctx)
	if proxy != nil {
		options.Proxy = proxy
		group.Go(func() error { return proxy.Run(ctx) })
	}
	if options.Index != nil {
		group.Go(func() error {
			options.Index.FollowMesh(ctx, meshClient, options.Logger)
			return nil
		})
	}
	group.Go(func() error { return rpc.Run(ctx, meshClient, options) })
	return group.Wait()
}

func createClientRegistry(meshClient *client.Client) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	addCounter := func(name, help string, getValue func(client.Stats) uint64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help},
			func() float64 { return float64(getValue(meshClient.GetStats())) }))
	}
	addCounter("nuvola_client_rejected_total", "Replies that failed verification.", func(stats client.Stats) uint64 { return stats.RejectedCount })
	addCounter("nuvola_client_sent_bytes_total", "Bytes sent to the mesh.", func(stats client.Stats) uint64 { return stats.SentBytes })
	addCounter("nuvola_client_received_bytes_total", "Bytes received from the mesh.", func(stats client.Stats) uint64 { return stats.ReceivedBytes })
	return registry
}
