package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/base/datadir"
	"github.com/nuvola-mesh/nuvola/internal/node"
)

func newDrainCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "drain",
		Short: "Hand a stopped node's content off to other nodes",
		Long: `Hand a stopped node's content off to other nodes, until its data directory fits
--cap. Run it before lowering a node's cap or leaving the mesh.`,
		Example: `  nuvola drain --network network.json --data-dir node --cap 1GB
  nuvola drain --network network.json --data-dir node`,
	}
	bindNodeFlags(command, hooks, "size to reach; 0 hands everything off", func(ctx context.Context, config node.Config) error {
		// A mistyped path or an empty mount point would become an empty node, which drains successfully.
		if _, err := os.Stat(filepath.Join(config.DataDirectory, datadir.MetadataFileName)); err != nil {
			return fmt.Errorf("data directory %s is not initialized: %w", config.DataDirectory, err)
		}
		catchBrokenPipes() // Only closing the directory restores the owner of its files.
		return node.Drain(ctx, config)
	})
	return command
}
