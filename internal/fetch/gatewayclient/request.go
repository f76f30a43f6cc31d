package gatewayclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

// A response of up to maxShortResponseSize, such as a header or a failure, is no transfer. Many at once show a busy host, not a full link.
const maxShortResponseSize = 4 << 10

func (o *Operation) askPeer(parent context.Context, peer *Peer, now time.Time) {
	parent = o.traceHandshakes(parent, peer)
	ctx, cancel := context.WithCancel(parent)
	a := &attempt{peer: peer, downlink: &o.pool.downlink, cancel: cancel, backoff: 1, startedAt: now, answerDeadline: now.Add(peer.getTimeout(now))}
	o.getHistory(peer).wasAsked, o.attempts[peer] = true, a
	o.getHistory(peer).firstRequestTime = cmp.Or(o.getHistory(peer).firstRequestTime, now)
	peer.activeCount++
	request := Request{Path: o.Path, SizeLimit: o.SizeLimit, BypassesCaches: o.getHistory(peer).hasResponded}
	if o.isResumable && o.furthest != nil {
		if a.omitted = o.furthest.omitted.extend(o.key.Kind, o.furthest.received); a.omitted.count > 0 {
			request.Path += fmt.Sprint("/from/", a.omitted.count)
		}
	}
	verifier := progressVerifier{key: o.key, anchor: o.anchor, omittedSize: len(a.omitted.data) - a.omitted.manifestSize, nextIndex: a.omitted.count}
	request.OnProgress = func(data []byte, size int64) {
		o.pool.update(func() { o.recordBytes(ctx, a, data, size) })
		if len(a.received) > 0 && verifier.verifyNewSegments(a.received) {
			o.pool.update(func() { a.verifiedAt = time.Now() })
		}
	}
	go func() {
		a.response, a.err = peer.SendRequest(ctx, request)
		o.pool.update(func() { o.completed = append(o.completed, a) })
		o.wake()
	}()
	if !o.hasStalled && o.SpareCount == 0 {
		o.pool.probePeer(parent, peer, now)
	}
}

// recordBytes runs on the goroutine of the request, whose context is ctx.
func (o *Operation) recordBytes(ctx context.Context, a *attempt, data []byte, size int64) {
	byteCount, now := len(data), time.Now()
	o.pool.ReceivedBytes.Add(uint64(byteCount))
	if ctx.Err() != nil {
		return
	}
	if !a.isStreaming() {
		for _, racer := range o.attempts {
			racer.raceSize = 0
		}
		o.pool.notifyQueries()
	}
	a.recordBytes(byteCount, size, now)
	// Sending the same bytes again is no progress.
	if isShort := size > 0 && size <= maxShortResponseSize; !isShort && (a.receivedSize-o.progressSizes[a.omitted.count])*int64(a.downlink.streamCount) >= flightSize {
		o.progressSizes[a.omitted.count] = a.receivedSize
		o.restartTimeouts(now)
	}
	a.extendDeadline(a, slownessFactor*a.downlink.streamCount*byteCount, now)
	for follower := range o.iterateFollowers {
		for _, waiting := range follower.attempts {
			// A later request explains a delay only if its own response lasts, as on a full link.
			if follower != o && !waiting.isOverdue && (a.downlink.canWaitBehind(waiting.startedAt, a.startedAt) || a.hasShownRate(now)) {
				waiting.extendDeadline(a, slownessFactor*byteCount, now)
			}
		}
	}
	if o.SizeLimit > MaxControlSize {
		if len(a.received)+byteCount > cap(a.received) {
			// append grows by a quarter, and so copies a large response four times.
			a.received = slices.Grow(a.received, len(a.received)+byteCount)
		}
		if a.received = append(a.received, data...); o.furthest == nil || a.getPrefixSize() > o.furthest.getPrefixSize() {
			o.furthest = a
		}
	}
}

// iterateFollowers yields o and the operations that can wait behind it.
func (o *Operation) iterateFollowers(yield func(*Operation) bool) {
	for other := range o.pool.operations {
		if o.pool.downlink.canWaitBehind(other.startedAt, o.startedAt) && !yield(other) {
			return
		}
	}
}

func (o *Operation) restartTimeouts(now time.Time) {
	for follower := range o.iterateFollowers {
		follower.progressedAt = now
	}
}

// deferQueuedTimeouts is for a finished query, whose response may have been too short to occupy the link.
// That is no progress of the queries behind it, so they outlast their timeout only while the queue keeps moving.
// A query is in no queue if a later one has passed it at once.
func (o *Operation) deferQueuedTimeouts(sender *peerHistory, now time.Time) {
	isPrompt := now.Sub(o.startedAt) < maxDeferral
	if !isPrompt && now.Sub(sender.firstRequestTime) < maxDeferral {
		return // Other peers have caused the delay, so it shows no queue.
	}
	if isPrompt && o.startedAt.After(o.pool.promptStartTime) {
		o.pool.promptStartTime = o.startedAt
	}
	for follower := range o.iterateFollowers {
		follower.queueDeadline = now.Add(min(silenceTimeout, follower.ProgressTimeout))
	}
}

