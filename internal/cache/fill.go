package cache

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// With 30% of nodes down, seedCount owners all fail 0.8% of the time.
	seedCount = 4
	// replyTimeout exceeds a round trip between continents, and a holder's queue of segments.
	replyTimeout = 300 * time.Millisecond
	// A segment's timeout doubles with each of a fill's first maxBackoffCount timeouts, because repeating late segments deepens an overload.
	maxBackoffCount = 2
	// timeoutResolution is the interval at which a fill checks its timeouts.
	timeoutResolution = retryDelay / 2
	// confirmationTimeout covers a route to the owners and one delayed reply.
	confirmationTimeout = 2 * replyTimeout
	// stallTimeout exceeds the time from a checkpoint until the owners have its block.
	stallTimeout = 3 * time.Second
	// expectedStatusSize holds the contacts and 100 segments.
	expectedStatusSize = 600
	// taskQueueLength exceeds the fragments of maxOpenCount typical segments.
	taskQueueLength = 1024
)

var (
	errStalled     = errors.New("no peer of the swarm delivers a segment")
	errUnconfirmed = errors.New("no holder confirms the demand")
)

// fill downloads one block from its swarm. All its methods but postTask run on one goroutine.
type fill struct {
	Network
	hash    ledger.Hash
	holding *Holding
	// soleHost is valid while only that host has reported demand. No segment is requested until then.
	soleHost netip.AddrPort
	swarm    swarm
	tasks    chan func()
	calls    map[*call]struct{}

	// evidence and manifest are nil until the first segment has verified.
	evidence                   *content.Evidence
	manifest                   *content.Manifest
	verified                   content.SegmentSet
	isComplete                 bool
	progressTime               time.Time
	receivedSize, timeoutCount int
}

// call is a request that awaits its reply. It stays open after onTimeout, unless that closes it.
type call struct {
	sent      *transport.Call
	deadline  time.Time
	onTimeout func()
}

// pullBlock returns the verified record of a block, and adds each segment to holding as it verifies.
func pullBlock(ctx context.Context, network Network, hash ledger.Hash, holding *Holding, soleHost netip.AddrPort) (_ *record.Record, receivedSize int, err error) {
	f := &fill{Network: network, hash: hash, holding: holding, soleHost: soleHost, tasks: make(chan func(), taskQueueLength), calls: make(map[*call]struct{}), progressTime: time.Now()}
	err = f.exchangeSegments(ctx)
	for open := range f.calls {
		f.closeCall(open)
	}
	if err != nil {
		return nil, f.receivedSize, err
	}
	pulled, err := f.buildRecord()
	return pulled, f.receivedSize, err
}

