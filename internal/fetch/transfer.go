package fetch

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	maxHolders = 8
	// While more holders are expected, each is asked for minShare chunks. They
	// take 16 ms at 20 Mbit/s, which keeps the holder busy until the rest is assigned.
	minShare = 32
	// Finding another holder takes two round trips, so it pays only if each
	// present one has more than recruitThreshold chunks to send.
	recruitThreshold = 256
	// bulkTimeoutFactor stretches the deadlines of transfers that yield to others at the holder.
	bulkTimeoutFactor = 2
)

var errForgedChunk = fmt.Errorf("%w: sent a range that differs from the verified payload", content.ErrForged)

// transfer reads a payload as ranges of datagrams from several holders at
// once. It needs no handshake and has no slow start, so a payload within the
// window arrives one round trip after the holders announced it.
//
// A payload can be verified only as a whole. If one from several holders fails,
// each holder must complete its own copy, and the first copy that verifies
// exposes the forger.
type transfer struct {
	*reporter
	id             uint32
	endpoint       *transport.Endpoint
	request        Request
	chunkAllowance time.Duration
	// progress is signaled when advanceDownloads has something to do.
	progress chan struct{}

	mutex   sync.Mutex
	holders []*holder
	// downloads outlive their holders, so that a later holder continues where they stopped.
	downloads  []*download
	calls      []*transport.Call
	stallCount int
	extraDelay time.Duration
	// mixedFailure is a download from several holders that failed verification.
	mixedFailure *download
	// At most one of result and upgradeErr is set, and either ends the fetch.
	result     *Result
	upgradeErr error
}

func newTransfer(reporter *reporter, endpoint *transport.Endpoint, request Request) *transfer {
	t := &transfer{reporter: reporter, id: rand.Uint32(), endpoint: endpoint, request: request, chunkAllowance: chunkAllowance, progress: make(chan struct{}, 1)}
	if request.Purpose != wire.PurposeInteractive {
		t.chunkAllowance *= bulkTimeoutFactor
	}
	return t
}

// addHolder takes a reply that announces the payload, or that contains it.
func (t *transfer) addHolder(contact wire.Contact, evidence *content.Evidence, reply *wire.GetReply, roundTrip time.Duration) {
	if t.isDone() || t.isExcluded(contact) {
		return
	}
	added := &holder{contact: contact, evidence: evidence, envelope: reply.Envelope, hedgeDelay: ComputeHedgeDelay(min(roundTrip, maxRoundTrip))}
	if len(reply.Payload) >= int(reply.Tag.Size) {
		t.request.PayloadBytes.Add(uint64(len(reply.Payload)))
		if err := t.verifyPayload(added, reply.Payload); err != nil {
			t.rejectPeer(contact, err)
		}
		return
	}
	if t.request.Purpose != wire.PurposeInteractive {
		added.hedgeDelay *= bulkTimeoutFactor
	}
	maxBacklog := wire.BusyBacklog
	if reply.Availability == wire.AvailabilityBusy {
		maxBacklog = wire.MaxBacklog
	}
	added.hedgeDelay += t.extraDelay + min(time.Duration(reply.BacklogMilliseconds)*time.Millisecond, maxBacklog)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(t.holders, func(known *holder) bool { return known.contact == contact }) {
		return
	}
	for _, started := range t.downloads {
		if t.mixedFailure == nil && started.hash == evidence.Hash && started.tag == reply.Tag {
			added.download = started
		}
	}
	if index := slices.IndexFunc(t.holders, func(known *holder) bool { return known.isLagging }); len(t.holders) == maxHolders {
		if index < 0 {
			return
		}
		t.removeHolder(t.holders[index])
	}
	if added.download == nil {
		var gatherEnd time.Time
		if t.request.Purpose != wire.PurposeBulk {
			gatherEnd = time.Now().Add(ComputeGatherDelay(roundTrip))
		}
		added.download = newDownload(evidence.Hash, reply.Tag, gatherEnd)
		t.downloads = append(t.downloads[max(0, len(t.downloads)-maxHolders):], added.download)
	}
	t.holders = append(t.holders, added)
}

