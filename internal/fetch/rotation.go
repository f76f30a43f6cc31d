package fetch

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// This file connects the rules of signers.go to datagrams and to entry nodes.
const (
	// datagramWitnessDelay is how much later a peer on another continent answers than a near one.
	datagramWitnessDelay = 200 * time.Millisecond
	// entryWitnessDelay is longer, because a new connection takes three round trips.
	entryWitnessDelay = 300 * time.Millisecond
	// With 2% loss each way, all of pageAttemptCount requests fail in 1 of 16,000 cases.
	pageAttemptCount = 3
)

func (o *operation) getWitnessRule() witnessRule {
	if o.fetcher.Verifier == nil {
		return witnessRule{}
	}
	return witnessRule{o.fetcher.Verifier.ListedNodeCount, datagramWitnessDelay}
}

// observeSigners takes the result err of verifying received. It reports whether it has
// asked the sender for rotations, after which the reply is handled again.
func (o *operation) observeSigners(received *exchange, err error) bool {
	if o.signers == nil {
		return false
	}
	peer := received.query.Contact
	_, wasAsked := o.unexplained[received]
	shouldAsk := !wasAsked && isOfUnknownSigners(err)
	if shouldAsk {
		o.requestRotations(received)
	} else if wasAsked {
		o.unexplained[received] = false
	}
	if o.signers.observeEvidence(received.evidence); len(received.reply.Envelope.Checkpoint) > 0 {
		o.signers.addWitness(string(peer.PublicKey[:]), received.sendTime)
	}
	if len(o.spareWitnesses) > 0 && !o.signers.precedesFirstReply(received.sendTime) {
		o.askSpareWitnesses() // The first ones have had two round trips.
	}
	return shouldAsk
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
	timeout := min(max(received.timing.RoundTrip*5/4, datagramWitnessDelay/2), maxInquiryDelay/pageAttemptCount)
	// A slow answer to the last request holds no outcome, but is still used.
	fetchPage := bindDatagramPages(o.endpoint, received.query.Contact, append(slices.Repeat([]time.Duration{timeout}, pageAttemptCount-1), 2*maxInquiryDelay)...)
	o.signers.startInquiry(received.query.Request.Key(), received.reply.Envelope, pageAttemptCount*timeout, fetchPage, func() {
		o.download.engine.mutex.Lock()
		defer o.download.engine.mutex.Unlock()
		o.download.postTask(func() { o.handleReply(received) })
	})
}

// bindDatagramPages returns the function that asks peer for rotations, once for each of timeouts.
func bindDatagramPages(endpoint *transport.Endpoint, peer wire.Contact, timeouts ...time.Duration) pageFunction {
	return func(ctx context.Context, setID commitment.Hash) ([]byte, error) {
		var reply wire.Rotations
		err := endpoint.ExchangeWithTimeouts(ctx, peer, &wire.GetRotations{SetID: setID}, &reply, expectedReplySize, timeouts)
		return reply.Encoded, err
	}
}

// addSpareWitness takes a seed whose name has resolved. After the first reply the lookup has no need
// to ask it, but that reply may be from a forger who runs the only bootnode that is left.
func (o *operation) addSpareWitness(found []wire.Contact) {
	if o.signers != nil && len(found) > 0 {
		o.foundSeeds, o.spareWitnesses = append(o.foundSeeds, found...), append(o.spareWitnesses, found[0])
		o.askSpareWitnesses()
	}
}

func (o *operation) askSpareWitnesses() {
	for query, sent := range o.exchanges {
		o.spareWitnesses = slices.DeleteFunc(o.spareWitnesses, func(seed wire.Contact) bool {
			return seed == query.Contact && o.signers.precedesFirstReply(sent.sendTime)
		})
	}
	for ; len(o.spareWitnesses) > 0 && o.signers.claimSpareWitness(o.getWitnessRule()); o.spareWitnesses = o.spareWitnesses[1:] {
		seed := o.spareWitnesses[0]
		go func() {
			// A seed that fails is no witness.
			_ = o.fetcher.askWitness(o.signers.lifetime, string(seed.PublicKey[:]), bindDatagramPages(o.endpoint, seed, datagramWitnessDelay))
		}()
	}
}

// awaitSigners holds the outcome of the fetch. It then rejects the replies whose senders have not explained their signatures.
func (o *operation) awaitSigners(ctx context.Context) {
	if o.signers == nil {
		return
	}
	var overdue <-chan time.Time
	for outcomeTime := time.Now(); ; {
		o.observeLateReplies()
		duration := o.signers.getHoldDuration(o.getWitnessRule(), outcomeTime)
		if duration <= 0 || !isSignedOutcome(o.err) {
			break
		}
		if overdue == nil {
			overdue = time.After(o.fetcher.GetHedgeDelay() - time.Since(o.start))
		}
		select {
		case <-o.download.wake:
		case <-o.signers.wake:
		case found := <-o.request.LateSeeds:
			o.addSpareWitness(found)
		case <-overdue:
			o.askSpareWitnesses()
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

func (f *Fetcher) getEntryWitnessRule(entries *gatewayclient.Pool) witnessRule {
	if f.Verifier == nil {
		return witnessRule{}
	}
	return witnessRule{entries.CountPeers(), entryWitnessDelay}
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

// ObserveProbes makes the probes of entries, which may be nil, ask for rotations while witnesses
// are needed. A new client sends those probes anyway, so its witnesses cost no request.
func (f *Fetcher) ObserveProbes(entries *gatewayclient.Pool) {
	if entries == nil {
		return
	}
	entries.SendProbe = func(ctx context.Context, peer *gatewayclient.Peer) error {
		if !f.watch.needsWitnesses(f.getEntryWitnessRule(entries)) {
			return gatewayclient.SendPing(ctx, peer)
		}
		return f.askWitness(ctx, peer.URL, bindEntryPages(peer))
	}
}

// probeEntryWitnesses does nothing if u is nil.
func (u *signerUse) probeEntryWitnesses(ctx context.Context, entries *gatewayclient.Pool) {
	if u == nil || !u.needsWitnesses(u.fetcher.getEntryWitnessRule(entries)) {
		return
	}
	peers := entries.RankPeers()
	for _, peer := range peers[:min(len(peers), signerWitnessCount+1)] {
		entries.ProbePeer(ctx, peer)
	}
}

// holdEntryOutcome returns result and err once they are no longer held. u may be nil.
func (u *signerUse) holdEntryOutcome(ctx context.Context, entries *gatewayclient.Pool, result *Result, err error) (*Result, error) {
	for outcomeTime := time.Now(); u != nil && isSignedOutcome(err); {
		duration := u.getHoldDuration(u.fetcher.getEntryWitnessRule(entries), outcomeTime)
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
		o.signers.addWitness(url, time.Time{})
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
