package statesync

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// Gossip brings a lease to a node that has minLeasePeerCount peers with root keys. One with fewer also asks a seed.
	minLeasePeerCount = 8
	// leasePollInterval is how often it does so. 50,000 such nodes send each of 8 seeds 10 requests per second.
	leasePollInterval = 10 * time.Minute
	// minLeaseSearchInterval bounds the requests that checkpoints of unknown signers cause.
	minLeaseSearchInterval = 10 * time.Second
)

// SearchLeases finds the leases that gossip does not bring while most nodes have no root keys, until ctx ends. Such
// nodes pass on a rotation without its lease, which this node then needs for every further checkpoint.
// listSeeds must return when its context ends.
func (s *Syncer) SearchLeases(ctx context.Context, listSeeds func(context.Context) []wire.Contact) {
	for s.keeper.GetLeaseVersion() > 0 {
		hasUnknownSigners := false
		select {
		case <-ctx.Done():
			return
		case <-s.unknownSigners:
			hasUnknownSigners = true
		case <-time.After(leasePollInterval):
		}
		s.searchLease(ctx, hasUnknownSigners, listSeeds)
		timing.Sleep(ctx, minLeaseSearchInterval)
	}
}

func (s *Syncer) searchLease(
	ctx context.Context,
	hasUnknownSigners bool,
	listSeeds func(context.Context) []wire.Contact,
) {
	ctx, cancel := context.WithTimeout(ctx, minLeaseSearchInterval)
	defer cancel()
	now := time.Now()
	peers := s.table.ListContacts(
		func(peer *routing.Peer) bool { return peer.IsUsable(now) && peer.Status.LeaseVersion > 0 },
	)
	var asked []wire.Contact
	if len(peers) < minLeasePeerCount {
		asked = routing.SampleSlice(listSeeds(ctx), 1)
	}
	if hasUnknownSigners {
		asked = append(asked, routing.SampleSlice(peers, 1)...)
	}
	var pulls sync.WaitGroup
	for _, peer := range asked {
		pulls.Go(func() { s.pullFromPeer(ctx, s.peerQueue, peer, true) })
	}
	pulls.Wait()
}

// reportUnknownSigners does not block.
func (s *Syncer) reportUnknownSigners() {
	select {
	case s.unknownSigners <- struct{}{}:
	default:
	}
}
