package bridge

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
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
	offerSkippedTiles(ctx, remote, nodes, state, collector.GetFollowedTile)
	isAdopted := func(version wire.Version) bool {
		return version == wire.NewVersion(state.Version()) || version.IsNewerThan(state.Version())
	}
	if !confirmState(ctx, remote, nodes, state, isAdopted) {
		return fmt.Errorf("fewer than %d of %d nodes took the checkpoint", network.SavedCopies, len(nodes))
	}
	return nil
}

// offerSkippedTiles offers the tiles that state makes the median node skip to their closest
// nodes. Nodes of earlier releases take no tiles with a state, and look for them there.
func offerSkippedTiles(ctx context.Context, destination mesh, nodes []crawl.Node, state *commitment.State, getTile statesync.TileGetter) {
	version, found := findMedianVersion(nodes)
	if !found {
		return
	}
	nodes, batches := slices.Clone(nodes), map[wire.Contact][]replication.Item{}
	for _, skipped := range statesync.ListSkippedTiles(state, version, getTile) {
		item := replication.NewTileItem(skipped.Index, skipped.Hashes)
		position := item.Describe().ID.Position()
		slices.SortFunc(nodes, func(a, b crawl.Node) int { return cmp.Compare(a.Position^position, b.Position^position) })
		for _, node := range nodes[:min(len(nodes), 2*network.SavedCopies)] {
			batches[node.Contact] = append(batches[node.Contact], item)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	var offers sync.WaitGroup
	for peer, items := range batches {
		offers.Go(func() { _, _ = destination.OfferItems(ctx, peer, state, items) }) // Repair spreads any one copy.
	}
	offers.Wait()
}
