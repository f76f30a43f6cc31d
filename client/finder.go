package client

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/p2p/bootstrap"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// nodeFinder is the fetch.Bootstrap of a client: the ways into the mesh that its network file lists.
type nodeFinder struct {
	finder   bootstrap.Finder
	socket   *lazySocket
	contacts *routing.ContactCache
	// ownHTTPClient is nil if the caller has supplied one, or if the network has no entry nodes.
	ownHTTPClient *http.Client
	// bootnodes are those of the newest network file.
	bootnodes                      atomic.Pointer[[]wire.Contact]
	bootnodeSweeper, stableSweeper sweeper
}

func (f *nodeFinder) initialize(
	config *network.Config, options Options, socket *lazySocket, contacts *routing.ContactCache,
) {
	f.socket = socket
	f.contacts = contacts
	f.bootnodes.Store(new(convertBootnodes(config.Bootnodes)))
	f.finder = bootstrap.Finder{
		Seeds: config.Seeds, Resolver: options.Resolver, StableNodes: routing.ConvertBootnodes(config.StableNodes),
	}
	if options.Resolver == nil {
		f.finder.Resolver = net.DefaultResolver
	}
	if len(config.EntryURLs) == 0 {
		return
	}
	if options.HTTPClient == nil {
		f.ownHTTPClient = gatewayclient.NewHTTPClientUntil(socket.lifetime)
	}
	f.finder.Entries = gatewayclient.NewPool(config.EntryURLs, cmp.Or(options.HTTPClient, f.ownHTTPClient))
	f.finder.Entries.ProbesFirst = true
}

func (f *nodeFinder) CountSeeds() int { return len(f.finder.Seeds) }

func (f *nodeFinder) HasStableNodes() bool { return len(f.finder.StableNodes) > 0 }

func (f *nodeFinder) NeedsSeeds() bool { return f.contacts.NeedsSeeds() }

func (f *nodeFinder) ResolveSeeds(ctx context.Context, onFound func(wire.Contact)) {
	f.finder.ResolveSeeds(ctx, onFound)
}

// AskEntryNodes outlives the fetch, so that the next one can use UDP.
func (f *nodeFinder) AskEntryNodes() []wire.Contact {
	contacts := f.finder.AskEntryNodes(f.socket.lifetime)
	f.contacts.ReportReferral(contacts)
	return contacts
}

func (f *nodeFinder) CloseIdleConnections() {
	if f.ownHTTPClient != nil {
		f.ownHTTPClient.CloseIdleConnections()
	}
}
