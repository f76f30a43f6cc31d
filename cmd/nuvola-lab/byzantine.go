package main

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/lab/byzantine"
	"github.com/nuvola-mesh/nuvola/internal/node"
)

// newNodeCommand returns the node command of nuvola with --behavior.
func newNodeCommand(hooks *cli.Hooks) *cobra.Command {
	command := cli.NewNodeCommand(hooks)
	var behavior byzantine.Behavior
	command.Flags().Var(&behavior, byzantine.BehaviorFlag, "way in which the node misbehaves, such as forge-payload or mute")
	configure := hooks.ConfigureNode
	hooks.ConfigureNode = func(config *node.Config) error {
		behavior.ConfigureNode(command.Context(), config)
		return configure(config)
	}
	return command
}
