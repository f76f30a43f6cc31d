package routing

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// lookupHedgeDelay is when an unanswered request stops holding up a lookup.
	lookupHedgeDelay = 600 * time.Millisecond
	// maxLookupContacts and maxLookupRequests bound what lying peers can make a lookup do.
	maxLookupContacts = 4096
	maxLookupRequests = 256
	// Padding saves a request for up to maxPaddedCount contacts the round trip of a validation.
	maxPaddedCount = 48
	// The status in a reply is no longer than replyHeaderContactCount contacts.
	replyHeaderContactCount = 3
)

// AskForNodes sends one FindNodes, and drops the contacts that peer may not refer to.
func AskForNodes(ctx context.Context, endpoint *transport.Endpoint, peer wire.Contact, request *wire.FindNodes) (*wire.Nodes, error) {
	var reply wire.Nodes
	paddedSize := (wire.MaxContactSize + 1) * (int(request.Count) + replyHeaderContactCount)
	if request.Count > maxPaddedCount {
		paddedSize = 0
	}
	requester := endpoint.WithCause(transport.CauseDiscovery)
	err := requester.ExchangeWithTimeouts(ctx, peer, request, &reply, paddedSize, transport.ExchangeTimeouts)
	if err != nil {
		return nil, err
	}
	if reply.Status.ContradictsKey(peer) {
		return nil, fmt.Errorf("node %v has the negated key", peer)
	}
	filtered := &wire.Nodes{Status: reply.Status}
	for index, contact := range reply.Contacts[:min(len(reply.Contacts), int(request.Count))] {
		if !wire.CanRefer(peer.Address.Addr(), contact.Address) {
			continue
		}
		filtered.Contacts = append(filtered.Contacts, contact)
		if len(reply.RoundTrips) == len(reply.Contacts) {
			filtered.RoundTrips = append(filtered.RoundTrips, reply.RoundTrips[index])
		}
	}
	return filtered, nil
}

type queryResult struct {
	peer      wire.Contact
	reply     *wire.Nodes // nil after a failure
	roundTrip time.Duration
}

// nodeLookup is the state of one iterative Kademlia lookup.
type nodeLookup struct {
	target   uint64
	contacts []wire.Contact // Closest first.
	states   map[wire.Contact]QueryState
	// referrers has the score of the first answer that named each contact.
	referrers map[wire.Contact]*ReferralScore
	// The answer of a node that shares finalBitCount bits with target ends the lookup.
	finalBitCount  int
	hasFinalAnswer bool
	// roundTripErrors are those of the final answer.
	roundTripErrors roundTripErrors
}

// LookUpNodes walks from seeds toward request.Target until the closest
// answerCount responsive nodes have answered request. It returns every contact
// that it learned, closest first; most have not been contacted. If nobody
// answered it returns none, because probing the rest of an old network file would delay live contacts by minutes.
func LookUpNodes(ctx context.Context, endpoint *transport.Endpoint, seeds []wire.Contact, request *wire.FindNodes, answerCount int) []wire.Contact {
	return newNodeLookup(request.Target, seeds, math.MaxInt).runQueries(ctx, endpoint, request, answerCount)
}

func newNodeLookup(target uint64, seeds []wire.Contact, finalBitCount int) *nodeLookup {
	lookup := &nodeLookup{target: target, finalBitCount: finalBitCount}
	lookup.states = make(map[wire.Contact]QueryState)
	lookup.referrers = make(map[wire.Contact]*ReferralScore)
	lookup.addContacts(seeds, nil)
	return lookup
}

// runQueries implements LookUpNodes.
func (l *nodeLookup) runQueries(
	ctx context.Context, endpoint *transport.Endpoint, request *wire.FindNodes, answerCount int,
) []wire.Contact {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan queryResult, maxLookupRequests)
	width, requestCount := answerCount, 0
	for ctx.Err() == nil && !l.hasFinalAnswer {
		unsent, isDone := l.selectQueries(answerCount, width)
		requestCount += len(unsent)
		if isDone || requestCount > maxLookupRequests {
			break
		}
		for _, peer := range unsent {
			l.states[peer] = QueryPending
			go func() {
				sendTime := time.Now()
				reply, _ := AskForNodes(ctx, endpoint, peer, request)
				results <- queryResult{peer, reply, time.Since(sendTime)}
			}()
		}
		select {
		case result := <-results:
			l.applyResult(result)
		case <-time.After(lookupHedgeDelay):
			l.markOverdue()
			width = min(2*width, maxLookupRequests/4)
		}
	}
	if !slices.ContainsFunc(l.contacts, func(contact wire.Contact) bool { return l.states[contact] == QueryAnswered }) {
		return nil
	}
	return slices.DeleteFunc(l.contacts, func(contact wire.Contact) bool {
		state := l.states[contact]
		return state == QueryFailed || state != QueryAnswered && l.referrers[contact].IsDiscredited()
	})
}

func (l *nodeLookup) addContacts(contacts []wire.Contact, referrer *ReferralScore) {
	for _, contact := range contacts {
		if _, isKnown := l.states[contact]; !isKnown && len(l.contacts) < maxLookupContacts {
			l.states[contact], l.referrers[contact] = QueryUnsent, referrer
			l.contacts = append(l.contacts, contact)
		} else if l.referrers[contact].IsDiscredited() {
			l.referrers[contact] = referrer
		}
	}
	SortByDistance(l.contacts, l.target)
}

func (l *nodeLookup) applyResult(result queryResult) {
	if result.reply == nil {
		l.setState(result.peer, QueryFailed)
		return
	}
	l.setState(result.peer, QueryAnswered)
	l.addContacts(result.reply.Contacts, new(ReferralScore))
	l.hasFinalAnswer = placement.CountCommonBits(result.peer.Position, l.target) >= l.finalBitCount
	if l.hasFinalAnswer {
		l.roundTripErrors = computeRoundTripErrors(result.reply, result.roundTrip)
	}
}

func (l *nodeLookup) setState(contact wire.Contact, state QueryState) {
	if referrer := l.referrers[contact]; referrer != nil && state == QueryAnswered {
		referrer.AnsweredCount++
	} else if referrer != nil && l.states[contact] == QueryPending {
		referrer.SilentCount++
	}
	l.states[contact] = state
}

func (l *nodeLookup) markOverdue() {
	for contact, state := range l.states {
		if state == QueryPending {
			l.setState(contact, QueryOverdue)
		}
	}
}

// selectQueries returns the contacts to ask so that width requests are pending
// among those closer than the last needed answer. Overdue requests are awaited
// only while nobody has answered.
func (l *nodeLookup) selectQueries(answerCount, width int) (unsent []wire.Contact, isDone bool) {
	var counts QueryCounts
	for _, contact := range l.contacts {
		if counts[QueryAnswered] == answerCount || counts[QueryPending]+len(unsent) == width {
			break
		}
		state := l.states[contact]
		if state == QueryUnsent && l.referrers[contact].IsDiscredited() {
			continue
		}
		counts[state]++
		if state == QueryUnsent {
			unsent = append(unsent, contact)
		}
	}
	return unsent, counts[QueryPending]+len(unsent) == 0 && (counts[QueryAnswered] > 0 || counts[QueryOverdue] == 0)
}
