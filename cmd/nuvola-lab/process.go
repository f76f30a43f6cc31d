package main

import (
	"crypto/sha256"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/byzantine"
	"github.com/nuvola-mesh/nuvola/internal/lab/control"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/scenario"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

func addLinkFlag(command *cobra.Command, config *netsim.Config) {
	command.Flags().Var(config, "link", "emulated link, such as rtt=80ms,jitter=10ms,loss=0.1%,uplink=20Mbit, reference, field, wifi, cellular or weak,queue=1s")
}

// newProcessCommand returns a command of nuvola with --link. A process with a
// data directory also gets a control listener.
func newProcessCommand(newCommand func(*cli.Hooks) *cobra.Command) *cobra.Command {
	var linkConfig netsim.Config
	var injector control.Injector
	var initialUptime time.Duration
	hooks := &cli.Hooks{Now: injector.Now, ConfigureNode: func(config *node.Config) error {
		config.Now, config.InitialUptime = injector.Now, initialUptime
		byzantine.EnableCensorship(config, injector.GetAccomplices)
		return nil
	}}
	command := newCommand(hooks)
	addLinkFlag(command, &linkConfig)
	if command.Name() == devnet.RoleNode {
		command.Flags().DurationVar(&initialUptime, scenario.InitialUptimeFlag, 0, "uptime with which the node first starts")
	}

	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		uplink, err := link.NewForProcess(drawProcessLink(command, linkConfig), rand.Uint64())
		if err != nil {
			return err
		}
		uplink.Impairer = &injector.Impairer
		hooks.WrapSocket = func(socket transport.Socket) transport.Socket {
			return uplink.WrapSocket(injector.WrapSocket(link.TranslateCarrier(socket)))
		}
		if command.Flags().Changed("data-dir") {
			dataDirectory := command.Flag("data-dir").Value.String()
			if control.HasRun(dataDirectory) {
				initialUptime = 0
			}
			server, err := injector.StartServer(dataDirectory)
			if err != nil {
				return err
			}
			defer server.Close()
		}
		return run(command, arguments)
	}
	return command
}

// drawProcessLink gives a node the same link at each start, drawn from the name of its data directory.
func drawProcessLink(command *cobra.Command, config netsim.Config) netsim.Config {
	if command.Name() == devnet.RoleNode {
		name := filepath.Base(command.Flag("data-dir").Value.String())
		// The fleets of all hosts use the same names.
		if listen, err := netip.ParseAddrPort(command.Flag("listen").Value.String()); err == nil && !listen.Addr().IsLoopback() {
			name += listen.Addr().String()
		}
		return config.DrawNodeLink(rand.New(rand.NewChaCha8(sha256.Sum256([]byte(name)))))
	}
	config, _ = config.DrawClientLink(rand.New(rand.NewPCG(rand.Uint64(), 0)))
	return config
}

// newGroupCommand returns the devnet or fleet command of nuvola with the lab's
// flags. Without any of them, an existing group keeps all their settings.
func newGroupCommand(newCommand func(configure func(*devnet.Options) error) *cobra.Command) *cobra.Command {
	var linkConfig netsim.Config
	var mix byzantine.Mix
	var nodeArguments, firstNodeArguments []string
	var isFaultGiven bool
	command := newCommand(func(options *devnet.Options) error {
		if isFaultGiven {
			scenario.ApplyLink(options, linkConfig)
			scenario.ApplyByzantine(options, mix)
			scenario.AddArguments(options, func(role string, index int) []string {
				switch {
				case role != devnet.RoleNode:
					return nil
				case index == 0:
					return slices.Concat(nodeArguments, firstNodeArguments)
				}
				return nodeArguments
			})
		}
		return nil
	})
	for _, subcommand := range command.Commands() {
		if flag := subcommand.Flag("monitor"); flag != nil {
			// The lab measures the cost of wallets and nodes, to which a monitor's requests would add.
			flag.DefValue = "false"
			flag.Usage = "also run a monitor"
			cobra.CheckErr(flag.Value.Set(flag.DefValue))
		}
		if subcommand.Flag("nodes") != nil {
			addLinkFlag(subcommand, &linkConfig)
			mix.AddFlag(subcommand.Flags())
			subcommand.Flags().StringArrayVar(&nodeArguments, "node-argument", nil, "append `ARGUMENT` to the command of every node")
			subcommand.Flags().StringArrayVar(&firstNodeArguments, "first-node-argument", nil, "append `ARGUMENT` to the command of node-0")
			subcommand.PreRun = func(*cobra.Command, []string) {
				isFaultGiven = slices.ContainsFunc([]string{"link", "byzantine", "node-argument", "first-node-argument"}, subcommand.Flags().Changed)
			}
		}
	}
	return command
}