func (t *transfer) removeHolder(removed *holder) {
	t.closeRanges(removed)
	t.holders = slices.DeleteFunc(t.holders, func(known *holder) bool { return known == removed })
}

// isRunning reports whether any holder is still being read. Like needsHolders,
// it reads only fields that the fetching goroutine writes.
func (t *transfer) isRunning() bool {
	return len(t.holders) > 0
}

func (t *transfer) isDone() bool {
	return t.result != nil || t.upgradeErr != nil
}

// needsHolders reports whether no holder keeps pace.
func (t *transfer) needsHolders() bool {
	return !slices.ContainsFunc(t.holders, func(known *holder) bool { return !known.isLagging })
}

// isWorthMoreHolders reports whether every download is large for the number of
// its holders. That includes the endless payload that a liar announces. It is also
// true if the only holder is overdue, because one can trickle without ever lagging.
func (t *transfer) isWorthMoreHolders(now time.Time) bool {
	if len(t.holders) == 1 && len(t.holders[0].ranges) > 0 && now.After(t.holders[0].expectedEnd) {
		return true
	}
	threshold := recruitThreshold
	if t.request.Purpose == wire.PurposeBulk {
		threshold *= maxHolders
	}
	return len(t.holders) < maxHolders && !slices.ContainsFunc(t.holders, func(known *holder) bool {
		return now.Before(known.download.gatherEnd) || len(known.download.chunks) <= threshold*len(t.holders)
	})
}

// advanceDownloads returns the verified piece, or else requests what is missing and
// returns the time of the next decision, which is zero if there is none.
func (t *transfer) advanceDownloads(now time.Time) (result *Result, deadline time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, source := range slices.Clone(t.holders) {
		t.settleRanges(source, now)
		if !t.isDone() && source.download.missingCount == 0 {
			t.finishDownload(source.download)
		}
		if source.failureCount >= maxHolderFailures {
			t.removeHolder(source)
		}
	}
	if t.isDone() {
		return t.result, time.Time{}
	}
	for _, source := range t.holders {
		t.assignChunks(source, now)
		if len(source.ranges) > 0 {
			deadline = getEarlier(deadline, source.getNextDeadline())
		}
	}
	for _, source := range t.holders {
		if gatherEnd := source.download.gatherEnd; now.Before(gatherEnd) && slices.ContainsFunc(source.download.chunks, chunk.isUnassigned) {
			deadline = getEarlier(deadline, gatherEnd)
		}
	}
	return nil, deadline
}

// assignChunks asks a holder for its share of the chunks that nobody is asked for.
func (t *transfer) assignChunks(source *holder, now time.Time) {
	for share := t.computeShare(source, now); share > 0; {
		first, runLength, _ := source.download.findUnassigned()
		minCount := 0
		if t.request.Purpose != wire.PurposeBulk && len(source.ranges) == 0 {
			minCount = minWindow // A range download must not starve interactive reads.
		}
		if runLength == 0 {
			return
		}
		count := t.fetcher.window.reserveChunks(min(share, runLength, maxRangeLength), minCount, t.progress)
		if count == 0 {
			return
		}
		t.requestRange(source, first, count, now)
		share -= count
	}
}

// computeShare returns how many more chunks to ask a holder for, so that the
// holders of its download finish together.
func (t *transfer) computeShare(source *holder, now time.Time) int {
	_, _, outstandingCount := source.download.findUnassigned()
	inFlight := source.countInFlight()
	if source.isLagging || t.isDoubtful(source) || outstandingCount == 0 || inFlight > holderWindow-minShare {
		return 0
	}
	windowSize := t.computeHolderWindow(source.download)
	if now.Before(source.download.gatherEnd) {
		return min(minShare, windowSize) - inFlight
	}
	holderCount := 0
	for _, other := range t.holders {
		if other.download == source.download && !other.isLagging && !t.isDoubtful(other) {
			holderCount, outstandingCount = holderCount+1, outstandingCount+other.countInFlight()
		}
	}
	return min((outstandingCount+holderCount-1)/holderCount, windowSize) - inFlight
}

