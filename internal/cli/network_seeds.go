package cli

import (
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/p2p/bootstrap"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// addSeedFlag adds --seed-node, and returns the function that applies it if it is given.
func addSeedFlag(command *cobra.Command) func(*network.Config) error {
	const name = "seed-node"
	texts := command.Flags().StringSlice(name, nil, "`PUBLIC_KEY@HOST:PORT` of each stable node through which programs with an old file find the mesh")
	return func(config *network.Config) error {
		if command.Flags().Changed(name) {
			config.Seeds = nil
		}
		if len(*texts) > network.MaxSeedCount {
			return NewUsageError("--%s has %d values, but must have at most %d", name, len(*texts), network.MaxSeedCount)
		}
		for _, text := range *texts {
			seed, err := network.ParseSeed(text)
			if err != nil {
				return NewUsageError("--%s: %w", name, err)
			}
			config.Seeds = append(config.Seeds, seed)
		}
		return nil
	}
}

// warnAboutSeeds reports the seeds whose names do not lead to one of the bootnodes, which are a whole crawl.
func warnAboutSeeds(command *cobra.Command, config *network.Config) {
	if len(config.Seeds) == 0 {
		command.PrintErrln("warning: the file lists no seeds, and its bootnodes will leave the mesh: add some with --seed-node")
	}
	var liveKeys sync.Map
	bootstrap.NewFinder(config).ResolveSeeds(command.Context(), func(seed wire.Contact) {
		if slices.Contains(config.Bootnodes, network.Bootnode{PublicKey: seed.PublicKey, Address: seed.Address}) {
			liveKeys.Store(seed.PublicKey, true)
		}
	})
	for _, seed := range config.Seeds {
		if _, isLive := liveKeys.Load(seed.PublicKey); !isLive {
			command.PrintErrf("warning: the crawl found no node with the key and address of seed %v\n", seed)
		}
	}
}
