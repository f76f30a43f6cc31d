// Package crawl lists the nodes of a mesh and reads its commitment state from
// outside, without entering any routing table.
//
// A crawl divides the known contacts into regions: the largest ID subtrees that
// are smaller than a neighborhood. Every node of a region knows the whole region,
// so the crawl asks a few of them, and divides again as the replies add contacts.
// It relies on no peer's claim about how much of the ID space a reply covers.
// A reply whose contacts stay silent is suspended, so that invented contacts
// create no regions.
package crawl

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/bootstrap"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// overdueCheckInterval is the resolution of hedgeDelay.
const overdueCheckInterval = 50 * time.Millisecond

// ErrUnreachable means that no bootnode, no seed and no previously listed node answered.
var ErrUnreachable = errors.New("the mesh is unreachable")

// Node is a node that answered, or that at least two peers list as live.
type Node struct {
	wire.Contact
	// Status is nil unless the node itself answered.
	Status *wire.Status
}

type askFunc func(context.Context, wire.Contact, *wire.FindNodes) (*wire.Nodes, error)

// Crawler lists the nodes of one mesh. It is not safe for concurrent use.
type Crawler struct {
	askForNodes askFunc
	pingNode    func(context.Context, wire.Contact) (wire.Pong, error)
	// selectSeeds sets seeds before the first crawl, and after one that failed.
	selectSeeds func(context.Context) []wire.Contact
	seeds       []wire.Contact
	previous    []Node
}

// New returns a crawler that sends its requests from endpoint.
func New(endpoint *transport.Endpoint, config *network.Config) *Crawler {
	askForNodes := func(ctx context.Context, peer wire.Contact, request *wire.FindNodes) (*wire.Nodes, error) {
		return routing.AskForNodes(ctx, endpoint, peer, request)
	}
	pingNode := func(ctx context.Context, peer wire.Contact) (pong wire.Pong, err error) {
		err = endpoint.WithCause(transport.CauseDiscovery).Exchange(ctx, peer, new(wire.Ping), &pong)
		return pong, err
	}
	finder, bootnodes := bootstrap.NewFinder(config), routing.ConvertBootnodes(config.Bootnodes)
	return &Crawler{askForNodes: askForNodes, pingNode: pingNode, selectSeeds: func(ctx context.Context) []wire.Contact {
		return finder.SelectContacts(ctx, endpoint, [32]byte{}, bootnodes)
	}}
}

// ListNodes returns the nodes in ascending order of position, one for each key.
// It starts from the network file and the previous result, so a refresh usually
// takes one round of requests. The caller must not modify the result.
func (c *Crawler) ListNodes(ctx context.Context) ([]Node, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	state := newTraversal(rand.Uint64())
	if c.seeds == nil {
		c.seeds = c.selectSeeds(ctx)
	}
	for _, seed := range c.seeds {
		state.addSeed(seed)
	}
	for _, node := range c.previous {
		state.addSeed(node.Contact)
	}
	var localFailure atomic.Pointer[error]
	results := make(chan queryResult, maxPendingCount)
	for {
		queries, isDone := state.selectQueries(time.Now())
		if isDone {
			break
		}
		for _, next := range queries {
			go c.sendQuery(ctx, next, results, &localFailure)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(overdueCheckInterval):
		case result := <-results:
			state.applyResult(result)
			for range len(results) {
				state.applyResult(<-results)
			}
		}
	}
	nodes, seedCount := c.selectContacts(ctx, state.listConfirmed()), len(c.seeds)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if len(nodes) == 0 {
		c.seeds = nil
	}
	if failure := localFailure.Load(); len(nodes) == 0 && failure != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, *failure)
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("%w: none of the %d bootnodes and seeds answered in protocol version %d", ErrUnreachable, seedCount, transport.ProtocolVersion)
	}
	c.previous = nodes
	return nodes, nil
}

func (c *Crawler) sendQuery(ctx context.Context, sent query, results chan<- queryResult, localFailure *atomic.Pointer[error]) {
	reply, err := c.askForNodes(ctx, sent.peer.Contact, &sent.request)
	if errors.Is(err, transport.ErrLocalNetwork) {
		localFailure.Store(&err)
	}
	select {
	case results <- queryResult{sent, reply}:
	case <-ctx.Done():
	}
}
