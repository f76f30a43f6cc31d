package main

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/lab/byzantine"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// newNodeCommand returns the node command of nuvola with --behavior and --behind-nat.
func newNodeCommand(hooks *cli.Hooks) *cobra.Command {
	command := cli.NewNodeCommand(hooks)
	var behavior byzantine.Behavior
	command.Flags().Var(&behavior, byzantine.BehaviorFlag, "way in which the node misbehaves, such as forge-payload or mute")
	isBehindNAT := command.Flags().Bool("behind-nat", false, "drop datagrams from addresses to which the node has not sent")
	configure := hooks.ConfigureNode
	hooks.ConfigureNode = func(config *node.Config) error {
		behavior.ConfigureNode(command.Context(), config)
		if *isBehindNAT {
			config.WrapSocket = func(socket transport.Socket) transport.Socket { return hooks.WrapSocket(byzantine.EmulateNAT(socket)) }
		}
		return configure(config)
	}
	return command
}
