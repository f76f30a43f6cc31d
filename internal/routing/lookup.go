package routing

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// lookupHedgeDelay is when an unanswered request stops holding up a lookup.
	lookupHedgeDelay = 600 * time.Millisecond
	// maxLookupContacts and maxLookupRequests bound what lying peers can make a lookup do.
	maxLookupContacts = 4096
	maxLookupRequests = 256
)

// AskForNodes sends one FindNodes, and drops the contacts that peer may not refer to.
func AskForNodes(ctx context.Context, endpoint *transport.Endpoint, peer wire.Contact, request *wire.FindNodes) (*wire.Nodes, error) {
	var reply wire.Nodes
	if err := endpoint.Exchange(ctx, peer, request, &reply); err != nil {
		return nil, err
	}
	reply.Contacts = FilterReferrals(peer, reply.Contacts)
	return &reply, nil
}

// FilterReferrals removes, in place, the contacts that referrer may not direct traffic to.
func FilterReferrals(referrer wire.Contact, contacts []wire.Contact) []wire.Contact {
	return slices.DeleteFunc(contacts, func(contact wire.Contact) bool {
		return !wire.CanRefer(referrer.Address.Addr(), contact.Address)
	})
}

// SortByDistance sorts contacts by their distance to target, closest first.
func SortByDistance(contacts []wire.Contact, target uint64) {
	slices.SortFunc(contacts, func(a, b wire.Contact) int { return cmp.Compare(a.Position^target, b.Position^target) })
}

type queryState uint8

const (
	queryUnsent queryState = iota
	queryPending
	queryOverdue
	queryFailed
	queryAnswered
)

type queryResult struct {
	peer  wire.Contact
	reply *wire.Nodes // nil after a failure
}

// nodeLookup is the state of one iterative Kademlia lookup.
type nodeLookup struct {
	target   uint64
	contacts []wire.Contact // Closest first.
	states   map[wire.Contact]queryState
	// referrers has the record of the first answer that named each contact.
	referrers map[wire.Contact]*referrerRecord
}

// referrerRecord counts how the contacts of one answer behaved.
type referrerRecord struct {
	answeredCount, silentCount int
}

// isDiscredited reports whether the answer probably consists of invented
// contacts. With 30% of nodes down, an honest one is misjudged 0.1% of the time.
func (r *referrerRecord) isDiscredited() bool {
	const silenceAllowance = 6
	return r != nil && r.silentCount >= silenceAllowance+2*r.answeredCount
}

// LookUpNodes walks from seeds toward request.Target until the closest
// answerCount responsive nodes have answered request. It returns every contact
// that it learned, closest first; most have not been contacted.
func LookUpNodes(ctx context.Context, endpoint *transport.Endpoint, seeds []wire.Contact, request *wire.FindNodes, answerCount int) []wire.Contact {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lookup := &nodeLookup{target: request.Target, states: make(map[wire.Contact]queryState), referrers: make(map[wire.Contact]*referrerRecord)}
	lookup.addContacts(seeds, nil)
	results := make(chan queryResult, maxLookupRequests)
	width, requestCount := answerCount, 0
	for ctx.Err() == nil {
		unsent, isDone := lookup.selectQueries(answerCount, width)
		if requestCount += len(unsent); isDone || requestCount > maxLookupRequests {
			break
		}
		for _, peer := range unsent {
			lookup.states[peer] = queryPending
			go func() {
				reply, _ := AskForNodes(ctx, endpoint, peer, request)
				results <- queryResult{peer, reply}
			}()
		}
		select {
		case result := <-results:
			lookup.applyResult(result)
		case <-time.After(lookupHedgeDelay):
			lookup.markOverdue()
			width = min(2*width, maxLookupRequests/4)
		}
	}
	return slices.DeleteFunc(lookup.contacts, func(contact wire.Contact) bool {
		state := lookup.states[contact]
		return state == queryFailed || state != queryAnswered && lookup.referrers[contact].isDiscredited()
	})
}

func (l *nodeLookup) addContacts(contacts []wire.Contact, referrer *referrerRecord) {
	for _, contact := range contacts {
		if _, isKnown := l.states[contact]; !isKnown && len(l.contacts) < maxLookupContacts {
			l.states[contact], l.referrers[contact] = queryUnsent, referrer
			l.contacts = append(l.contacts, contact)
		} else if l.referrers[contact].isDiscredited() {
			l.referrers[contact] = referrer
		}
	}
	SortByDistance(l.contacts, l.target)
}

func (l *nodeLookup) applyResult(result queryResult) {
	if result.reply == nil {
		l.setState(result.peer, queryFailed)
		return
	}
	l.setState(result.peer, queryAnswered)
	l.addContacts(result.reply.Contacts, new(referrerRecord))
}

func (l *nodeLookup) setState(contact wire.Contact, state queryState) {
	if referrer := l.referrers[contact]; referrer != nil && state == queryAnswered {
		referrer.answeredCount++
	} else if referrer != nil && l.states[contact] == queryPending {
		referrer.silentCount++
	}
	l.states[contact] = state
}

func (l *nodeLookup) markOverdue() {
	for contact, state := range l.states {
		if state == queryPending {
			l.setState(contact, queryOverdue)
		}
	}
}

// selectQueries returns the contacts to ask so that width requests are pending
// among those closer than the last needed answer. Overdue requests are awaited
// only while nobody has answered.
func (l *nodeLookup) selectQueries(answerCount, width int) (unsent []wire.Contact, isDone bool) {
	var counts [queryAnswered + 1]int
	for _, contact := range l.contacts {
		if counts[queryAnswered] == answerCount || counts[queryPending]+len(unsent) == width {
			break
		}
		state := l.states[contact]
		if state == queryUnsent && l.referrers[contact].isDiscredited() {
			continue
		}
		if counts[state]++; state == queryUnsent {
			unsent = append(unsent, contact)
		}
	}
	return unsent, counts[queryPending]+len(unsent) == 0 && (counts[queryAnswered] > 0 || counts[queryOverdue] == 0)
}
