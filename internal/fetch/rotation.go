package fetch

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// This file connects the rules of signers.go to datagrams and to entry nodes.
const (
	// minPageTimeout covers a peer whose second answer is slower than its first.
	minPageTimeout = 100 * time.Millisecond
	// witnessReplySize holds a rotation of a few keys, which then needs no round trip for an address token.
	witnessReplySize = 600
	// With 2% loss each way, all of pageAttemptCount requests fail in 1 of 16,000 cases.
	pageAttemptCount = 3
)

// witnessTimeouts add up to SurveyTimeout. The other witnesses make up for a lost request, and more repeats would feed an overload.
var witnessTimeouts = []time.Duration{800 * time.Millisecond, 2200 * time.Millisecond}

// AskWitness adopts the rotations of peer. It returns nil if peer has answered.
func (f *Fetcher) AskWitness(ctx context.Context, endpoint *transport.Endpoint, peer wire.Contact) error {
	return f.askWitness(ctx, bindDatagramPages(endpoint, peer, witnessReplySize, witnessTimeouts))
}

// AskWitnessOnce is AskWitness without a repeat of the request.
func (f *Fetcher) AskWitnessOnce(ctx context.Context, endpoint *transport.Endpoint, peer wire.Contact) error {
	return f.askWitness(ctx, bindDatagramPages(endpoint, peer, witnessReplySize, []time.Duration{SurveyTimeout}))
}

// AskEntryWitness is AskWitness for an entry node.
func (f *Fetcher) AskEntryWitness(ctx context.Context, peer *gatewayclient.Peer) error {
	return f.askWitness(ctx, bindEntryPages(peer))
}

// observeSigners takes the result err of verifying received. It reports whether it has
// asked the sender for rotations, after which the reply is handled again.
func (o *operation) observeSigners(received *exchange, err error) bool {
	if o.signers == nil {
		return false
	}
	_, wasAsked := o.unexplained[received]
	shouldAsk := !wasAsked && isOfUnknownSigners(err)
	if shouldAsk {
		o.requestRotations(received)
	} else if wasAsked {
		o.unexplained[received] = false
	}
	if o.signers.observeEvidence(received.evidence); len(received.reply.Envelope.Checkpoint) > 0 {
		o.signers.requestSurvey(func() SurveyTrigger { return o.buildSurveyTrigger(received) })
	}
	key, generation := received.query.Contact.PublicKey, received.evidence.SignerGeneration
	if confirmation := o.signers.openConfirmations[key]; confirmation != nil && generation > 0 && generation == int(received.reply.SignerGeneration) {
		close(confirmation)
		delete(o.signers.openConfirmations, key)
	}
	if received.evidence.Checkpoint != nil && o.fetcher.Verifier != nil {
		o.fetcher.ObserveCheckpoint(time.Now(), received.evidence) // The lookup sees no late reply.
		o.signers.addCheckpointWitness(string(key[:]), received.sendTime, lookup.ComputeQuorum(math.MaxInt))
	}
	return shouldAsk
}

// buildSurveyTrigger expects no confirmation after a reply of an earlier release, because the other nodes probably run it too.
func (o *operation) buildSurveyTrigger(received *exchange) SurveyTrigger {
	confirmations := map[[32]byte]chan struct{}{}
	if received.reply.SignerGeneration > 0 {
		for _, sent := range o.exchanges {
			if sent == received || sent.evidence == nil {
				confirmations[sent.query.Contact.PublicKey] = make(chan struct{})
			}
		}
	}
	o.signers.openConfirmations = maps.Clone(confirmations)
	return SurveyTrigger{RoundTrip: time.Since(received.sendTime), Confirmations: confirmations}
}

func (o *operation) requestRotations(received *exchange) {
	if o.unexplained == nil {
		o.unexplained = make(map[*exchange]bool)
	}
	for earlier, isPending := range o.unexplained {
		if isPending && earlier.query.Contact == received.query.Contact {
			return // A liar gets one delay, and a later round asks an honest peer again.
		}
	}
	o.unexplained[received] = true
	timeout := min(max(received.timing.RoundTrip*5/4, minPageTimeout), maxInquiryDelay/pageAttemptCount)
	// A slow answer to the last request holds no outcome, but is still used.
	fetchPage := bindDatagramPages(o.endpoint, received.query.Contact, expectedReplySize, append(slices.Repeat([]time.Duration{timeout}, pageAttemptCount-1), 2*maxInquiryDelay))
	o.signers.startInquiry(received.query.Request.Key(), received.reply.Envelope, pageAttemptCount*timeout, fetchPage, func() {
		o.download.engine.mutex.Lock()
		defer o.download.engine.mutex.Unlock()
		o.download.postTask(func() { o.handleReply(received) })
	})
}