// computeHolderWindow returns the most chunks that one holder of a download may
// have in flight. If other holders announced less than half its size, either side
// may be lying. The window then starts in proportion to the download's support,
// and grows with each chunk: an inflated size wastes little, and no download waits.
func (t *transfer) computeHolderWindow(candidate *download) int {
	supporterCount, opponentCount := 0, 0
	for _, other := range t.holders {
		if other.download.tag.Size < candidate.tag.Size/2 {
			opponentCount++
		} else {
			supporterCount++
		}
	}
	if opponentCount == 0 {
		return holderWindow
	}
	return min(minShare*supporterCount/opponentCount+len(candidate.chunks)-candidate.missingCount, holderWindow)
}

// finishDownload verifies a complete download, and deals with the forgers if it fails.
func (t *transfer) finishDownload(complete *download) {
	t.downloads = slices.DeleteFunc(t.downloads, func(started *download) bool { return started == complete })
	suppliers := complete.listSuppliers(func(int) bool { return true })
	// A complete download no longer changes, and the read goroutine must not wait for verification.
	t.mutex.Unlock()
	err := t.verifyPayload(suppliers[0], complete.data)
	t.mutex.Lock()
	switch {
	case t.result != nil && t.mixedFailure != nil && t.hasOwnEncoding():
		for _, forger := range t.mixedFailure.findForgers(complete) {
			if slices.Contains(t.holders, forger) {
				t.rejectPeer(forger.contact, errForgedChunk)
			}
		}
	case err == nil:
	case len(suppliers) == 1:
		t.rejectPeer(suppliers[0].contact, err)
		t.removeHolder(suppliers[0])
		restarted := newDownload(complete.hash, complete.tag, time.Time{})
		t.downloads = append(t.downloads, restarted)
		t.replaceDownload(complete, func(*holder) *download { return restarted })
	default:
		t.mixedFailure = complete
		t.replaceDownload(complete, complete.copySupplierChunks)
	}
}

// hasOwnEncoding reports whether the verified payload is what this program's
// encoder makes of the piece. A forger can pad another valid encoding until it has
// an honest holder's tag, and a comparison with that one would blame the honest holder.
func (t *transfer) hasOwnEncoding() bool {
	return bytes.Equal(t.result.Reply.Payload, t.result.BuildRecord().GetPayload(t.request.Key.Kind))
}

func (t *transfer) replaceDownload(failed *download, getReplacement func(*holder) *download) {
	for _, source := range t.holders {
		if source.download == failed {
			t.closeRanges(source)
			source.download = getReplacement(source)
		}
	}
}

// verifyPayload ends the fetch, or returns the reason to reject payload.
func (t *transfer) verifyPayload(source *holder, payload []byte) error {
	piece, err := source.evidence.VerifyPayload(payload)
	if errors.Is(err, ledger.ErrUpgradeRequired) {
		t.upgradeErr = &UpgradeError{Envelope: source.envelope, cause: err}
		return nil
	}
	if err == nil {
		t.result = &Result{Piece: piece, Evidence: source.evidence, Reply: content.Reply{Envelope: source.envelope, Payload: payload}}
		t.rejectInflatedSizes(piece)
		t.traceStep(source.contact, StepVerified, nil)
	}
	return err
}

// rejectInflatedSizes rejects the holders that announced more bytes than any encoder makes of piece.
func (t *transfer) rejectInflatedSizes(piece *content.Piece) {
	size := len(piece.Body) + len(piece.Receipts) + len(piece.TileHashes)*len(piece.Hash)
	for _, other := range t.holders {
		if announced := int(other.download.tag.Size); other.download.hash == piece.Hash && announced > size+size/128+1024 {
			t.rejectPeer(other.contact, fmt.Errorf("%w: announced %d bytes for a payload of %d", content.ErrForged, announced, size))
		}
	}
}

func (t *transfer) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, source := range t.holders {
		t.closeRanges(source)
	}
	for _, call := range t.calls {
		call.Close()
	}
	t.fetcher.window.removeWaiter(t.progress)
}
