package fetch

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

// This file passes what replies show of signers and leases to signers.go, lease.go and quorum.go.

// errLeasePending marks a response whose sender has not supplied its lease yet.
var errLeasePending = errors.New("the sender's signer lease has not arrived")

// needsLease reports whether a higher lease could make more of an envelope whose verification gave evidence and err.
func needsLease(evidence *content.Evidence, err error) bool {
	return !errors.Is(err, content.ErrForged) && (err != nil || evidence.Checkpoint == nil && !evidence.IsProven)
}

// isOutdatedSignature reports whether err is that of signers whom an honest peer may still show.
func isOutdatedSignature(err error) bool {
	return errors.Is(err, commitment.ErrRetiredSigners) || errors.Is(err, commitment.ErrLeaseExpired) ||
		errors.Is(err, errLeasePending)
}

// mayHaveSkippedSigners reports whether err, of a reply that claims leaseVersion, may be that of signers between the
// network file's and the lease's. The client never learns their keys, and an honest node shows their checkpoint
// until it has one of the current signers.
func (f *Fetcher) mayHaveSkippedSigners(leaseVersion uint32, err error) bool {
	if !errors.Is(err, commitment.ErrSignature) {
		return false
	}
	policy := f.Signers.GetPolicy()
	return leaseVersion <= policy.GetLeaseVersion() && policy.LacksRotations()
}

// verifyReply verifies received, and reports whether it waits for its sender's lease, after which it is handled again.
func (o *operation) verifyReply(received *exchange) (isDeferred bool, err error) {
	if o.signers == nil {
		return false, received.verifyReply(o.request.Anchor)
	}
	for {
		version := o.fetcher.getLeaseVersion()
		err := received.verifyReply(o.request.Anchor)
		if o.fetcher.mayHaveSkippedSigners(received.reply.Envelope.LeaseVersion, err) {
			err = nil // As with retired signers, the evidence is empty and a later round asks the peer again.
		}
		isDeferred := o.observeSigners(received, err)
		// Another reply's lease may have arrived during the verification.
		if isDeferred || !needsLease(received.evidence, err) || version == o.fetcher.getLeaseVersion() {
			return isDeferred, err
		}
	}
}

// observeSigners takes the result err of verifying received.
func (o *operation) observeSigners(received *exchange, err error) (isDeferred bool) {
	peer := received.query.Contact
	answer := peerAnswer{peerName: string(peer.PublicKey[:]), askTime: received.sendTime, host: peer.Address.Addr()}
	o.signers.observeEvidence(received.evidence)
	if received.evidence.Checkpoint != nil {
		o.fetcher.observeCheckpoint(answer, received.evidence)
		o.checkpointCount++
	}
	if received.wasDeferred || errors.Is(err, content.ErrForged) {
		return false
	}
	claim := leaseClaim{answer, received.reply.Envelope.LeaseVersion, needsLease(received.evidence, err), nil}
	if errors.Is(err, commitment.ErrSignature) {
		claim.onTimeout = func() {
			select {
			case <-o.signers.done: // The reply has held an outcome, and will not be handled again.
				o.fetcher.RejectedCount.Add(1)
				o.fetcher.Directory.ReportRejection(peer)
			default:
			}
		}
	}
	timeout := min(max(received.timing.RoundTrip*5/4, minLeaseTimeout), MaxLeaseTimeout)
	done := o.fetcher.observeClaim(claim, timeout, NewNodeLeaseSource(o.endpoint, peer, timeout))
	if done == nil || !claim.needsHold {
		return false
	}
	received.wasDeferred = true
	go func() {
		<-done
		o.download.engine.mutex.Lock()
		defer o.download.engine.mutex.Unlock()
		o.download.postTask(func() { o.handleReply(received) })
	}()
	return true
}

