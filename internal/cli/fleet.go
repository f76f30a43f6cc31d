package cli

import (
	"cmp"
	"fmt"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
)

// NewFleetCommand returns the fleet command. configure, which may be nil, edits
// the options of "fleet init" and "fleet up" after their flags are parsed.
func NewFleetCommand(configure func(*devnet.Options) error) *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Run many nodes of a network on this host",
		Example: `  nuvola fleet init --network network.json --nodes 100 --listen-ip 192.0.2.10 > identities.txt
  nuvola network add-bootnodes --network network.json < identities.txt
  nuvola fleet up`,
	}
	initCommand := &cobra.Command{Use: "init", Short: "Create the nodes without starting them, and print their identities"}
	upCommand := &cobra.Command{
		Use:   "up",
		Short: "Start the nodes in the background",
		Long: `Start the nodes in the background, and exit once each of them answers.

On an existing directory, this starts the stopped nodes with the stored flags.
A higher --nodes adds nodes.`,
		Example: "  nuvola fleet up --network network.json --nodes 100 --cap 1GB-10GB --listen-ip 192.0.2.10 --first-port 9000",
	}
	command.AddCommand(
		bindFleetFlags(initCommand, configure, initFleet), bindFleetFlags(upCommand, configure, startFleet),
		newDownCommand("fleet"), newProcessStatusCommand("fleet"))
	return command
}

func bindFleetFlags(command *cobra.Command, configure func(*devnet.Options) error, run func(*cobra.Command, devnet.Options) error) *cobra.Command {
	var given devnet.FleetOptions
	options := addGroupFlags(command, "fleet")
	options.Fleet = &devnet.FleetOptions{FirstPort: defaultNodePort}
	networkFlag := AddNetworkFlag(command)
	flags := command.Flags()
	flags.TextVar(&given.ListenIP, "listen-ip", netip.Addr{}, "`IP` address on which the nodes listen (required for a new fleet)")
	flags.TextVar(&given.AdvertiseIP, "advertise-ip", netip.Addr{}, "`IP` address at which other hosts reach the nodes (default: --listen-ip)")
	flags.Uint16Var(&given.FirstPort, "first-port", defaultNodePort, "UDP `PORT` of the first node; the others follow it")
	flags.Uint64Var(&options.Source.Seed, "seed", 1, "seed `N` from which caps are drawn")

	applyGiven := func(options *devnet.Options) error {
		fleet := options.Fleet
		fleet.NetworkFile = cmp.Or(networkFlag.path, fleet.NetworkFile, networkFlag.GetPath())
		fleet.ListenIP, fleet.AdvertiseIP = cmp.Or(given.ListenIP, fleet.ListenIP), cmp.Or(given.AdvertiseIP, fleet.AdvertiseIP)
		if flags.Changed("first-port") {
			fleet.FirstPort = given.FirstPort
		}
		if configure == nil {
			return nil
		}
		return configure(options)
	}
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := completeGroupOptions(command, options, applyGiven); err != nil {
			return err
		}
		return run(command, *options)
	}
	return command
}

func initFleet(command *cobra.Command, options devnet.Options) error {
	identities, err := devnet.Init(command.Context(), options)
	for _, identity := range identities {
		fmt.Fprintln(command.OutOrStdout(), identity)
	}
	return err
}

func startFleet(command *cobra.Command, options devnet.Options) error {
	ctx, stop := CatchSupervisorSignals(command.Context())
	defer stop()
	manifest, err := devnet.Up(ctx, options)
	if err == nil {
		command.PrintErrf("%d nodes are running\n", len(manifest.Processes))
	}
	return err
}
