package bridge

import (
	"context"
	"fmt"

	"github.com/nuvola-mesh/nuvola/internal/signer"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// AnnounceRotations delivers one checkpoint of collector, and with it the rotations
// that lead to its signers, unless the mesh's state already has rotationCount of them.
func AnnounceRotations(ctx context.Context, config *network.Config, wrapSocket func(transport.Socket) transport.Socket, collector *signer.Collector, rotationCount int) error {
	remote, err := openRemoteMesh(config, wrapSocket)
	if err != nil {
		return err
	}
	defer remote.closeSockets()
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
