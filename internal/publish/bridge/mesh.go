package bridge

import (
	"context"
	"math/bits"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// socketCount sockets send in parallel. Each serializes its writes, and has at
// most one connection to a peer.
const socketCount = 16

// checkpointFetchTimeout bounds how long an unreachable mesh delays a checkpoint.
const checkpointFetchTimeout = 3 * time.Second

// mesh is all the I/O between a bridge and the nodes.
type mesh interface {
	population.Pinger
	ListNodes(ctx context.Context) ([]crawl.Node, error)
	FetchState(ctx context.Context, nodes []crawl.Node) (*commitment.State, error)
	FetchCheckpoint(ctx context.Context) (*commitment.Checkpoint, error)
	FetchTile(ctx context.Context, index uint64) ([]commitment.Hash, error)
	FetchBlock(ctx context.Context, hash ledger.Hash) (ledger.Block, error)
	OfferItems(ctx context.Context, peer wire.Contact, state *commitment.State, items []replication.Item) (replication.Result, error)
	RequestForward(ctx context.Context, forwarder, recipient wire.Contact, items []replication.Item) ([]bool, error)
	ProbeShards(ctx context.Context, peers []wire.Contact) []statesync.ShardReport
	OfferShards(ctx context.Context, peer wire.Contact, index *commitment.Index, shards []uint8) error
}

// remoteMesh implements mesh on UDP sockets.
type remoteMesh struct {
	*crawl.Crawler
	population.EndpointPinger
	client    *client.Client
	policy    commitment.Policy
	counters  transport.Counters
	endpoints []*transport.Endpoint
	senders   []*replication.Sender

	mutex sync.Mutex
	// busySlots has a bit for each offer in progress to a peer.
	busySlots map[wire.Contact]uint64
}

func openRemoteMesh(config *network.Config, wrapSocket func(transport.Socket) transport.Socket) (*remoteMesh, error) {
	meshClient, err := client.New(config, client.Options{WrapSocket: wrapSocket})
	if err != nil {
		return nil, err
	}
	m := &remoteMesh{client: meshClient, policy: config.Policy(), busySlots: map[wire.Contact]uint64{}}
	for range socketCount {
		endpoint, err := transport.OpenEndpoint(netip.AddrPort{}, wrapSocket, config.ID, &m.counters)
		if err != nil {
			m.closeSockets()
			return nil, err
		}
		m.endpoints = append(m.endpoints, endpoint)
		m.senders = append(m.senders, &replication.Sender{Streams: quicstream.NewStreams(endpoint), NetworkID: config.ID})
	}
	m.Crawler, m.Endpoint = crawl.New(m.endpoints[0], config), m.endpoints[0]
	return m, nil
}

// setTileGetter must precede the first offer, so that each state comes with the tiles that it makes a node skip.
func (m *remoteMesh) setTileGetter(getTile statesync.TileGetter) {
	for _, sender := range m.senders {
		sender.GetTile = getTile
	}
}

func (m *remoteMesh) closeSockets() {
	_ = m.client.Close()
	for index, endpoint := range m.endpoints {
		_ = m.senders[index].Streams.Close()
		_ = endpoint.Close()
	}
}

func (m *remoteMesh) FetchState(ctx context.Context, nodes []crawl.Node) (*commitment.State, error) {
	return crawl.FetchState(ctx, m.senders[0].Streams, m.policy, nodes)
}

func (m *remoteMesh) FetchCheckpoint(ctx context.Context) (*commitment.Checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointFetchTimeout)
	defer cancel()
	return m.client.FetchCheckpoint(ctx)
}

func (m *remoteMesh) FetchTile(ctx context.Context, index uint64) ([]commitment.Hash, error) {
	piece, err := m.client.Fetch(ctx, content.KindTile, content.ByNumber(index))
	if err != nil {
		return nil, err
	}
	return piece.TileHashes, nil
}

func (m *remoteMesh) FetchBlock(ctx context.Context, hash ledger.Hash) (ledger.Block, error) {
	piece, err := m.client.Fetch(ctx, content.KindBlock, content.ByHash(hash))
	if err != nil {
		return ledger.Block{}, err
	}
	return piece.Block, nil
}

// OfferItems gives concurrent offers to a peer separate connections, and consecutive ones the same.
func (m *remoteMesh) OfferItems(ctx context.Context, peer wire.Contact, state *commitment.State, items []replication.Item) (replication.Result, error) {
	slot := m.acquireSlot(peer)
	defer m.releaseSlot(peer, slot)
	return m.senders[(peer.Position+slot)%socketCount].Offer(ctx, peer, state, items, true)
}

// RequestForward uses the connection of the first slot of forwarder.
func (m *remoteMesh) RequestForward(
	ctx context.Context, forwarder, recipient wire.Contact, items []replication.Item,
) ([]bool, error) {
	return m.senders[forwarder.Position%socketCount].RequestForward(ctx, forwarder, recipient, items)
}

// acquireSlot returns the lowest free slot of peer.
func (m *remoteMesh) acquireSlot(peer wire.Contact) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slot := uint64(bits.TrailingZeros64(^m.busySlots[peer]))
	m.busySlots[peer] |= 1 << slot
	return slot
}

func (m *remoteMesh) releaseSlot(peer wire.Contact, slot uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.busySlots[peer] &^= 1 << slot
	if m.busySlots[peer] == 0 {
		delete(m.busySlots, peer)
	}
}
