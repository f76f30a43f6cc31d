package statesync

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// A pull that has not finished after its hedge delay is raced against the next peer.
	tipHedgeDelay  = 300 * time.Millisecond
	fullHedgeDelay = 2 * time.Second
	// These bound the pulls, and the streams among them, that peers who stall can keep open.
	// A pull by datagram needs no stream, so it proceeds when all streams have stalled.
	maxConcurrentPulls   = 64
	maxConcurrentStreams = 8
	pullTimeout          = time.Minute
	// pullRetryDelay is how long a peer that did not deliver the version that it showed is ignored.
	pullRetryDelay = 5 * time.Second
	// rejectionRetryDelay replaces pullRetryDelay after a state that failed
	// verification. With an outdated network file, that is every peer's state.
	rejectionRetryDelay = 2 * time.Minute
	hintQueueLength     = 16
	// catchUpPeerCount peers that show a newer version are tried. If 30% of all
	// peers lie about theirs, an honest one is almost surely among them.
	catchUpPeerCount = 8
	// maxTipHashes is the largest lag, in blocks, that a datagram delta covers.
	maxTipHashes = 16
	// rotationCheckInterval bounds how long a node keeps a state that leaked keys of a retired set have signed.
	rotationCheckInterval = 5 * time.Minute
)

// hint is a peer's claim to have a checkpoint and a lease.
type hint struct {
	peer         wire.Contact
	version      wire.Version
	leaseVersion uint32
}

func newHint(peer wire.Contact, status *wire.Status) hint {
	return hint{peer, status.Version, status.LeaseVersion}
}

// Syncer pulls newer states from peers.
type Syncer struct {
	keeper   *Keeper
	endpoint *transport.Endpoint
	streams  *quicstream.Streams
	table    *routing.Table
	reject   func(wire.Contact, error)
	// Anybody can send hints, so those of unknown senders have a queue of their own.
	peerQueue, unknownSenderQueue hintQueue
	// unknownSigners is signaled by a checkpoint whose signatures do not match.
	unknownSigners chan struct{}
	// failures holds the addresses whose latest pull brought nothing.
	failures *lru.Cache[netip.AddrPort, pullFailure]
	// statementSource is the latest peer that sent a statement, or nil.
	statementSource atomic.Pointer[wire.Contact]
	stateSource     atomic.Pointer[wire.Contact]
}

type pullFailure struct {
	retryTime time.Time
	// isRejected means that the peer's state failed verification. It must show a
	// valid checkpoint in a datagram before a stream, which can carry megabytes, is opened.
	isRejected bool
	// hasStreamFailed has the same effect on the next pull.
	hasStreamFailed bool
}

// hintQueue holds hints that are followed one after another.
type hintQueue struct {
	hints chan hint
	// pulls and streams have one slot per result of getPullKey.
	pulls, streams *transport.Quota
}

func newHintQueue() hintQueue {
	return hintQueue{make(chan hint, hintQueueLength), transport.NewQuota(maxConcurrentPulls, 1), transport.NewQuota(maxConcurrentStreams, 1)}
}

// getPullKey returns the same address for all peers of a public subnet.
func getPullKey(peer wire.Contact) netip.AddrPort {
	if host := peer.Address.Addr(); wire.IsPublic(host) {
		return netip.AddrPortFrom(wire.GetSubnetPrefix(host).Addr(), 0)
	}
	return peer.Address
}

// NewSyncer returns a syncer that calls reject for each state that fails verification.
func NewSyncer(keeper *Keeper, endpoint *transport.Endpoint, streams *quicstream.Streams, table *routing.Table, reject func(wire.Contact, error)) *Syncer {
	failures, _ := lru.New[netip.AddrPort, pullFailure](routing.MaxTableSize)
	return &Syncer{
		keeper:             keeper,
		endpoint:           endpoint,
		streams:            streams,
		table:              table,
		reject:             reject,
		peerQueue:          newHintQueue(),
		unknownSenderQueue: newHintQueue(),
		failures:           failures,
		unknownSigners:     make(chan struct{}, 1),
	}
}

