package node

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// gossipFanOut is the number of neighbors to which a node offers a new record.
	gossipFanOut = 8
	// gossipMeanCopies fixes the radius at that of a full network with 16 copies
	// on average. With the announced radius, every node with room would store every record.
	gossipMeanCopies  = 16
	gossipQueueLength = 4096
)

// gossiper implements neighborhood gossip. It is safe for concurrent use.
type gossiper struct {
	*node
	mutex  sync.Mutex
	queues map[wire.Contact]chan replication.Item
}

// forwardRecord offers a stored record to random peers whose radius covers it.
func (g *gossiper) forwardRecord(position uint64) {
	entry, isStored := g.archive.Find(position)
	if !isStored {
		return
	}
	radius := placement.MaxRadius / uint64(max(g.table.EstimateNetworkSize(time.Now()), gossipMeanCopies)) * gossipMeanCopies
	covering := g.table.ListContacts(func(peer *routing.Peer) bool { return peer.Position^position <= radius && peer.IsUsable(time.Now()) })
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, peer := range routing.SampleSlice(covering, gossipFanOut) {
		if g.queues[peer] == nil {
			g.queues[peer] = make(chan replication.Item, gossipQueueLength)
			go g.sendBatches(peer, g.queues[peer])
		}
		select {
		case g.queues[peer] <- g.archive.NewItem(entry):
		default:
		}
	}
}

func (g *gossiper) sendBatches(peer wire.Contact, queue chan replication.Item) {
	sender := &replication.Sender{Streams: g.streams, NetworkID: g.config.Network.ID, Throttle: func(ctx context.Context, byteCount int) error {
		return g.uplink.Wait(ctx, transport.PriorityBulk, transport.CountReplyBytes(byteCount))
	}}
	for first := range queue {
		batch := []replication.Item{first}
		for size := first.Describe().Size; len(queue) > 0 && len(batch) < wire.MaxOfferCount && size < replication.MaxBatchSize; {
			batch = append(batch, <-queue)
			size += batch[len(batch)-1].Describe().Size
		}
		_, _ = sender.Offer(g.ctx, peer, g.archive.GetState(), batch, true) // Gossip relies on redundancy, not on retries.
	}
}
