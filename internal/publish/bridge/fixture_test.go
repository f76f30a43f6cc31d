package bridge

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// runInBubble first empties the pool of zstd encoders, whose channels belong to
// the bubble that created them. That takes two collections.
func runInBubble(t *testing.T, test func(*testing.T)) {
	runtime.GC()
	runtime.GC()
	synctest.Test(t, test)
}

type fakeNode struct {
	wire.Contact
	status  wire.Status
	latency time.Duration
	// A node answers with err, or else gives every record outcome.
	err        error
	outcome    replication.Outcome
	held       map[content.ID]bool
	offerCount int
	// capacity, unless it is 0, is the number of records above which the node declines.
	capacity int
	// staleSize, unless it is 0, is the final size that a crawl shows for the node.
	staleSize uint64
	// An unreachable node times out, and an unlisted one is in no crawl.
	isUnreachable, isUnlisted bool
	// forwarding is how the node answers RequestForward for the records in permits.
	forwarding forwardingBehavior
	permits    map[content.ID]bool
}

// fixture is an in-memory mesh for use in a synctest bubble. It has no signer
// URLs, so a bridge takes its checkpoints from the mesh.
type fixture struct {
	t       *testing.T
	config  Config
	signers *commitmenttest.Signers
	source  *synthetic.Source

	mutex sync.Mutex
	nodes []*fakeNode // In ascending order of position.
	state *commitment.State
	// No node answers before resumeTime.
	resumeTime time.Time
	// requiresMeshState makes nodes skip the records that state does not commit to.
	requiresMeshState bool
	// uploadedCount is the copies that nodes have stored from a bridge itself.
	uploadedCount int
	// uploadDelay is added to each offer of records from a bridge itself.
	uploadDelay time.Duration
}

func newFixture(t *testing.T, nodeCount int, ledgerConfig synthetic.Config) *fixture {
	ledgerConfig.BlockSize, ledgerConfig.LiveBlockSize = synthetic.MinBlockSize, synthetic.MinBlockSize
	source, err := synthetic.Open(ledgerConfig)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, signers: commitmenttest.NewSigners(1), source: source}
	f.config = Config{Network: f.signers.Network, Source: source, Last: ledgerConfig.BlockCount - 1, Logger: slog.New(slog.DiscardHandler)}
	f.addNodes(nodeCount)
	f.commitSource()
	return f
}

type fixtureFactory func(t *testing.T, nodeCount int, ledgerConfig synthetic.Config) *fixture

// runInBothModes runs test with bridges that send every copy, and with bridges that have them forwarded.
func runInBothModes(t *testing.T, test func(*testing.T, fixtureFactory)) {
	t.Run("direct", func(t *testing.T) { test(t, newFixture) })
	t.Run("forwarding", func(t *testing.T) {
		test(t, func(t *testing.T, nodeCount int, ledgerConfig synthetic.Config) *fixture {
			f := newFixture(t, nodeCount, ledgerConfig)
			f.config.Forwards = true
			return f
		})
	})
}

func (f *fixture) addNodes(count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for range count {
		var key [32]byte
		binary.BigEndian.PutUint64(key[:], uint64(len(f.nodes)))
		f.nodes = append(f.nodes, &fakeNode{
			Contact: wire.NewContact(key, netip.MustParseAddrPort("127.0.0.1:9000")), status: wire.Status{Radius: placement.MaxRadius},
			latency: 100 * time.Millisecond, outcome: replication.OutcomeConfirmed, held: map[content.ID]bool{},
			permits: map[content.ID]bool{},
		})
	}
	for _, node := range f.nodes {
		node.status.CoreRadius = placement.ComputeCoreRadius(16, len(f.nodes))
	}
	slices.SortFunc(f.nodes, func(a, b *fakeNode) int { return cmp.Compare(a.Position, b.Position) })
}

