// Package audit counts the copies of blocks and tiles from outside the mesh.
//
// It trusts no node: it counts a node only after the node has signed a fresh
// storage proof that matches the record's verified bytes. Records stream
// through in windows, so memory does not grow with the range.
package audit

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/network"
)

// Options configures an Auditor.
type Options struct {
	// WrapSocket, if set, wraps each UDP socket.
	WrapSocket func(transport.Socket) transport.Socket
	// LeaseFile is client.Options.LeaseFile.
	LeaseFile string
	// ExpectedNodeCount, unless it is 0, replaces the network file's ExpectedSize.
	ExpectedNodeCount int
}

// mesh is all the I/O between an auditor and the nodes.
type mesh interface {
	population.Pinger
	ListNodes(ctx context.Context) ([]crawl.Node, error)
	FetchCheckpoint(ctx context.Context) (*commitment.Checkpoint, error)
	FetchState(ctx context.Context, nodes []crawl.Node) (*commitment.State, error)
	Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error)
	// ChallengeNode checks the signature and the number of proofs, but not the proofs.
	ChallengeNode(ctx context.Context, peer wire.Contact, challenge *wire.Challenge) (*wire.Confirmation, error)
	Close() error
}

// Auditor inspects one mesh. It runs one operation at a time.
type Auditor struct {
	network           *network.Config
	mesh              mesh
	expectedNodeCount int
	endpoint          *transport.Endpoint
}

// New opens an auditor's socket. It contacts no node.
func New(_ context.Context, config *network.Config, options Options) (*Auditor, error) {
	fetcher, err := client.New(config, client.Options{LeaseFile: options.LeaseFile, WrapSocket: options.WrapSocket})
	if err != nil {
		return nil, err
	}
	endpoint, err := transport.OpenEndpoint(netip.AddrPort{}, options.WrapSocket, config.ID, new(transport.Counters))
	if err != nil {
		return nil, errors.Join(err, fetcher.Close())
	}
	return &Auditor{config, &remoteMesh{
		Client: fetcher, Crawler: crawl.New(endpoint, config),
		EndpointPinger: population.EndpointPinger{Endpoint: endpoint}, streams: quicstream.NewStreams(endpoint),
	}, options.ExpectedNodeCount, endpoint}, nil
}

// Crawl lists the mesh's nodes in ascending order of ID.
func (a *Auditor) Crawl(ctx context.Context) ([]crawl.Node, error) {
	return a.mesh.ListNodes(ctx)
}

// SelectLiveNodes returns those of nodes that answer a ping. A crawl also lists nodes whose peers have not noticed their failure.
func (a *Auditor) SelectLiveNodes(ctx context.Context, nodes []crawl.Node) ([]crawl.Node, error) {
	statuses := maps.Collect(population.PingNodes(ctx, a.mesh, listContacts(nodes)))
	var live []crawl.Node
	for _, node := range nodes {
		if status, hasAnswered := statuses[node.Contact]; hasAnswered {
			live = append(live, crawl.Node{Contact: node.Contact, Status: &status})
		}
	}
	return live, ctx.Err()
}

func listContacts(nodes []crawl.Node) []wire.Contact {
	contacts := make([]wire.Contact, len(nodes))
	for index, node := range nodes {
		contacts[index] = node.Contact
	}
	return contacts
}

// Close closes the auditor's sockets.
func (a *Auditor) Close() error {
	return a.mesh.Close()
}

// remoteMesh implements mesh on UDP sockets.
type remoteMesh struct {
	*client.Client
	*crawl.Crawler
	population.EndpointPinger
	streams *quicstream.Streams
	// leasedTiles is set while the lease of the latest state is expired.
	leasedTiles atomic.Pointer[leasedTileFetcher]
}

// FetchCheckpoint first asks the seeds and other nodes for a lease that revokes the signers.
func (m *remoteMesh) FetchCheckpoint(ctx context.Context) (*commitment.Checkpoint, error) {
	if err := m.RefreshLease(ctx); err != nil {
		return nil, err
	}
	if err := m.GetPolicy().Lease.CheckExpiry(time.Now()); err != nil {
		return nil, err
	}
	return m.Client.FetchCheckpoint(ctx)
}

// Fetch reads blocks in bulk. Interactive reads hedge, which doubles their bytes once they queue.
func (m *remoteMesh) Fetch(
	ctx context.Context, kind content.Kind, reference content.Reference,
) (*content.Piece, error) {
	if kind == content.KindBlock {
		return m.FetchBulk(ctx, kind, reference)
	}
	if tiles := m.leasedTiles.Load(); tiles != nil && kind == content.KindTile {
		index, _ := reference.Number()
		return tiles.fetchTile(ctx, index)
	}
	return m.Client.Fetch(ctx, kind, reference)
}

func (m *remoteMesh) FetchState(ctx context.Context, nodes []crawl.Node) (*commitment.State, error) {
	state, err := crawl.FetchState(ctx, m.streams, m.GetPolicy(), nodes)
	if err != nil {
		return nil, err
	}
	var tiles *leasedTileFetcher
	if state.GetPolicy().Lease.IsExpired(time.Now()) {
		tiles = newLeasedTileFetcher(m.Endpoint, state, nodes)
	}
	m.leasedTiles.Store(tiles)
	return state, nil
}

func (m *remoteMesh) ChallengeNode(
	ctx context.Context, peer wire.Contact, challenge *wire.Challenge,
) (*wire.Confirmation, error) {
	confirmation := new(wire.Confirmation)
	if err := m.Endpoint.Exchange(ctx, peer, challenge, confirmation); err != nil {
		return nil, err
	}
	return confirmation, record.VerifyConfirmation(peer, m.Endpoint.NetworkID(), challenge, confirmation)
}

func (m *remoteMesh) Close() error {
	return errors.Join(m.Client.Close(), m.streams.Close(), m.Endpoint.Close())
}
