package fetch

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// This file passes what replies show of signers and leases to the machine.

// errLeasePending marks a response whose sender has not supplied its lease yet.
var errLeasePending = errors.New("the sender's signer lease has not arrived")

// needsLease reports whether a higher lease could make more of an envelope whose verification gave evidence and err.
func needsLease(evidence *content.Evidence, err error) bool {
	return !errors.Is(err, content.ErrForged) && (err != nil || evidence.Checkpoint == nil && !evidence.IsProven)
}

// isOutdatedSignature reports whether err is that of signers whom an honest peer may still show.
func isOutdatedSignature(err error) bool {
	return errors.Is(err, commitment.ErrRetiredSigners) || errors.Is(err, commitment.ErrLeaseExpired)
}

// mayHaveSkippedSigners reports whether err, of a reply that claims leaseVersion, may be that of signers between the
// network file's and the lease's. The client never learns their keys, and an honest node shows their checkpoint
// until it has one of the current signers.
func (d *driver) mayHaveSkippedSigners(leaseVersion uint32, err error) bool {
	if !d.followsLeases || !errors.Is(err, commitment.ErrSignature) {
		return false
	}
	policy := d.fetcher.Signers.GetPolicy()
	return leaseVersion <= policy.GetLeaseVersion() && policy.LacksRotations()
}

// verifyReply verifies received, and reports whether it waits for its sender's lease, after which it is handled again.
func (o *operation) verifyReply(received *exchange) (isDeferred bool, err error) {
	d := o.driver
	for {
		version := d.getLeaseVersion()
		err := received.verifyReply(o.request.Anchor)
		if d.mayHaveSkippedSigners(received.reply.Envelope.LeaseVersion, err) {
			err = nil // As with retired signers, the evidence is empty and a later round asks the peer again.
		}
		if errors.Is(err, content.ErrForged) {
			return false, err
		}
		if o.reportAnswer(received, err) {
			return true, err
		}
		// Another reply's lease may have arrived during the verification.
		if !needsLease(received.evidence, err) || version == d.getLeaseVersion() {
			return false, err
		}
	}
}

func newNodePeer(contact wire.Contact) control.Peer {
	return control.Peer{Name: string(contact.PublicKey[:]), Host: contact.Address.Addr()}
}

// reportAnswer takes the result err of verifying received.
func (o *operation) reportAnswer(received *exchange, err error) (isDeferred bool) {
	contact := received.query.Contact
	answer := control.Answered{
		Peer: newNodePeer(contact), AskTime: received.sendTime, RoundTrip: received.timing.RoundTrip,
		Evidence: received.evidence, NeedsLease: needsLease(received.evidence, err),
	}
	answer.Head = o.takeHead(received)
	if !received.wasDeferred {
		answer.LeaseVersion = received.reply.Envelope.LeaseVersion
	}
	isDeferred = o.driver.reportAnswer(answer, func(timeouts []time.Duration) LeaseSource {
		return newNodeLeaseSource(o.endpoint, contact, timeouts)
	})
	if !isDeferred {
		return false
	}
	received.wasDeferred = true
	if errors.Is(err, commitment.ErrSignature) {
		received.signatureErr = err
	}
	o.deferred = append(o.deferred, received)
	return true
}

// takeSettledReplies returns the deferred replies whose request for a lease has ended.
func (o *operation) takeSettledReplies() (settled []*exchange) {
	o.deferred = slices.DeleteFunc(o.deferred, func(waiting *exchange) bool {
		isSettled := o.fetcher.Session.GetReleaseTime(newNodePeer(waiting.query.Contact)).IsZero()
		if isSettled {
			settled = append(settled, waiting)
		}
		return isSettled
	})
	return settled
}

// rejectWithheldLeases keeps a peer whose unverifiable reply has held an outcome from delaying the next fetch.
func (o *operation) rejectWithheldLeases() {
	for _, waiting := range o.deferred {
		peer := waiting.query.Contact
		releaseTime := o.fetcher.Session.GetReleaseTime(newNodePeer(peer))
		if waiting.signatureErr != nil && !releaseTime.IsZero() && !time.Now().Before(releaseTime) {
			o.rejectPeer(peer, waiting.signatureErr)
		}
	}
}

// verifyEnvelope returns gatewayclient.ErrDeferred while envelope waits for the lease of the entry node at url.
func (o *entryOperation) verifyEnvelope(url string, envelope *content.Envelope, mayBeCached bool) (*content.Evidence, error) {
	d := o.driver
	version := d.getLeaseVersion()
	evidence, err := content.VerifyEnvelope(o.request.Anchor, o.request.Key, envelope)
	if errors.Is(err, content.ErrForged) {
		return nil, err
	}
	answer := control.Answered{
		Peer: o.newPeer(url), AskTime: o.start,
		Evidence: cmp.Or(evidence, new(content.Evidence)), NeedsLease: needsLease(evidence, err),
		// A cache keeps a final piece, with its checkpoint and lease version, for a day.
		MayBeCached: mayBeCached && o.request.Key != lookup.CheckpointKey,
	}
	if !o.deferred[url] {
		answer.LeaseVersion = envelope.LeaseVersion
	}
	delete(o.deferred, url)
	isDeferred := d.reportAnswer(answer, func([]time.Duration) LeaseSource { return o.newLeaseSource(url) })
	switch {
	case isDeferred:
		o.deferred[url] = true
		return nil, gatewayclient.ErrDeferred
	case answer.NeedsLease && version != d.getLeaseVersion():
		return o.verifyEnvelope(url, envelope, mayBeCached) // The lease has come from another fetch.
	case d.mayHaveSkippedSigners(envelope.LeaseVersion, err):
		return nil, commitment.ErrRetiredSigners
	}
	return evidence, err
}

func (o *entryOperation) newPeer(url string) control.Peer {
	return control.Peer{Name: url, EntryCount: o.entries.CountPeers()}
}

// checkDeferral returns gatewayclient.ErrDeferred while the response of url waits for its lease, and
// errLeasePending if that is overdue.
func (o *entryOperation) checkDeferral(url string) error {
	if !o.deferred[url] {
		return nil
	}
	switch releaseTime := o.fetcher.Session.GetReleaseTime(o.newPeer(url)); {
	case releaseTime.IsZero():
		return nil
	case time.Now().Before(releaseTime):
		return gatewayclient.ErrDeferred
	default:
		delete(o.deferred, url)
		return errLeasePending
	}
}

func (o *entryOperation) newLeaseSource(url string) LeaseSource {
	entries := o.entries
	return func(ctx context.Context, knownVersion uint32) ([]byte, error) {
		peers := entries.RankPeers()
		index := slices.IndexFunc(peers, func(peer *gatewayclient.Peer) bool { return peer.URL == url })
		if index < 0 {
			return nil, nil // It is banned.
		}
		return NewEntryLeaseSource(peers[index])(ctx, knownVersion)
	}
}