// waitForLateReplies gives each request in flight timeout to complete a quorum.
func (o *operation) waitForLateReplies(ctx context.Context, timeout time.Duration) {
	for o.signers != nil && isSignedOutcome(o.err) && ctx.Err() == nil {
		var duration time.Duration
		for _, sent := range o.exchanges {
			o.download.engine.mutex.Lock()
			hasMessage := sent.hasMessage
			o.download.engine.mutex.Unlock()
			if !hasMessage {
				duration = max(duration, timeout-time.Since(sent.sendTime))
			} else if sent.evidence == nil {
				_, _ = o.verifyReply(sent) // The outcome needs only its signers.
			}
		}
		if !o.lacksQuorum() {
			return
		}
		if o.result != nil {
			if nextTime := o.replaceSilentPeers(); !nextTime.IsZero() {
				duration = max(time.Until(nextTime), time.Nanosecond)
			}
		}
		if duration <= 0 {
			return
		}
		select {
		case <-o.download.wake:
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
}

// replaceSilentPeers tells the lookup how many answers are missing, and returns when to do that again, or zero.
func (o *operation) replaceSilentPeers() time.Time {
	missing := lookup.AnswersMissing{}
	if o.answerTime.IsZero() {
		missing.Count = 1
	}
	if o.signers != nil && (o.lacksQuorum() || o.mayBeNonFinal() && !o.fetcher.hasCheckpointQuorum(o.start)) {
		missing.Count = max(lookup.QuorumSize-o.checkpointCount, 1)
	}
	return o.stepLookup(missing)
}

// mayBeNonFinal reports whether the fetch is by a number that the newest known checkpoint does not finalize.
func (o *operation) mayBeNonFinal() bool {
	number, isByNumber := o.request.Key.Reference.Number()
	newest := o.fetcher.GetNewestCheckpoint()
	followsSigners := o.fetcher.Signers != nil && o.request.Anchor == o.fetcher.Anchor
	return followsSigners && isByNumber && o.request.Key.Kind != content.KindTile && newest != nil && number >= newest.Size
}

func (o *operation) lacksQuorum() bool {
	f := o.fetcher
	key := o.request.Key
	if o.request.needsLeaseQuorum && !f.HasLeaseQuorum() && !isUnderRoot(f.Signers.GetPolicy().Lease, key, o.result) {
		return true
	}
	_, isByNumber := key.Reference.Number()
	return isByNumber && o.result != nil && f.lacksCheckpointQuorum(o.result)
}

// verifyEnvelope first asks the entry node at url for its lease, if envelope needs that.
func (o *entryOperation) verifyEnvelope(url string, envelope *content.Envelope, mayBeCached bool) (*content.Evidence, error) {
	evidence, err := content.VerifyEnvelope(o.request.Anchor, o.request.Key, envelope)
	if o.signers == nil || errors.Is(err, content.ErrForged) {
		return evidence, err
	}
	answer := peerAnswer{peerName: url, askTime: o.start, entryCount: o.entries.CountPeers()}
	claim := leaseClaim{answer, envelope.LeaseVersion, needsLease(evidence, err), nil}
	// A cache keeps a final piece, with its checkpoint and lease version, for a day.
	if mayBeCached && o.request.Key != lookup.CheckpointKey {
		claim.askTime = time.Time{}
	}
	if done := o.fetcher.observeClaim(claim, MaxLeaseTimeout, o.newLeaseSource(url)); done != nil && claim.needsHold {
		o.leaseDeadline = cmp.Or(o.leaseDeadline, time.Now().Add(leaseAttemptCount*MaxLeaseTimeout))
		select {
		case <-done:
		case <-time.After(time.Until(o.leaseDeadline)):
			return nil, errLeasePending
		case <-o.signers.done:
		}
	}
	if claim.needsHold && claim.version > 0 { // The lease may also have come from another fetch.
		evidence, err = content.VerifyEnvelope(o.request.Anchor, o.request.Key, envelope)
	}
	if o.fetcher.mayHaveSkippedSigners(claim.version, err) {
		return nil, commitment.ErrRetiredSigners
	}
	if err == nil {
		o.signers.observeEvidence(evidence)
	}
	if err == nil && evidence.Checkpoint != nil && (!evidence.IsProven || !evidence.IsFinalized()) {
		o.fetcher.observeCheckpoint(answer, evidence)
	}
	return evidence, err
}

func (o *entryOperation) newLeaseSource(url string) LeaseSource {
	return func(ctx context.Context, knownVersion uint32) ([]byte, error) {
		peers := o.entries.RankPeers()
		index := slices.IndexFunc(peers, func(peer *gatewayclient.Peer) bool { return peer.URL == url })
		if index < 0 {
			return nil, nil // It is banned.
		}
		return NewEntryLeaseSource(peers[index])(ctx, knownVersion)
	}
}
