package replay

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/browser"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// trailingReplyWindow is how long after a fetch the client's traffic still
// counts toward it. Replies to hedged requests arrive within one round trip
// plus a full uplink queue. A phone's link takes link.LingerTime instead.
const trailingReplyWindow = 400 * time.Millisecond

// replacementDelay is how long signers accept a proposal of an outdated chain.
// Until then the replaced block, labeled as not final, is a right answer.
const replacementDelay = 14 * time.Second

// query is a request resolved against the source.
type query struct {
	content.Key
	number      uint64
	scheduledAt time.Time
	isFinal     bool
}

func (r *replayer) runRequest(ctx context.Context, current *clientState, entry *history.Entry) error {
	fetcher, err := current.beginRequest(entry, r.NewClient)
	if err != nil {
		return fmt.Errorf("create client %d: %w", entry.Client, err)
	}
	if err = r.fetchAndCompare(ctx, fetcher, entry); err != nil {
		err = fmt.Errorf("read the source for the request at %g ms: %w", entry.AtMs, err)
	}
	if onDevice, hasDevice := fetcher.(deviceClient); hasDevice {
		onDevice.describeClient(entry)
	}
	if hasDownlink(fetcher) {
		time.Sleep(link.LingerTime)
	} else {
		time.Sleep(trailingReplyWindow)
	}
	if err := errors.Join(err, current.finishRequest(entry)); err != nil {
		return err
	}
	r.completed <- entry
	return nil
}

// resolveQuery also sets the entry's number and block age. A behind_head that
// reaches below block 0 selects block 0.
func (r *replayer) resolveQuery(ctx context.Context, entry *history.Entry) (q query, err error) {
	q.scheduledAt = r.StartAt.Add(entry.GetOffset())
	if q.Kind, err = entry.ParseKind(); err != nil {
		return q, err
	}
	extent, err := r.Oracle.ReadExtentAt(ctx, q.scheduledAt)
	if err != nil {
		return q, err
	}
	if head := max(extent.BlockCount, 1) - 1; entry.IsPoll() {
		entry.Number = &head
	} else if entry.Number == nil {
		entry.Number = new(head - min(head, *entry.BehindHead))
	}
	q.number, q.isFinal = *entry.Number, *entry.Number < extent.FinalCount
	if q.number < extent.BlockCount {
		entry.BlockAgeMs = new(workload.ToMilliseconds(r.Oracle.ComputeAge(q.number, extent.BlockCount, q.scheduledAt)))
	}
	if q.Index, err = r.resolveIndex(ctx, entry, q); err != nil {
		return q, err
	}
	switch {
	case entry.IsPoll():
		q.Reference = content.Latest()
	case entry.By == workload.ByNumber:
		q.Reference = content.ByNumber(q.number)
	case entry.IsNonexistent():
		q.Reference = content.ByHash(sha256.Sum256(strconv.AppendUint(nil, q.number, 10)))
	default:
		hash, err := r.Oracle.ReadHashAt(ctx, q.number, q.scheduledAt)
		q.Reference = content.ByHash(hash)
		return q, err
	}
	return q, nil
}

// fetchAndCompare completes entry. Only a failure of the source is an error.
func (r *replayer) fetchAndCompare(ctx context.Context, fetcher Client, entry *history.Entry) error {
	q, err := r.resolveQuery(ctx, entry)
	if err != nil {
		return err
	}
	if entry.IsPoll() {
		return r.pollAndCompare(ctx, fetcher, q, entry)
	}
	var requestDigest string
	var requestErr error
	readRequestDigest := sync.OnceFunc(func() {
		r.comparisons.measure(func() {
			requestDigest, _, requestErr = r.Oracle.ReadPartDigest(ctx, q.getPart(), q.number, q.scheduledAt)
		})
	})
	if !q.isFinal {
		// A reorganization can remove the block from the source before the reply.
		go readRequestDigest()
	}
	piece := r.fetchPiece(ctx, fetcher, q, entry)
	if piece == nil {
		r.measureMissedPiece(ctx, q, entry)
		return nil
	}
	repliedAt := time.Now()
	readRequestDigest()
	if requestErr != nil {
		return requestErr
	}
	r.comparisons.measure(func() {
		err = r.compareAnswer(ctx, q, entry, piece, requestDigest, repliedAt)
		if hasDownlink(fetcher) && entry.Outcome == history.OK {
			entry.EncodedBytes = r.Oracle.ComputeEncodedSize(q.Kind, piece)
		}
	})
	return err
}

// compareAnswer judges piece by requestDigest and by the source's digests until repliedAt.
func (r *replayer) compareAnswer(
	ctx context.Context, q query, entry *history.Entry, piece *content.Piece, requestDigest string, repliedAt time.Time,
) error {
	replyDigest, isFinalAtReply, err := r.Oracle.ReadPartDigest(ctx, q.getPart(), q.number, repliedAt)
	digests := []string{requestDigest, replyDigest}
	if err == nil && !q.isFinal && !piece.Finalized && !slices.Contains(digests, oracle.ComputeDigest(piece)) {
		digests, err = r.appendRecentDigests(ctx, digests, q, repliedAt)
	}
	q.judgeAnswer(entry, piece, slices.Compact(digests), isFinalAtReply)
	return err
}

