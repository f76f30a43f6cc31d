package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/reachability"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	defaultNodePort = 9000
	// portAttemptCount bounds the search for an unused default port. Larger
	// numbers of nodes on one host are a fleet.
	portAttemptCount = 100
	// minMonthlyUpload is far below what probes alone send, so a smaller size lacks its unit.
	minMonthlyUpload = 1_000_000
)

// NewNodeCommand returns the node command.
func NewNodeCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a volunteer node",
		Long: `Run a volunteer node, which stores and serves a share of the history.

Peers must be able to reach its UDP port. The data directory never exceeds --cap.`,
		Example: `  nuvola node --network network.json --data-dir node --cap 5GB
  nuvola node --network network.json --data-dir node --cap 5GB --listen 0.0.0.0:9000 --advertise 192.0.2.1:9000`,
	}
	httpListen := command.Flags().String("http-listen", "", "TCP `ADDRESS` at which to serve browsers over HTTP, as an entry node (default: none)")
	trustedProxies := command.Flags().StringSlice("trusted-proxies", nil, "comma-separated `PREFIXES` of proxies whose X-Forwarded-For is believed, besides loopback and private addresses")
	mapping := command.Flags().String("nat", "auto", "port mapping `METHOD`: auto (only if peers on the Internet cannot reach the node), none, upnp, pmp or pmp:ROUTER_IP")
	var gatewayCache units.Size
	command.Flags().Var(&gatewayCache, "gateway-cache",
		"memory for the pieces that browsers have fetched, such as 128MB on an entry node; 0 for 4MiB")
	var monthlyUpload units.Size
	command.Flags().Var(&monthlyUpload, "monthly-upload", "most bytes to send per calendar month (UTC), such as 300GB; 0 for no bound")
	bindNodeFlags(command, hooks, "most disk space that the data directory may use", func(ctx context.Context, config node.Config) (err error) {
		if config.PortMapping, err = reachability.ParsePortMapping(*mapping); err != nil {
			return NewUsageError("--nat: %w", err)
		}
		config.GatewayCacheSize = int(min(int64(gatewayCache), math.MaxInt))
		for _, text := range *trustedProxies {
			prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
			if err != nil {
				return NewUsageError("--trusted-proxies has %q, expected a prefix such as 192.0.2.0/24 or 192.0.2.1/32", text)
			}
			config.TrustedProxies = append(config.TrustedProxies, prefix)
		}
		config.HTTPListen, config.MonthlyUpload = strings.TrimSpace(*httpListen), int64(monthlyUpload)
		return node.Run(ctx, config)
	})
	command.PreRunE = func(*cobra.Command, []string) error {
		if monthlyUpload > 0 && monthlyUpload < minMonthlyUpload {
			return NewUsageError("--monthly-upload is %d bytes, expected 0 or at least 1MB: add a unit, as in 300GB", int64(monthlyUpload))
		}
		return nil
	}
	RequireFlags(command, "cap")
	command.AddCommand(newNodeInitCommand())
	return command
}

type nodeFunction func(context.Context, node.Config) error

func bindNodeFlags(command *cobra.Command, hooks *Hooks, capUsage string, run nodeFunction) {
	config := node.Config{Logger: addLogFlag(command), OwnsProcess: true}
	networkFlag := AddNetworkFlag(command)
	addNodeDirectoryFlag(command, &config.DataDirectory)
	addMetricsFlag(command, &config.MetricsListen, "loopback, with the port number of --listen")
	addExpectedNodesFlag(command, &config.ExpectedNodeCount)
	flags := command.Flags()
	flags.Var((*units.Size)(&config.Cap), "cap", capUsage)
	flags.Var((*addressFlag)(&config.Listen), "listen", fmt.Sprintf("UDP address (default: all interfaces, on the first unused port from %d)", defaultNodePort))
	flags.Var((*addressFlag)(&config.Advertise), "advertise", "UDP address at which peers reach this node, if it differs from --listen")
	flags.Var((*units.Rate)(&config.UploadLimit), "upload-limit", "ceiling of the upload rate, which the node learns, such as 20Mbit, 2MB/s or none")

	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := checkExpectedNodes(command, config.ExpectedNodeCount); err != nil {
			return err
		}
		if os.Getenv("GOMAXPROCS") == "" {
			// A node needs about 1% of a core. A second thread only adds a wakeup to each request.
			runtime.GOMAXPROCS(1)
		}
		if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate=") {
			runtime.MemProfileRate = 0 // The heap profiler's table takes 0.5 MB.
		}
		removeOtherCommands(command)
		if config.Network, err = networkFlag.Load(); err != nil {
			return err
		}
		config.WrapSocket = hooks.WrapSocket
		if hooks.ConfigureNode != nil {
			if err := hooks.ConfigureNode(&config); err != nil {
				return err
			}
		}
		return runOnUnusedPorts(command.Context(), config, run)
	}
}

