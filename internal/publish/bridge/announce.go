package bridge

import (
	"context"
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
)

// StateCollector is the part of a signer.Collector that AnnounceRotations uses.
type StateCollector interface {
	CollectCheckpoint(ctx context.Context) (*signer.Signed, error)
	BuildState(signed *signer.Signed) (*commitment.State, error)
	GetFollowedTile(index uint64) ([]commitment.Hash, bool)
}

// AnnounceRotations delivers one checkpoint of collector, and with it the rotations
// that lead to its signers, unless the mesh's state already has rotationCount of them.
func AnnounceRotations(ctx context.Context, config *network.Config, wrapSocket func(transport.Socket) transport.Socket, collector StateCollector, rotationCount int) error {
	remote, err := openRemoteMesh(config, wrapSocket)
	if err != nil {
		return err
	}
	defer remote.closeSockets()
	remote.setTileGetter(collector.GetFollowedTile)
	nodes, err := remote.ListNodes(ctx)
	if err != nil {
		return err
	}
	if current, err := remote.FetchState(ctx, nodes); err == nil && len(current.Rotations()) >= rotationCount {
		return nil
	}
	signed, err := collector.CollectCheckpoint(ctx)
	if err != nil {
		return err
	}
	state, err := collector.BuildState(signed)
	if err != nil {
		return err
	}
	isAdopted := func(version wire.Version) bool {
		return version == wire.NewVersion(state.Version()) || version.IsNewerThan(state.Version())
	}
	if !confirmState(ctx, remote, nodes, state, isAdopted) {
		return fmt.Errorf("fewer than %d of %d nodes took the checkpoint", network.SavedCopies, len(nodes))
	}
	return nil
}
