package export

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/params"

	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
)

// selectNetworkName applies the default of NetworkName. It fails if an archive outside the range has another name, because geth reads only one.
func (e *exporter) selectNetworkName(ctx context.Context) error {
	epochs := slices.Sorted(maps.Keys(e.directory.pathsByEpoch))
	if e.NetworkName == "" {
		if len(epochs) > 0 {
			e.NetworkName, _ = splitFileName(e.directory.pathsByEpoch[epochs[0]][0])
		}
		// An earlier run may have failed to fetch the genesis block.
		if cmp.Or(e.NetworkName, defaultNetworkName) == defaultNetworkName {
			e.NetworkName = e.findNetworkName(ctx)
		}
	}
	for _, epoch := range epochs {
		for _, path := range e.directory.pathsByEpoch[epoch] {
			if name, _ := splitFileName(path); name != e.NetworkName && (epoch < e.First/era.EpochSize || epoch > e.Last/era.EpochSize) {
				return fmt.Errorf("cannot write archives named %q beside %s: geth refuses mixed names; include its blocks in the range to rename it", e.NetworkName, path)
			}
		}
	}
	return nil
}

// findNetworkName tolerates a missing genesis block, because a mesh may hold
// only a later range.
func (e *exporter) findNetworkName(ctx context.Context) string {
	genesis, err := e.fetchHeader(ctx, 0)
	if err != nil {
		e.printProgress("using the network name %q: %v", defaultNetworkName, err)
	} else if config := ethjson.FindChainConfig(genesis.Hash); config != nil {
		return cmp.Or(params.NetworkNames[config.ChainID.String()], defaultNetworkName)
	}
	return defaultNetworkName
}

func splitFileName(path string) (networkName, rest string) {
	networkName, rest, _ = strings.Cut(filepath.Base(path), "-")
	return networkName, rest
}

// renameArchive gives the archive at path the network name of this run, and returns its new path.
func (e *exporter) renameArchive(path string) (string, error) {
	name, rest := splitFileName(path)
	if name == e.NetworkName {
		return path, nil
	}
	newPath := filepath.Join(e.OutputDirectory, e.NetworkName+"-"+rest)
	return newPath, e.directory.moveArchive(path, newPath)
}