func (f *fill) exchangeSegments(ctx context.Context) error {
	ticker := time.NewTicker(timeoutResolution)
	defer ticker.Stop()
	for f.sendRequests(); !f.isComplete; {
		select {
		case run := <-f.tasks:
			run()
		case now := <-ticker.C:
			for len(f.tasks) > 0 { // What has arrived must not be taken for a timeout.
				(<-f.tasks)()
			}
			for open := range f.calls {
				if now.After(open.deadline) {
					open.deadline = now.Add(fillTimeout)
					open.onTimeout()
				}
			}
			if f.soleHost.IsValid() && now.Sub(f.progressTime) > confirmationTimeout {
				return errUnconfirmed
			}
			if f.sendRequests(); len(f.swarm.peers)+len(f.calls) == 0 || now.Sub(f.progressTime) > stallTimeout {
				return errStalled
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// postTask never blocks the endpoint. A task that does not fit has the effect of a lost datagram.
func (f *fill) postTask(run func()) {
	select {
	case f.tasks <- run:
	default:
	}
}

func (f *fill) openCall(timeout time.Duration, onTimeout func()) *call {
	opened := &call{deadline: time.Now().Add(timeout), onTimeout: onTimeout}
	f.calls[opened] = struct{}{}
	return opened
}

func (f *fill) closeCall(closed *call) (wasOpen bool) {
	_, wasOpen = f.calls[closed]
	if delete(f.calls, closed); closed.sent != nil {
		closed.sent.Close()
	}
	return wasOpen
}

func (f *fill) addContacts(contacts []wire.Contact) {
	f.swarm.addContacts(slices.DeleteFunc(contacts, f.Fetcher.Directory.IsBanned))
}

func (f *fill) sendRequests() {
	now := time.Now()
	if f.isComplete {
		return
	}
	if len(f.swarm.peers) < seedCount {
		seeds, _ := f.Table.SelectReferral(content.BlockID(f.hash).Position(), seedCount, seedCount, routing.SharedRandom, now)
		f.addContacts(seeds)
	}
	for !f.soleHost.IsValid() {
		source, index := f.swarm.selectRequest(now)
		if source == nil {
			break
		}
		request := wire.GetSegment{Hash: f.hash, ManifestDigest: source.status.ManifestDigest, Index: uint16(index), NeedsManifest: f.manifest == nil}
		f.requestSegment(&segmentTransfer{source: source, request: request})
	}
	for _, polled := range f.swarm.selectPolls(now) {
		f.pollPeer(polled)
	}
}

func (f *fill) pollPeer(polled *peer) {
	request, sendTime := &wire.GetSwarm{Hash: f.hash, CacheKey: f.NodeKey, NeedsContacts: f.swarm.needsContacts()}, time.Now()
	if polled.status != nil {
		request.MinSegmentCount = uint16(polled.heldCount + 1)
	}
	var poll *call
	poll = f.openCall(wire.MaxSwarmDelay+replyTimeout+polled.roundTrip, func() {
		if isKept := f.swarm.observeSilence(polled); isKept {
			f.closeCall(poll)
		}
	})
	// A request that cannot be sent times out.
	poll.sent, _ = f.Endpoint.StartMessage(polled.contact, request, expectedStatusSize, func(message []byte) {
		f.postTask(func() {
			if status := new(wire.SwarmStatus); wire.Decode(message, status) == nil && f.closeCall(poll) {
				if status.IsHot && wire.GetSenderKey(polled.contact.Address) != f.soleHost {
					f.soleHost = netip.AddrPort{}
				}
				f.swarm.observeStatus(polled, status, sendTime, time.Now())
				if !f.soleHost.IsValid() || polled.heldCount == 0 {
					f.addContacts(routing.FilterReferrals(polled.contact, status.Contacts))
				}
				f.sendRequests()
			}
		})
	})
}

func (f *fill) requestSegment(transfer *segmentTransfer) {
	var fragmentTime time.Time
	transfer.attempt = f.openCall((transfer.source.roundTrip+replyTimeout)<<min(f.timeoutCount, maxBackoffCount), func() {
		// A segment that began and then fell silent has lost its end, which is no sign of overload.
		if fragmentTime.IsZero() || time.Since(fragmentTime) < replyTimeout/2 {
			f.timeoutCount++
		}
		f.endAttempt(transfer)
	})
	attempt := transfer.attempt
	attempt.sent, _ = f.Endpoint.Start(transfer.source.contact, &transfer.request, 0, func(fragment transport.Fragment) {
		fragment.Data = slices.Clone(fragment.Data)
		f.postTask(func() {
			f.receivedSize, fragmentTime = f.receivedSize+len(fragment.Data), time.Now()
			if _, isOpen := f.calls[attempt]; isOpen && transfer.addFragment(fragment) {
				f.endAttempt(transfer)
				f.sendRequests()
			}
		})
	})
}

func (f *fill) endAttempt(transfer *segmentTransfer) {
	if f.closeCall(transfer.attempt); transfer.prepareRepetition() {
		f.requestSegment(transfer)
		return
	}
	var err error
	data := transfer.joinFragments()
	if data != nil {
		err = f.verifySegment(&transfer.request, data)
	}
	// A holder may have replaced its envelope or its bytes between two attempts.
	if errors.Is(err, content.ErrForged) && transfer.repetitionCount == 0 {
		f.Fetcher.RejectedCount.Add(1)
		f.Fetcher.Directory.Ban(transfer.source.contact)
	}
	if f.swarm.endRequest(transfer.source, int(transfer.request.Index), data != nil && err == nil, time.Now()); err != nil {
		transfer.source.isRejected = true
		f.swarm.removePeer(transfer.source)
	}
}

// verifySegment adopts a manifest only together with a segment that confirms it.
func (f *fill) verifySegment(request *wire.GetSegment, data []byte) (err error) {
	var head *content.Reply
	manifest, index := f.manifest, int(request.Index)
	if request.NeedsManifest {
		if head, manifest, err = f.verifyHead(data); err != nil {
			return err
		}
		head.Payload, data = head.Payload[:manifest.Size], head.Payload[manifest.Size:]
		if index >= len(manifest.Segments) || wire.ComputeDigest(head.Payload) != request.ManifestDigest {
			return fmt.Errorf("%w: the manifest differs from the announced one", content.ErrForged)
		}
	}
	segment, err := manifest.VerifySegment(index, data)
	if err != nil {
		return err
	}
	if request.NeedsManifest {
		f.manifest, f.swarm.digest, f.swarm.isRequested = manifest, request.ManifestDigest, make([]bool, len(manifest.Segments))
		f.holding.setHead(*head, len(manifest.Segments))
	}
	f.verified.Add(segment)
	f.isComplete, f.progressTime = f.holding.addSegment(index, data), time.Now()
	return nil
}

func (f *fill) verifyHead(data []byte) (head *content.Reply, manifest *content.Manifest, err error) {
	if head, err = content.DecodeReply(data); err != nil {
		return nil, nil, err
	}
	if f.evidence, err = content.VerifyEnvelope(f.Fetcher.Anchor, newBlockKey(f.hash), &head.Envelope); err != nil {
		return nil, nil, err
	}
	manifest, err = f.evidence.VerifyManifest(head.Payload)
	return head, manifest, err
}

// buildRecord compresses the block again, because a peer's payload can carry padding or other boundaries.
func (f *fill) buildRecord() (*record.Record, error) {
	piece, err := f.manifest.AssemblePiece(&f.verified)
	if err != nil {
		return nil, err
	}
	payload, err := content.ReencodeBlockPayload(piece.Block, slices.Concat(append([][]byte{f.holding.head.Payload}, f.holding.segments...)...))
	return &record.Record{Number: piece.Number, TileProof: f.evidence.TileProof(), Header: slices.Clone(piece.Header), Payload: payload}, err
}