// IsAhead reports whether status shows a newer checkpoint or a higher lease than the node has.
func (s *Syncer) IsAhead(status *wire.Status) bool {
	return s.isAhead(newHint(wire.Contact{}, status))
}

func (s *Syncer) isAhead(shown hint) bool {
	return shown.version.IsNewerThan(s.keeper.GetVersion()) || s.lacksLease(shown)
}

func (s *Syncer) lacksLease(shown hint) bool {
	ownVersion := s.keeper.GetLeaseVersion()
	return ownVersion > 0 && shown.leaseVersion > ownVersion
}

// ObserveStatus notes the versions that a peer shows. It does not block.
func (s *Syncer) ObserveStatus(peer wire.Contact, status *wire.Status) {
	next, target := newHint(peer, status), s.unknownSenderQueue
	if !s.isPromising(next) {
		return
	}
	if known, _ := s.table.GetPeer(peer); known.Contact == peer {
		target = s.peerQueue
	}
	select {
	case target.hints <- next:
	default:
	}
}

// GetStateSource returns the peer whose state is being applied, or nil.
func (s *Syncer) GetStateSource() *wire.Contact {
	return s.stateSource.Load()
}

func (s *Syncer) isPromising(next hint) bool {
	if !s.isAhead(next) {
		return false
	}
	failure, _ := s.failures.Get(next.peer.Address)
	return !time.Now().Before(failure.retryTime) && !s.table.IsBanned(next.peer, time.Now())
}

// Run pulls from the peers that ObserveStatus reports, until ctx ends.
func (s *Syncer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.pullMissingStatements(ctx) })
	tasks.Go(func() { s.processHints(ctx, s.unknownSenderQueue) })
	tasks.Go(func() { s.watchForRotations(ctx) })
	s.processHints(ctx, s.peerQueue)
}

// watchForRotations checks most often after the start, because the node may have missed a rotation, and after it has seen one.
func (s *Syncer) watchForRotations(ctx context.Context) {
	for interval := pullRetryDelay; ; {
		select {
		case <-ctx.Done():
			return
		case <-s.keeper.rotated:
			interval = pullRetryDelay
		case <-time.After(interval):
			interval = min(2*interval, rotationCheckInterval)
		}
		s.checkForRotation(ctx)
	}
}

// checkForRotation pulls from a peer that shows an older version, since hints cover only newer ones.
func (s *Syncer) checkForRotation(ctx context.Context) {
	now, version := time.Now(), s.keeper.GetState().Version()
	behind := s.table.ListContacts(func(peer *routing.Peer) bool {
		return peer.IsUsable(now) && peer.Status.Version != wire.NewVersion(version) && !peer.Status.Version.IsNewerThan(version)
	})
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	for _, peer := range routing.SampleSlice(behind, 1) {
		s.pullFromPeer(ctx, s.peerQueue, peer, true)
	}
}

func (s *Syncer) pullFromPeer(ctx context.Context, queue hintQueue, peer wire.Contact, startsWithTip bool) {
	if startsWithTip {
		err := s.pullState(ctx, peer, s.exchangeByDatagram)
		if !errors.Is(err, commitment.ErrIncomplete) || errors.Is(err, commitment.ErrRetiredSigners) {
			return
		}
	}
	if !queue.streams.TryAcquire(getPullKey(peer)) {
		return
	}
	defer queue.streams.Release(getPullKey(peer))
	if s.pullState(ctx, peer, s.exchangeOnStream) != nil {
		failure, _ := s.failures.Get(peer.Address)
		failure.hasStreamFailed = true
		s.failures.Add(peer.Address, failure)
	}
}

func (s *Syncer) processHints(ctx context.Context, queue hintQueue) {
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-queue.hints:
			s.followHint(ctx, queue, next)
		}
	}
}