// removeOtherCommands makes the flags of the root's other commands collectable. They take up to 0.3 MB.
func removeOtherCommands(running *cobra.Command) {
	root := running.Root()
	for _, command := range root.Commands() {
		if command != running {
			root.RemoveCommand(command)
		}
	}
}

// runOnUnusedPorts moves a default port to the next number while it is in use.
// Ports that the user gave stay fixed. It retries run rather than probing first,
// because nodes that start at the same time would all find the same port unused.
func runOnUnusedPorts(ctx context.Context, given node.Config, run nodeFunction) (err error) {
	var udpOffset, metricsOffset uint16
	for range portAttemptCount {
		config := given
		if !given.Listen.IsValid() {
			config.Listen = netip.AddrPortFrom(netip.IPv4Unspecified(), cmp.Or(given.Advertise.Port(), defaultNodePort)+udpOffset)
		}
		if given.MetricsListen == "" {
			config.MetricsListen = devnet.DeriveMetricsAddress(netip.AddrPortFrom(config.Listen.Addr(), config.Listen.Port()+metricsOffset)).String()
		}
		err = run(ctx, config)
		switch protocol := findProtocolInUse(err); {
		case protocol == "udp" && !given.Listen.IsValid() && !given.Advertise.IsValid():
			udpOffset++
		case protocol == "tcp" && given.MetricsListen == "":
			metricsOffset++
		default:
			return err
		}
	}
	return err
}

// findProtocolInUse returns "udp" or "tcp" if err reports a port in use.
func findProtocolInUse(err error) string {
	const windowsAddressInUse = syscall.Errno(10048) // WSAEADDRINUSE
	listenError, ok := errors.AsType[*net.OpError](err)
	if !ok || !errors.Is(err, syscall.EADDRINUSE) && !errors.Is(err, windowsAddressInUse) {
		return ""
	}
	return strings.TrimRight(listenError.Net, "46")
}

func addNodeDirectoryFlag(command *cobra.Command, directory *string) {
	addDirectoryFlag(command, directory, "data-dir", "", "directory of the node's key and content")
	RequireFlags(command, "data-dir")
}

func newNodeInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "init",
		Short:   "Create a node's key, unless it exists, and print its identity",
		Long:    "Create a node's key, unless it exists, and print its identity in the form that\n'nuvola network add-bootnodes' reads.",
		Example: "  nuvola node init --network network.json --data-dir node --advertise 192.0.2.1:9000",
		Args:    cobra.NoArgs,
	}
	var directory string
	var address netip.AddrPort
	networkFlag := AddNetworkFlag(command)
	addNodeDirectoryFlag(command, &directory)
	command.Flags().Var((*addressFlag)(&address), "advertise", "UDP address at which peers will reach the node")
	RequireFlags(command, "advertise")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if _, err := network.ParseBootnode(network.Bootnode{Address: address}.String()); err != nil {
			return NewUsageError("--advertise: %w", err)
		}
		config, err := networkFlag.Load()
		if err != nil {
			return err
		}
		publicKey, err := node.InitDataDirectory(directory, config.ID, math.MaxInt64)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), network.Bootnode{PublicKey: [32]byte(publicKey), Address: address})
		}
		return err
	}
	return command
}
