package lease

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/bootstrap"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// sampleSize bootnodes are asked beside the seeds, and as many nodes that those refer to, because bootnodes leave.
	sampleSize = 16
	// referralCount contacts are taken from one node, so that no single one chooses the sample.
	referralCount = 4
	// queryTimeout covers a DNS query and an exchange with its retransmissions.
	queryTimeout = 5 * time.Second
	// offerTimeout covers a QUIC handshake with one retransmission, and the node's fsync.
	offerTimeout = 5 * time.Second
	// pollInterval separates the queries of FetchCheckpoint. A checkpoint spreads within a second or two.
	pollInterval = 250 * time.Millisecond
)

// Mesh reads leases, rotations and checkpoints from a sample of nodes, and gives them leases. Unlike a
// client, it ignores a lease's expiry, and follows rotations if the network file has no root keys.
// It is safe for concurrent use.
type Mesh struct {
	// Signers has the highest lease that a node has shown, and the rotations that lead to its signers.
	Signers *commitment.PolicyTracker

	config   *network.Config
	finder   *bootstrap.Finder
	counters transport.Counters
	endpoint *transport.Endpoint
	streams  *quicstream.Streams
}

// OpenMesh opens a socket. wrapSocket may be nil.
func OpenMesh(config *network.Config, wrapSocket func(transport.Socket) transport.Socket) (m *Mesh, err error) {
	m = &Mesh{
		Signers: commitment.NewPolicyTracker(config.Policy(), nil),
		config:  config,
		finder:  bootstrap.NewFinder(config),
	}
	if m.endpoint, err = transport.OpenEndpoint(netip.AddrPort{}, wrapSocket, config.ID, &m.counters); err != nil {
		return nil, err
	}
	m.streams = quicstream.NewStreams(m.endpoint)
	return m, nil
}

// Close closes the socket.
func (m *Mesh) Close() {
	_ = m.streams.Close()
	_ = m.endpoint.Close()
}

// Sample is the result of Query.
type Sample struct {
	// Nodes are those that have answered.
	Nodes []crawl.Node
	// Checkpoint is the newest one of the current signers, or nil.
	Checkpoint *commitment.Checkpoint
}

// ListLeaseNodes returns those of Nodes that have root keys.
func (s Sample) ListLeaseNodes() []crawl.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node crawl.Node) bool { return node.Status.LeaseVersion == 0 })
}

// query is one run of Query.
type query struct {
	*Mesh
	requests sync.WaitGroup

	mutex         sync.Mutex
	asked         map[wire.Contact]bool
	referredCount int
	nodes         []crawl.Node
	checkpoints   []*commitment.Checkpoint
}

// Query asks every seed and a sample of other nodes, and updates Signers. If ctx ends, it returns the answers so far.
func (m *Mesh) Query(ctx context.Context) Sample { return m.runQuery(ctx, false) }

// runQuery also asks the stable nodes and those that an entry node lists, if asksAllSources or if no other answers.
func (m *Mesh) runQuery(ctx context.Context, asksAllSources bool) Sample {
	q := &query{Mesh: m, asked: map[wire.Contact]bool{}}
	q.askContacts(ctx, func(ctx context.Context, ask func(wire.Contact)) {
		for _, contact := range routing.SampleSlice(routing.ConvertBootnodes(m.config.Bootnodes), sampleSize) {
			ask(contact)
		}
		m.finder.ResolveSeeds(ctx, ask)
	})
	if asksAllSources || len(q.nodes) == 0 {
		q.askContacts(ctx, func(ctx context.Context, ask func(wire.Contact)) {
			for _, contact := range routing.ConvertBootnodes(m.config.StableNodes) {
				ask(contact)
			}
			for _, contact := range m.finder.AskEntryNodes(ctx) {
				ask(contact)
			}
		})
	}
	sample := Sample{Nodes: q.nodes}
	policy := m.Signers.GetPolicy()
	for _, checkpoint := range q.checkpoints {
		if checkpoint.Version().IsNewerThan(sample.Checkpoint.Version()) && policy.Verify(checkpoint) == nil {
			sample.Checkpoint = checkpoint
		}
	}
	return sample
}

