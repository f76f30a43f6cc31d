//go:build linux

package fault

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// fetchTimeout ends a fetch that hangs. It is no bound on speed.
const fetchTimeout = time.Minute

// peer speaks the wire protocol to single nodes.
type peer struct {
	replication.Sender
	t        *testing.T
	endpoint *transport.Endpoint
}

func (m *mesh) openEndpoint(address netip.AddrPort) *transport.Endpoint {
	endpoint, err := transport.OpenEndpoint(address, nil, m.config.ID, new(transport.Counters))
	requireNoError(m.t, err)
	m.t.Cleanup(func() { endpoint.Close() })
	return endpoint
}

func (m *mesh) openPeer() *peer {
	endpoint := m.openEndpoint(netip.AddrPortFrom(m.getAddress(0, 100).Addr(), 0))
	streams := quicstream.NewStreams(endpoint)
	m.t.Cleanup(func() { streams.Close() })
	return &peer{Sender: replication.Sender{Streams: streams, NetworkID: m.config.ID}, t: m.t, endpoint: endpoint}
}

func sendRequest[R any](p *peer, n *member, request wire.Request) *R {
	p.t.Helper()
	reply := new(R)
	harness.WaitUntil(p.t, fmt.Sprintf("node %v answers %T", n.Contact, request), func() bool {
		return p.endpoint.Exchange(p.t.Context(), n.Contact, request, reply) == nil
	})
	return reply
}

// listContacts returns the peers to which a node refers others.
func (p *peer) listContacts(n *member) []wire.Contact {
	return sendRequest[wire.Nodes](p, n, &wire.FindNodes{Count: wire.MaxNodeCount}).Contacts
}

func (p *peer) countReferrers(nodes []*member, contact wire.Contact) int {
	return len(selectMembers(nodes, func(n *member) bool { return slices.Contains(p.listContacts(n), contact) }))
}

// offerItem reports whether the node confirmed item.
func (p *peer) offerItem(n *member, state *commitment.State, item replication.Item) bool {
	result, err := p.Offer(p.t.Context(), n.Contact, state, []replication.Item{item}, true)
	return err == nil && result.Outcomes[0] == replication.OutcomeConfirmed
}

// storeItem repeats an offer until each node has confirmed item.
func (p *peer) storeItem(nodes []*member, state *commitment.State, item replication.Item) {
	p.t.Helper()
	for _, n := range nodes {
		harness.WaitUntil(p.t, fmt.Sprintf("node %v confirms the record", n.Contact), func() bool { return p.offerItem(n, state, item) })
	}
}

func (m *mesh) buildItem(number uint64) replication.Item {
	block := m.readBlock(number)
	return replication.NewMemoryItem(record.FromBlock(number, block, nil), record.GetCanonicalBlock(block))
}

// signState returns the state of the given final hashes, signed with the first signer's key.
func (m *mesh) signState(hashes []ledger.Hash) *commitment.State {
	key, err := signer.LoadKeyFile(filepath.Join(m.getSignerDirectory(0), devnet.SignerKeyFileName))
	requireNoError(m.t, err)
	delta := commitmenttest.NewSigners(0).BuildDelta(hashes, nil)
	delta.Checkpoint.Signatures = []commitment.Signature{delta.Checkpoint.Sign(m.config.ID, 0, key)}
	state, err := new(commitment.State).Apply(commitment.Policy{NetworkID: m.config.ID, SignerSets: m.config.SignerSets[:1]}, delta)
	requireNoError(m.t, err)
	return state
}

// openClient returns a client that knows only the given nodes.
func (m *mesh) openClient(options client.Options, bootnodes ...*member) *client.Client {
	config := *m.config
	config.Bootnodes = listBootnodes(bootnodes)
	opened, err := client.New(&config, options)
	requireNoError(m.t, err)
	m.t.Cleanup(func() { opened.Close() })
	return opened
}

// buildPartition returns the partition that drops the traffic of all nodes but the reachable ones.
func (m *mesh) buildPartition(reachable ...*member) link.Partition {
	var dropped []netip.AddrPort
	for _, n := range m.nodes {
		if !slices.Contains(reachable, n) {
			dropped = append(dropped, n.Address)
		}
	}
	return link.Partition{DropTo: dropped, DropFrom: dropped}
}

// createFilter returns a filter that lets a client reach only one node.
func (m *mesh) createFilter(reachable *member) *link.Filter {
	filter := new(link.Filter)
	filter.SetPartition(m.buildPartition(reachable))
	return filter
}

func (m *mesh) assertEqualsSource(piece *content.Piece, kind content.Kind, number uint64) {
	m.t.Helper()
	expected, _, err := m.oracle.ReadDigest(m.t.Context(), kind, number, time.Now())
	requireNoError(m.t, err)
	if oracle.ComputeDigest(piece) != expected {
		m.t.Errorf("%v %d differs from the source", kind, number)
	}
}

func (m *mesh) assertRetrievable(ctx context.Context, fetcher *client.Client, kind content.Kind, number uint64) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	piece, err := fetcher.Fetch(ctx, kind, content.ByNumber(number))
	requireNoError(m.t, err)
	m.assertEqualsSource(piece, kind, number)
}

// assertLedgerRetrievable fetches every initial block with a new client.
func (m *mesh) assertLedgerRetrievable(bootnodes ...*member) {
	m.t.Helper()
	fetcher := m.openClient(client.Options{}, bootnodes...)
	for number := range m.source.BlockCount {
		m.assertRetrievable(m.t.Context(), fetcher, content.KindBlock, number)
	}
}