// commitSource signs the source's current chain, with every non-final block as pending.
func (f *fixture) commitSource() *commitment.State {
	extent := f.source.GetExtentAt(time.Now())
	_, hashes, err := f.source.ReadHashes(f.t.Context(), 0, int(extent.BlockCount))
	if err != nil {
		f.t.Fatal(err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.state = f.signers.BuildState(f.t, hashes[:extent.FinalCount], hashes[extent.FinalCount:])
	return f.state
}

func (f *fixture) updateNodes(update func(index int, node *fakeNode)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, node := range f.nodes {
		update(index, node)
	}
}

func (f *fixture) ListNodes(context.Context) (nodes []crawl.Node, _ error) {
	f.updateNodes(func(_ int, node *fakeNode) {
		version := wire.NewVersion(f.state.Version())
		version.Size = cmp.Or(node.staleSize, version.Size)
		if !node.isUnlisted {
			nodes = append(nodes, crawl.Node{Contact: node.Contact, Status: &wire.Status{Version: version, OldestNeededTile: node.status.OldestNeededTile}})
		}
	})
	return nodes, nil
}

// findNode requires the mutex.
func (f *fixture) findNode(peer wire.Contact) *fakeNode {
	index, _ := slices.BinarySearchFunc(f.nodes, peer.Position, func(node *fakeNode, position uint64) int { return cmp.Compare(node.Position, position) })
	return f.nodes[index]
}

func (f *fixture) PingNode(ctx context.Context, peer wire.Contact) (wire.Status, error) {
	for _, timeout := range transport.ExchangeTimeouts {
		f.mutex.Lock()
		node := *f.findNode(peer)
		f.mutex.Unlock()
		if !node.isUnreachable {
			timing.Sleep(ctx, 10*time.Millisecond)
			return node.status, nil
		}
		timing.Sleep(ctx, timeout)
	}
	return wire.Status{}, transport.ErrTimeout
}

func (f *fixture) FetchState(context.Context, []crawl.Node) (*commitment.State, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.state, nil
}

func (f *fixture) FetchCheckpoint(ctx context.Context) (*commitment.Checkpoint, error) {
	state, err := f.FetchState(ctx, nil)
	return state.Checkpoint(), err
}

func (f *fixture) FetchTile(ctx context.Context, index uint64) ([]commitment.Hash, error) {
	if f.listHolderRanks(content.TileID(index)) == nil {
		return nil, transport.ErrTimeout
	}
	_, hashes, err := f.source.ReadHashes(ctx, index*commitment.TileSize, commitment.TileSize)
	return hashes, err
}

func (f *fixture) FetchBlock(ctx context.Context, hash ledger.Hash) (ledger.Block, error) {
	state, _ := f.FetchState(ctx, nil)
	number, isRecent := state.FindNumber(hash)
	if !isRecent || f.listHolderRanks(content.BlockID(hash)) == nil {
		return ledger.Block{}, transport.ErrTimeout
	}
	return f.source.ReadBlock(ctx, number)
}

func (*fixture) ProbeShards(context.Context, []wire.Contact) []statesync.ShardReport { return nil }

func (*fixture) OfferShards(context.Context, wire.Contact, *commitment.Index, []uint8) error {
	return nil
}

func (f *fixture) OfferItems(ctx context.Context, peer wire.Contact, state *commitment.State, items []replication.Item) (replication.Result, error) {
	if len(items) > 0 && f.uploadDelay > 0 {
		timing.Sleep(ctx, f.uploadDelay)
	}
	result, err := f.deliverItems(ctx, peer, state, items)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node := f.findNode(peer)
	result.CanForward = node.forwarding != forwardingUnsupported
	for index, outcome := range result.Outcomes {
		if offered := items[index].Describe(); outcome == replication.OutcomeConfirmed && !result.WasHeld[index] {
			node.permits[offered.ID] = offered.IsForwardable && result.CanForward
			f.uploadedCount++
		}
	}
	return result, err
}

// deliverItems is an offer from a bridge or from a forwarder.
func (f *fixture) deliverItems(ctx context.Context, peer wire.Contact, state *commitment.State, items []replication.Item) (replication.Result, error) {
	f.mutex.Lock()
	node := f.findNode(peer)
	latency, wasUnreachable := max(node.latency, time.Until(f.resumeTime)), node.isUnreachable
	if wasUnreachable {
		latency = 3 * time.Second
	}
	f.mutex.Unlock()
	if !timing.Sleep(ctx, latency) {
		return replication.Result{}, ctx.Err()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node.offerCount++
	if wasUnreachable || node.isUnreachable {
		return replication.Result{}, transport.ErrTimeout
	}
	if node.err != nil {
		return replication.Result{}, node.err
	}
	if !node.status.Version.IsNewerThan(state.Version()) {
		node.status.Version = wire.NewVersion(state.Version())
	}
	result := replication.Result{Status: node.status}
	for _, item := range items {
		encoded, _ := item.ReadEncoded()
		offered, err := record.Decode(encoded)
		if err != nil || offered.CheckCommitment(state) != nil {
			f.t.Errorf("record %v was offered with a state that does not commit to it", item.Describe().ID)
		}
		outcome := node.outcome
		if node.capacity > 0 && len(node.held) >= node.capacity && !node.held[item.Describe().ID] {
			outcome = replication.OutcomeDeclined
		}
		if f.requiresMeshState && offered.CheckCommitment(f.state) != nil {
			outcome = replication.OutcomeRetry
		}
		result.Outcomes = append(result.Outcomes, outcome)
		result.WasHeld = append(result.WasHeld, node.held[item.Describe().ID])
		if outcome == replication.OutcomeConfirmed {
			result.RequestedBytes += len(encoded)
			node.held[item.Describe().ID] = true
		}
	}
	return result, nil
}

// startBridge returns a running bridge, and a function that waits for its result.
func (f *fixture) startBridge(timeout time.Duration) (*bridge, func() error) {
	b, err := openBridge(f.config, f, new(transport.Counters))
	if err != nil {
		f.t.Fatal(err)
	}
	result := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
		defer cancel()
		err := b.runStages(ctx)
		b.closeFiles()
		result <- err
	}()
	waitForResult := sync.OnceValue(func() error { return <-result })
	f.t.Cleanup(func() { _ = waitForResult() })
	return b, waitForResult
}

func (f *fixture) publishRange(timeout time.Duration) {
	f.t.Helper()
	if _, waitForResult := f.startBridge(timeout); waitForResult() != nil {
		f.t.Fatal(waitForResult())
	}
}

func (f *fixture) getBlockID(number uint64) content.ID {
	hash, err := f.source.ReadHashAt(f.t.Context(), number, time.Now())
	if err != nil {
		f.t.Fatal(err)
	}
	return content.BlockID(hash)
}

// listHolderRanks returns the distance ranks of the nodes that hold id.
func (f *fixture) listHolderRanks(id content.ID) (ranks []int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	compareDistance := func(a, b *fakeNode) int { return cmp.Compare(a.Position^id.Position(), b.Position^id.Position()) }
	for rank, node := range slices.SortedFunc(slices.Values(f.nodes), compareDistance) {
		if node.held[id] {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

// checkCopies calls checkRecord for each block and full tile under blockCount.
func (f *fixture) checkCopies(blockCount uint64, maxRank int) {
	f.t.Helper()
	for number := range blockCount {
		f.checkRecord(f.getBlockID(number), maxRank)
		if (number+1)%commitment.TileSize == 0 {
			f.checkRecord(content.TileID(number/commitment.TileSize), maxRank)
		}
	}
}

// checkRecord requires 16 copies below maxRank, and further ones only in the core.
func (f *fixture) checkRecord(id content.ID, maxRank int) {
	f.t.Helper()
	coreCount := 0
	f.updateNodes(func(_ int, node *fakeNode) {
		if node.Position^id.Position() <= placement.ComputeCoreRadius(16, len(f.nodes)) {
			coreCount++
		}
	})
	if ranks := f.listHolderRanks(id); len(ranks) < 16 || ranks[15] >= maxRank || len(ranks) > 16 && ranks[len(ranks)-1] >= coreCount {
		f.t.Fatalf("record %v is at ranks %v, expected 16 ranks below %d and further ones below %d", id, ranks, maxRank, coreCount)
	}
}