// askContacts asks the contacts that list reports, and returns once they have answered or timed out.
func (q *query) askContacts(ctx context.Context, list func(context.Context, func(wire.Contact))) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	list(ctx, func(contact wire.Contact) { q.startRequest(ctx, contact, false) })
	q.requests.Wait()
}

func (q *query) startRequest(ctx context.Context, contact wire.Contact, isReferred bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.asked[contact] || isReferred && q.referredCount == sampleSize {
		return
	}
	if q.asked[contact] = true; isReferred {
		q.referredCount++
	}
	q.requests.Go(func() { q.askNode(ctx, contact) })
}

func (q *query) askNode(ctx context.Context, contact wire.Contact) {
	reply, err := routing.AskForNodes(
		ctx,
		q.endpoint,
		contact,
		&wire.FindNodes{Target: rand.Uint64(), Count: referralCount},
	)
	if err != nil {
		return
	}
	for _, referred := range reply.Contacts[:min(len(reply.Contacts), referralCount)] {
		q.startRequest(ctx, referred, true)
	}
	checkpoint := q.requestCheckpoint(ctx, contact)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.nodes = append(q.nodes, crawl.Node{Contact: contact, Status: &reply.Status})
	if checkpoint != nil {
		q.checkpoints = append(q.checkpoints, checkpoint)
	}
}

// requestCheckpoint adopts the node's lease and rotations, and returns its unverified checkpoint, or nil.
func (m *Mesh) requestCheckpoint(ctx context.Context, contact wire.Contact) *commitment.Checkpoint {
	policy := m.config.Policy() // A node's chain may branch off before the current set.
	request := &wire.GetState{
		CommittedCount: math.MaxUint64,
		SetID:          policy.WithoutLease().ComputeCurrentID(),
		LeaseVersion:   policy.GetLeaseVersion(),
	}
	var reply wire.State
	if m.endpoint.Exchange(ctx, contact, request, &reply) != nil {
		return nil
	}
	delta, _ := commitment.DecodeDelta(reply.Delta) // It is empty if the node has no checkpoint.
	delta = cmp.Or(delta, new(commitment.Delta))
	// What does not verify is ignored, and other nodes make up for it.
	_ = m.Signers.AdoptLease(reply.Lease, delta.Rotations...)
	_ = m.Signers.Extend(delta.Rotations)
	return delta.Checkpoint
}

// FetchPolicy returns the policy of Signers after a Query.
func (m *Mesh) FetchPolicy(ctx context.Context) commitment.Policy {
	m.Query(ctx)
	return m.Signers.GetPolicy()
}

// FetchCheckpoint repeats Query until a node shows a checkpoint of the current signers.
func (m *Mesh) FetchCheckpoint(ctx context.Context) (*commitment.Checkpoint, error) {
	for {
		if checkpoint := m.Query(ctx).Checkpoint; checkpoint != nil {
			return checkpoint, nil
		}
		if !timing.Sleep(ctx, pollInterval) {
			return nil, crawl.ErrNoCheckpoint
		}
	}
}

// OfferLease gives the lease of Signers to the sampled nodes that have root keys. It returns how many those
// are, and how many of them have it or a higher one afterwards. Gossip takes it to the rest of the mesh.
func (m *Mesh) OfferLease(ctx context.Context, sample Sample) (offeredCount, adoptedCount int) {
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	lease := m.Signers.GetPolicy().Lease
	nodes := sample.ListLeaseNodes()
	var offers sync.WaitGroup
	var adoptions atomic.Int64
	for _, node := range nodes {
		offers.Go(func() {
			stream, err := m.streams.Open(ctx, node.Contact, &wire.OfferLease{Encoded: lease.Encode()})
			if err != nil {
				return
			}
			defer stream.Close()
			var reply wire.LeaseReply
			err = wire.ReadMessage(transport.EnforceProgress(ctx, stream, nil), wire.MaxControlFrameSize, &reply)
			if err == nil && reply.Version >= lease.Version {
				adoptions.Add(1)
			}
		})
	}
	offers.Wait()
	return len(nodes), int(adoptions.Load())
}
