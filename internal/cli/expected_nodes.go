package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/population"
	"github.com/nuvola-mesh/nuvola/network"
)

func addExpectedNodesFlag(command *cobra.Command, nodeCount *int) {
	command.Flags().IntVar(nodeCount, "expected-nodes", 0, "after a permanent loss of most nodes, take `N` for the size of the mesh; pass it for one start only")
}

func checkExpectedNodes(command *cobra.Command, nodeCount int) error {
	if command.Flags().Changed("expected-nodes") && (nodeCount < network.SavedCopies || nodeCount > population.MaxNodeCount) {
		return NewUsageError("--expected-nodes is %d, but must be between %d and %d", nodeCount, network.SavedCopies, population.MaxNodeCount)
	}
	return nil
}