// deferLaterAttempts keeps the requests that were sent after finished from being overdue. They may wait behind it on
// a slow link, where a hedge would only lengthen the queue. Each request has few predecessors, so its delay is
// bounded.
func (o *Operation) deferLaterAttempts(finished *attempt, now time.Time) {
	deadline := now.Add(o.pool.downlink.getHedgeDelay())
	for other := range o.pool.operations {
		for _, waiting := range other.attempts {
			isBehind := !waiting.startedAt.Before(finished.startedAt) && waiting.peer.isLive(waiting.startedAt)
			if isBehind && !waiting.isOverdue && !waiting.isStreaming() && deadline.After(waiting.extendedDeadline) {
				waiting.extendedDeadline = deadline
			}
		}
	}
}

func (o *Operation) selectTimeout() time.Duration {
	if o.InitialTimeout > 0 && o.progressedAt.Equal(o.startedAt) && o.pool.downlink.streamCount == 0 {
		return min(o.InitialTimeout, o.ProgressTimeout)
	}
	return o.ProgressTimeout
}

// getProgressDeadline returns when the query ends if it may last for timeout without progress.
func (o *Operation) getProgressDeadline(timeout time.Duration) time.Time {
	deadlines := []time.Time{o.progressedAt.Add(timeout), o.outageDeadline}
	for _, history := range o.histories {
		if !history.hasResponded {
			deadlines = append(deadlines, history.handshakeDeadline)
		}
	}
	if o.pool.downlink.canWaitBehind(o.startedAt, o.pool.promptStartTime) {
		deadlines = append(deadlines, o.queueDeadline)
	}
	return slices.MaxFunc(deadlines, time.Time.Compare)
}

func (o *Operation) endAttempt(a *attempt) {
	a.cancel()
	delete(o.attempts, a.peer)
	if a.peer.activeCount--; a.isStreaming() {
		a.downlink.streamCount--
	}
}

func (o *Operation) cancelAttempts(attempts []*attempt) {
	for _, a := range attempts {
		o.endAttempt(a)
		o.getHistory(a.peer).wasAsked = a.isOverdue
	}
}

func (o *Operation) finishAttempt(ctx context.Context, a *attempt) (isFinal bool) {
	peer, response, err, isRejected := a.peer, a.response, a.err, false
	isJoined := err == nil && response.Status == http.StatusOK && a.omitted.count > 0
	if isJoined {
		response.IsJoined = true
		response.Body, err = a.omitted.completeReply(response.Body)
	}
	// A cache, or the sender of the leading segments, may have caused a failure.
	deservesRetry := a.err == nil && response.MayBeCached || isJoined
	if err == nil && !slices.Contains(replyStatuses, response.Status) {
		err = fmt.Errorf("status %d", response.Status)
	} else if err == nil {
		isFinal, err = o.Accept(peer.URL, response)
		isRejected = err != nil && !deservesRetry
	}
	o.pool.mutex.Lock()
	defer o.pool.mutex.Unlock()
	if errors.Is(err, ErrDeferred) {
		o.completed = append(o.completed, a)
		return false
	}
	o.endAttempt(a)
	history := o.getHistory(peer)
	history.hasResponded, history.isExcluded = true, isRejected
	if err == nil {
		o.answerCount, o.lastErr = o.answerCount+1, errors.New("no valid answer included a result")
		peer.failureCount, peer.demotedUntil = 0, time.Time{}
		if response.Status == http.StatusOK && o.SizeLimit > MaxControlSize && a.isStreaming() {
			a.downlink.latency += (min(a.firstByteAt.Sub(a.startedAt), maxDeferral/2) - a.downlink.latency) / sampleCount
		}
		if isFinal {
			o.deferLaterAttempts(a, time.Now())
			o.allowance.Budget.RecordSuccess()
			o.deferQueuedTimeouts(history, time.Now())
		} else if response.Status != http.StatusGatewayTimeout && !history.isWitness {
			history.isWitness = true
			o.recordWitness(time.Since(a.startedAt))
		}
		return isFinal
	}
	o.lastErr = fmt.Errorf("%s: %w", peer.URL, err)
	if o.isResumable = o.isResumable && !isJoined; isRejected {
		o.freeCount++ // Load cannot cause an invalid reply, and each peer sends only one.
	} else if response.Status == http.StatusTooManyRequests || response.Status == http.StatusServiceUnavailable {
		peer.busyUntil = time.Now().Add(min(max(response.retryAfter, time.Second), demotionTime))
	}
	if peer.recordFailure(); deservesRetry {
		o.askPeer(ctx, peer, time.Now())
	} else if errors.Is(err, content.ErrForged) {
		o.pool.bannedUntil[peer.URL] = time.Now().Add(banTime)
	}
	return false
}
