package client

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// watchDuration bounds how long one node can delay heads.
	watchDuration = 5 * time.Minute
	// leaseCheckInterval is under a block interval, so that another node is asked for its lease with each head.
	leaseCheckInterval = 10 * time.Second
	// watchCandidateCount is the size of the smallest bucket of a routing table.
	watchCandidateCount = 4
	// punctualInterval is a second above Ethereum's block interval.
	punctualInterval = 13 * time.Second
	// After a head within punctualInterval, the next one is overdue at punctualHeadWait. The node itself may lag, so the
	// client then changes it. That is in vain for the 1% of Ethereum's slots that have no block.
	punctualHeadWait = punctualInterval + time.Second
)

// headRetransmissionAges are the ages of the newest checkpoint at which a request for the next head is sent again,
// because either datagram may be lost. A punctual head costs no further wake-up.
var headRetransmissionAges = []time.Duration{punctualInterval, 16 * time.Second}

// planHeadTimeouts returns the wait after each transmission of a request whose answer is overdue after remaining, which
// is maxWait after the newest checkpoint was signed.
func planHeadTimeouts(remaining, maxWait time.Duration) (timeouts []time.Duration) {
	age := maxWait - remaining
	for _, retransmissionAge := range headRetransmissionAges {
		if retransmissionAge > age && retransmissionAge < maxWait {
			timeouts = append(timeouts, retransmissionAge-age)
			age = retransmissionAge
		}
	}
	return append(timeouts, maxWait-age)
}

// watchHeads yields the heads that one random node pushes, or an error for each whose checkpoint is the
// newest known and still stale. It ends after watchDuration, or once an answer is invalid or overdue.
func (c *Client) watchHeads(ctx context.Context) iter.Seq2[*content.Piece, error] {
	return func(yield func(*content.Piece, error) bool) {
		if c.options.PinnedRoot != nil || c.isUDPBlocked() {
			return
		}
		ctx, lease, err := c.socket.acquire(ctx)
		if err != nil {
			return
		}
		defer lease.release()
		// The first answer comes at once. A node of an earlier release sends none.
		startTime, request := time.Now(), wire.WatchHead{Confirmations: uint8(c.getMinConfirmations())}
		deadline := startTime.Add(headPollInterval)
		maxWait := wire.MaxHeadWait
		node, isFound := c.selectHeadNode(ctx, lease.endpoint, deadline)
		// The wall clock, unlike the monotonic one, advances while a device sleeps.
		for checkTime := startTime; isFound && time.Since(startTime.Round(0)).Abs() < watchDuration; {
			var answer wire.Head
			timeouts := planHeadTimeouts(time.Until(deadline), maxWait)
			if lease.endpoint.ExchangeWithTimeouts(ctx, node, &request, &answer, 0, timeouts) != nil {
				return
			}
			head, evidence := c.verifyHead(node, &request, &answer.Envelope)
			if head == nil {
				return
			}
			now := time.Now()
			if now.Sub(checkTime) >= leaseCheckInterval {
				checkTime = now
				go c.checkLease(ctx, lease.endpoint)
			}
			c.fetcher.ObserveCheckpoint(now, evidence)
			// lag is computed afterwards, so that a newer checkpoint cannot make a stale head count as fresh.
			_, err = c.fetcher.GetFreshCheckpoint(now, c.fetcher.Now())
			lag := time.Duration(c.fetcher.GetNewestCheckpoint().Time-evidence.Checkpoint.Time) * time.Millisecond
			maxWait = wire.MaxHeadWait
			if uint64(evidence.Checkpoint.Time)-request.KnownTime <= uint64(punctualInterval.Milliseconds()) {
				maxWait = punctualHeadWait
			}
			// The deadline counts from the signing, so a node that delays each answer falls no further behind.
			deadline = now.Add(maxWait - lag.Abs() - c.fetcher.GetMinCheckpointAge(now))
			if isFirst := request.KnownTime == 0; isFirst && lag == 0 && deadline.Before(now) {
				deadline = now.Add(wire.MaxHeadWait) // The signers have stopped, and no other node has more.
			}
			if request.KnownTime = uint64(evidence.Checkpoint.Time); lag != 0 {
				continue // The client's newer checkpoint may have replaced this head.
			}
			request.KnownHead = wire.ComputeDigest(head.Hash[:])
			if err != nil {
				head = nil
			}
			if !yield(head, err) {
				return
			}
		}
	}
}

// checkLease keeps the watched node from hiding a higher lease.
func (c *Client) checkLease(ctx context.Context, endpoint *transport.Endpoint) {
	for _, contact := range c.contacts.SampleContacts(1) {
		// After an error, the next head is checked with another node.
		_ = c.fetcher.FetchLease(ctx, fetch.NewNodeLeaseSource(endpoint, contact))
	}
}

// selectHeadNode asks a known node for one at a random position. All clients know
// the same bootnodes and the same owners of recent blocks, which could not serve them all.
func (c *Client) selectHeadNode(ctx context.Context, endpoint *transport.Endpoint, deadline time.Time) (node wire.Contact, isFound bool) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	guides := slices.DeleteFunc(c.contacts.SampleContacts(1), c.contacts.IsBanned)
	if len(guides) == 0 {
		return wire.Contact{}, false
	}
	reply, err := routing.AskForNodes(ctx, endpoint, guides[0], &wire.FindNodes{Target: rand.Uint64(), Count: watchCandidateCount})
	if err != nil {
		c.contacts.ReportSilence(guides[0])
		return wire.Contact{}, false
	}
	c.contacts.ReportAnswer(guides[0])
	c.contacts.ReportReferral(reply.Contacts)
	candidates := slices.DeleteFunc(reply.Contacts, c.contacts.IsBanned)
	if len(candidates) == 0 {
		return wire.Contact{}, false
	}
	return candidates[rand.IntN(len(candidates))], true
}

// verifyHead returns nil unless envelope proves the head that request waits for. It
// leaves unknown and possibly revoked signers to a poll, which follows leases.
func (c *Client) verifyHead(node wire.Contact, request *wire.WatchHead, envelope *content.Envelope) (*content.Piece, *content.Evidence) {
	key := content.Key{Kind: content.KindHeader, Reference: content.ByHash(ledger.HashHeader(envelope.Header))}
	evidence, err := content.VerifyEnvelope(c.fetcher.Anchor, key, envelope)
	if errors.Is(err, content.ErrForged) {
		c.fetcher.RejectedCount.Add(1)
		c.contacts.Ban(node)
	}
	if err != nil || !evidence.IsProven || evidence.Checkpoint == nil ||
		!c.fetcher.Session.HasLeaseQuorum(time.Now()) ||
		!c.fetcher.AcceptEvidence(evidence) || !request.IsAnsweredBy(evidence.Checkpoint, evidence.Hash) ||
		evidence.Number+1 != control.CountEligibleBlocks(evidence.Checkpoint, c.getMinConfirmations()) {
		return nil, nil
	}
	head, _ := evidence.VerifyPayload(nil) // A poll reports an unknown fork.
	return head, evidence
}