// pollAndCompare is fetchAndCompare for the latest block, where q.number is the head. The answer sets the entry's
// number. It is wrong if its successor was history.TipAge old at request time.
func (r *replayer) pollAndCompare(ctx context.Context, fetcher Client, q query, entry *history.Entry) (err error) {
	piece := r.fetchPiece(ctx, fetcher, q, entry)
	if piece == nil {
		return nil
	}
	repliedAt := time.Now()
	head := q.number
	q.number = piece.Number
	q.isFinal = false
	entry.Number = new(piece.Number)
	r.comparisons.measure(func() {
		var requestDigest string
		if requestDigest, _, err = r.Oracle.ReadPartDigest(ctx, q.getPart(), q.number, q.scheduledAt); err == nil {
			err = r.compareAnswer(ctx, q, entry, piece, requestDigest, repliedAt)
		}
		entry.EncodedBytes = r.Oracle.ComputeEncodedSize(q.Kind, piece)
	})
	if piece.Number < head && q.scheduledAt.Sub(r.Oracle.GetPublishTime(piece.Number+1)) >= history.TipAge {
		entry.Outcome = history.Wrong
		entry.Error = fmt.Sprintf("block %d, the successor of the answer, is over %s old", piece.Number+1, history.TipAge)
	}
	return err
}

// appendRecentDigests appends the source's digests from replacementDelay before the request until repliedAt.
func (r *replayer) appendRecentDigests(ctx context.Context, digests []string, q query, repliedAt time.Time) ([]string, error) {
	const step = 100 * time.Millisecond
	for at := q.scheduledAt.Add(-replacementDelay); at.Before(repliedAt); at = at.Add(step) {
		digest, _, err := r.Oracle.ReadPartDigest(ctx, q.getPart(), q.number, at)
		if err != nil {
			return digests, err
		}
		if digest != "" && !slices.Contains(digests, digest) {
			digests = append(digests, digest)
		}
	}
	return digests, nil
}

// measureMissedPiece lets the figures by piece size include failed requests.
func (r *replayer) measureMissedPiece(ctx context.Context, q query, entry *history.Entry) {
	if entry.Outcome != history.Unavailable || entry.IsNonexistent() {
		return
	}
	r.comparisons.measure(func() {
		// A reorganization can have removed the block.
		if piece, err := r.Oracle.ReadPart(ctx, q.getPart(), q.number, q.scheduledAt); err == nil {
			entry.MissedBytes = uint64(piece.Size())
			entry.EncodedBytes = r.Oracle.ComputeEncodedSize(q.Kind, piece)
		}
	})
}

// fetchPiece is the timed path. It returns nil, and sets the outcome, if the
// client gives no answer.
func (r *replayer) fetchPiece(ctx context.Context, fetcher Client, q query, entry *history.Entry) *content.Piece {
	if r.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, q.scheduledAt.Add(r.Timeout))
		defer cancel()
	}
	entry.LagMs = workload.ToMilliseconds(time.Since(q.scheduledAt))
	steps := stepRecorder{scheduledAt: q.scheduledAt}
	ctx, pageSteps := browser.WithStepRecorder(ctx, q.scheduledAt)
	piece, err := q.fetchKey(client.WithTrace(ctx, steps.observeEvent), fetcher)
	entry.Steps = cmp.Or(pageSteps.GetSteps(), steps.getSteps())
	entry.LatencyMs = workload.ToMilliseconds(time.Since(q.scheduledAt))
	switch {
	case err == nil:
		return piece
	case errors.Is(err, client.ErrNotYetAvailable):
		entry.Outcome, entry.IsNotFound = history.NotYetAvailable, errors.Is(err, client.ErrNotFound)
	default:
		entry.Outcome, entry.Error, entry.IsNotFound = history.Unavailable, err.Error(), errors.Is(err, client.ErrNotFound)
	}
	return nil
}

func (q query) judgeAnswer(entry *history.Entry, piece *content.Piece, sourceDigests []string, isFinalAtReply bool) {
	entry.Digest, entry.VerifiedBytes, entry.IsFinalized = oracle.ComputeDigest(piece), uint64(piece.Size()), piece.Finalized
	if !q.isFinal {
		entry.SourceDigests = sourceDigests
	}
	entry.Outcome = history.Wrong
	switch hash, isByHash := q.Reference.Hash(); {
	case !slices.Contains(sourceDigests, entry.Digest):
		entry.Error = "the bytes differ from the source's"
	case isByHash && piece.Hash != hash:
		entry.Error = "the block has another hash than the requested one"
	case piece.Unconfirmed && !isByHash:
		entry.Error = "the block is unconfirmed, but was requested by number"
	case piece.Finalized && !isFinalAtReply:
		entry.Error = "the block is labeled finalized, but is not final in the source"
	default:
		entry.Outcome = history.OK
	}
}