// CatchUp pulls from peers in the table that show a newer version. It reports
// whether peers have answered in this run, and most of them show no more blocks and no higher lease than it has.
func (s *Syncer) CatchUp(ctx context.Context) bool {
	var hints []hint
	confirmedCount := 0
	now := time.Now()
	for peer := range s.table.All() {
		if !peer.IsUsable(now) || peer.IsUnconfirmed {
			continue
		}
		if confirmedCount++; s.IsAhead(&peer.Status) {
			hints = append(hints, newHint(peer.Contact, &peer.Status))
		}
	}
	for _, next := range routing.SampleSlice(hints, catchUpPeerCount) {
		s.followHint(ctx, s.peerQueue, next)
	}
	aheadCount := 0
	for _, shown := range hints {
		if shown.version.Size > s.keeper.GetVersion().Size || s.lacksLease(shown) {
			aheadCount++
		}
	}
	return 2*aheadCount < confirmedCount
}

// followHint starts a pull and waits for it, at most for its hedge delay.
func (s *Syncer) followHint(ctx context.Context, queue hintQueue, next hint) {
	state := s.keeper.GetState()
	if !s.isPromising(next) || !queue.pulls.TryAcquire(getPullKey(next.peer)) {
		return
	}
	failure, _ := s.failures.Get(next.peer.Address)
	failure.retryTime = time.Now().Add(pullRetryDelay)
	s.failures.Add(next.peer.Address, failure)
	startsWithTip, hedgeDelay := failure.isRejected || failure.hasStreamFailed || state.Checkpoint() != nil && next.version.Size <= state.Version().Size+maxTipHashes, fullHedgeDelay
	if startsWithTip {
		hedgeDelay = tipHedgeDelay
	}
	pullCtx, cancel := context.WithTimeout(ctx, pullTimeout)
	go func() {
		defer cancel()
		defer queue.pulls.Release(getPullKey(next.peer))
		s.pullFromPeer(pullCtx, queue, next.peer, startsWithTip)
		if !s.isAhead(next) {
			s.failures.Remove(next.peer.Address)
		}
	}()
	select {
	case <-pullCtx.Done():
	case <-time.After(hedgeDelay):
	}
}

type exchangeFunction func(ctx context.Context, peer wire.Contact, request wire.Request, reply *wire.State) error

func (s *Syncer) pullState(ctx context.Context, peer wire.Contact, exchange exchangeFunction) error {
	var reply wire.State
	if err := exchange(
		ctx,
		peer,
		s.keeper.buildRequest(),
		&reply,
	); err != nil ||
		len(reply.Delta)+len(reply.Lease) == 0 {
		return err
	}
	s.stateSource.Store(&peer)
	err := s.keeper.Apply(&reply)
	s.stateSource.CompareAndSwap(&peer, nil)
	if len(reply.Statement) > 0 && s.keeper.GetState().Statement() != nil {
		s.statementSource.Store(&peer)
	}
	if errors.Is(err, commitment.ErrSignature) {
		s.reportUnknownSigners()
	}
	if err != nil && !errors.Is(err, commitment.ErrIncomplete) {
		s.failures.Add(peer.Address, pullFailure{retryTime: time.Now().Add(rejectionRetryDelay), isRejected: true})
		s.reject(peer, errors.Join(err, s.keeper.Signers.CheckConflict()))
	}
	return err
}

// exchangeByDatagram leaves a page of rotations that may be truncated to a stream. Under a lease, the
// checkpoint would verify without the remaining ones, which parties without root keys need.
func (s *Syncer) exchangeByDatagram(
	ctx context.Context,
	peer wire.Contact,
	request wire.Request,
	reply *wire.State,
) error {
	err := s.endpoint.Exchange(ctx, peer, request, reply)
	if err == nil && len(reply.Delta) > commitment.MaxRotationPageSize/2 {
		return commitment.ErrIncomplete
	}
	return err
}

func (s *Syncer) exchangeOnStream(
	ctx context.Context,
	peer wire.Contact,
	request wire.Request,
	reply *wire.State,
) error {
	stream, err := s.streams.Open(ctx, peer, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	return wire.ReadMessage(transport.EnforceProgress(ctx, stream, nil), wire.MaxStateSize, reply)
}
