package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/network"
)

// cutOffAdvice explains the failure of a command that observes the mesh without a quorum.
const cutOffAdvice = "this host is cut off from most of the mesh; retry once the partition has healed, " +
	"or if those nodes have left permanently, 15 minutes after that and with --expected-nodes"

func addExpectedNodesFlag(command *cobra.Command, nodeCount *int) {
	command.Flags().IntVar(nodeCount, "expected-nodes", 0,
		"take `N` for the size of the mesh, in place of the stored one or the network file's")
}

func checkExpectedNodes(command *cobra.Command, nodeCount int) error {
	if command.Flags().Changed("expected-nodes") && (nodeCount < network.SavedCopies || nodeCount > population.MaxNodeCount) {
		return NewUsageError("--expected-nodes is %d, but must be between %d and %d", nodeCount, network.SavedCopies, population.MaxNodeCount)
	}
	return nil
}