// bindDatagramPages returns the function that asks peer for rotations, once for each of timeouts.
func bindDatagramPages(endpoint *transport.Endpoint, peer wire.Contact, replySize int, timeouts []time.Duration) pageFunction {
	return func(ctx context.Context, setID commitment.Hash) ([]byte, error) {
		var reply wire.Rotations
		err := endpoint.ExchangeWithTimeouts(ctx, peer, &wire.GetRotations{SetID: setID}, &reply, replySize, timeouts)
		return reply.Encoded, err
	}
}

// awaitSigners holds the outcome of the fetch. It then rejects the replies whose senders have not explained their signatures.
func (o *operation) awaitSigners(ctx context.Context) {
	if o.signers == nil {
		return
	}
	for outcomeTime := time.Now(); ; {
		if o.observeLateReplies(); !isSignedOutcome(o.err) {
			break
		}
		duration, err := o.signers.getHoldDuration(outcomeTime)
		if err != nil {
			o.result, o.err = nil, err
		}
		if duration = max(duration, o.getLateReplyDuration()); duration <= 0 {
			break
		}
		select {
		case <-o.download.wake:
		case <-o.signers.wake:
		case found := <-o.request.LateSeeds:
			o.foundSeeds = append(o.foundSeeds, found...)
		case <-time.After(duration):
		case <-ctx.Done():
			o.result, o.err = nil, explainHold(ctx)
		}
	}
	for received, isPending := range o.unexplained {
		if !isPending || ctx.Err() != nil {
			continue
		}
		if err := received.verifyReply(o.request.Anchor); err != nil {
			o.rejectPeer(received.query.Contact, err)
		}
	}
}

// observeLateReplies reads the signers of the replies that have arrived too late for the lookup.
func (o *operation) observeLateReplies() {
	for _, sent := range o.exchanges {
		o.download.engine.mutex.Lock()
		hasMessage := sent.hasMessage
		o.download.engine.mutex.Unlock()
		if hasMessage && sent.evidence == nil {
			o.observeSigners(sent, sent.verifyReply(o.request.Anchor))
		}
	}
}

// bindEntryPages returns the function that asks an entry node for rotations, past any cache.
func bindEntryPages(peer *gatewayclient.Peer) pageFunction {
	return func(ctx context.Context, setID commitment.Hash) ([]byte, error) {
		response, err := peer.SendRequest(ctx, gatewayclient.Request{Path: "/v1/rotations/" + setID.Hex(), SizeLimit: commitment.MaxRotationPageSize, BypassesCaches: true})
		if err == nil && response.Status != http.StatusOK {
			err = fmt.Errorf("status %d", response.Status)
		}
		return response.Body, err
	}
}

// holdEntryOutcome returns result and err once they are no longer held. u may be nil.
func (u *signerUse) holdEntryOutcome(ctx context.Context, result *Result, err error) (*Result, error) {
	for outcomeTime := time.Now(); u != nil && isSignedOutcome(err); {
		duration, holdErr := u.getHoldDuration(outcomeTime)
		if holdErr != nil {
			return nil, holdErr
		}
		if duration <= 0 {
			break
		}
		select {
		case <-u.wake:
		case <-time.After(duration):
		case <-ctx.Done():
			return nil, explainHold(ctx)
		}
	}
	return result, err
}

// verifyEnvelope first asks the entry node at url for its rotations, if the signers of envelope are unknown.
func (o *entryOperation) verifyEnvelope(url string, envelope *content.Envelope) (*content.Evidence, error) {
	evidence, err := content.VerifyEnvelope(o.request.Anchor, o.request.Key, envelope)
	if o.signers == nil {
		return evidence, err
	}
	if isOfUnknownSigners(err) {
		o.fetchRotations(url, envelope)
		evidence, err = content.VerifyEnvelope(o.request.Anchor, o.request.Key, envelope)
	}
	if err == nil {
		o.signers.observeEvidence(evidence)
		o.signers.requestSurvey(func() SurveyTrigger { return SurveyTrigger{IsOverHTTPS: true} })
	}
	// A cache keeps a final piece, with its checkpoint, for a day.
	if err == nil && evidence.Checkpoint != nil && (!evidence.IsProven || !evidence.IsFinalized()) {
		o.fetcher.ObserveCheckpoint(time.Now(), evidence)
		o.signers.addCheckpointWitness(url, o.start, lookup.ComputeQuorum(o.entries.CountPeers()))
	}
	return evidence, err
}

func (o *entryOperation) fetchRotations(url string, envelope *content.Envelope) {
	peers := o.entries.RankPeers()
	index := slices.IndexFunc(peers, func(peer *gatewayclient.Peer) bool { return peer.URL == url })
	if index < 0 {
		return
	}
	ended, deadline := make(chan struct{}), time.Now().Add(maxInquiryDelay)
	o.signers.startInquiry(o.request.Key, *envelope, maxInquiryDelay, func(ctx context.Context, setID commitment.Hash) ([]byte, error) {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		return bindEntryPages(peers[index])(ctx, setID)
	}, func() { close(ended) })
	select {
	case <-ended:
	case <-o.signers.done:
	}
}
