package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
)

func newRefreshCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "refresh",
		Short: "Update the network file's bootnodes and block count from a crawl",
		Long: `Crawl the mesh, replace the network file's bootnodes with live nodes spread over the
ID space, and record the ledger's length and the highest signer lease. Each saves
a new client round trips.

It also updates the number of nodes, which a deletion audit needs. The first time, that
takes --expected-nodes with an estimate. If under 60% of the recorded number answer, it
fails unless --expected-nodes gives the number that is left.

It lists up to 64 volunteers with long uptimes, for when no seed or entry node answers.
The seeds stay unless --seed-node is given. Each one that the crawl missed is reported.`,
		Example: "  nuvola network refresh --network network.json",
		Args:    cobra.NoArgs,
	}
	var expectedNodeCount int
	addExpectedNodesFlag(command, &expectedNodeCount)
	bindBootnodeUpdate(command, func(config *network.Config, _ []string) error {
		if err := checkExpectedNodes(command, expectedNodeCount); err != nil {
			return err
		}
		// The lease must come from the file's nodes, and not from those that a crawl has found.
		if err := refreshCommitment(command, config, hooks); err != nil {
			return err
		}
		nodes, err := crawlWithQuorum(command.Context(), config, hooks, expectedNodeCount)
		if err != nil {
			return err
		}
		recordSize(command, config, nodes, expectedNodeCount)
		replaceBootnodes(command, config, nodes)
		replaceStableNodes(config, nodes)
		return nil
	})
	return command
}

// recordSize needs a stated size, because the smaller side of a long partition looks like a mesh once its nodes
// have restarted.
func recordSize(command *cobra.Command, config *network.Config, nodes []crawl.Node, expectedNodeCount int) {
	size := population.SelectPanel(nodes, config.SubnetLimits).GetSize()
	if expectedNodeCount > 0 || config.ExpectedSize.NodeCount > 0 {
		config.ExpectedSize = size
		return
	}
	command.PrintErrf("recording no expected_node_count, which a deletion audit needs: "+
		"if about %d nodes are the whole mesh, repeat this with --expected-nodes %[1]d\n", size.NodeCount)
}

func crawlWithQuorum(ctx context.Context, config *network.Config, hooks *Hooks, expectedNodeCount int) ([]crawl.Node, error) {
	auditor, err := audit.New(ctx, new(*config), audit.Options{ExpectedNodeCount: expectedNodeCount, WrapSocket: hooks.WrapSocket})
	if err != nil {
		return nil, err
	}
	defer auditor.Close()
	nodes, err := auditor.Crawl(ctx)
	if err != nil {
		return nil, err
	}
	liveNodes, err := auditor.SelectLiveNodes(ctx, nodes)
	if err != nil {
		return nil, err
	}
	// The second check fails if the host's own link was down during the pings.
	if !auditor.CheckQuorum(ctx, nodes) || !auditor.CheckQuorum(ctx, liveNodes) {
		return nil, fmt.Errorf("%w: %s", client.ErrUnavailable, cutOffAdvice)
	}
	return liveNodes, nil
}

// replaceBootnodes bounds the weight of each address, because clients ask random bootnodes for leases.
func replaceBootnodes(command *cobra.Command, config *network.Config, nodes []crawl.Node) {
	config.Bootnodes = convertToBootnodes(nodes)
	warnAboutSeeds(command, config)
	config.Bootnodes = convertToBootnodes(population.ExcludeSurplus(nodes, config.SubnetLimits))
}

// replaceStableNodes omits the seeds, because the stable nodes stand in for them.
func replaceStableNodes(config *network.Config, nodes []crawl.Node) {
	volunteers := slices.DeleteFunc(slices.Clone(nodes), func(node crawl.Node) bool {
		isNode := func(seed network.Seed) bool { return seed.PublicKey == node.PublicKey }
		return slices.ContainsFunc(config.Seeds, isNode)
	})
	stable := crawl.SelectStableNodes(volunteers, network.MaxStableNodeCount, routing.SharedRandom)
	config.StableNodes = convertToBootnodes(stable)
}

func convertToBootnodes(nodes []crawl.Node) (bootnodes []network.Bootnode) {
	for _, node := range nodes {
		bootnodes = append(bootnodes, network.Bootnode{PublicKey: node.PublicKey, Address: node.Address})
	}
	return bootnodes
}

// refreshCommitment takes the highest lease that any seed or sampled node shows. It accepts a mesh to which nothing
// has been published yet.
func refreshCommitment(command *cobra.Command, config *network.Config, hooks *Hooks) error {
	mesh, err := lease.OpenMesh(new(*config), hooks.WrapSocket)
	if err != nil {
		return err
	}
	defer mesh.Close()
	sample := mesh.Query(command.Context())
	if err := errors.Join(command.Context().Err(), mesh.Signers.CheckConflict()); err != nil {
		return err
	}
	lease.RecordPolicy(config, mesh.Signers.GetPolicy())
	if warning := signer.NewLeaseStatus(config.Lease, time.Now()).Warning; warning != "" {
		command.PrintErrln(warning)
	}
	switch {
	case sample.Checkpoint == nil:
		command.PrintErrf(
			"keeping the block count %d: no node shows a checkpoint of the current signers\n",
			config.BlockCountHint,
		)
	case config.Lease == nil || !config.Lease.IsExpired(time.Now()):
		config.BlockCountHint = max(config.BlockCountHint, sample.Checkpoint.Size)
	}
	return nil
}
