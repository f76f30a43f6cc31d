package bootstrap

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// A list is live if 1 in routing.LiveShareDivisor of sampleSize members answers.
	// With 30% of them down, that fails once in 30,000 times.
	sampleSize = 16
	// answerDelay admits one round trip across the world.
	answerDelay = 500 * time.Millisecond
	// selectionTimeout admits the default retransmission of a DNS query, after 5 s.
	selectionTimeout = 6 * time.Second
)

// selection is one run of SelectContacts.
type selection struct {
	endpoint *transport.Endpoint
	ownKey   [32]byte
	finish   context.CancelFunc
	tasks    sync.WaitGroup

	mutex sync.Mutex
	found []wire.Contact
	// missingCount more members of the sample must answer.
	missingCount int
}

// SelectContacts returns the contacts from which a node or a crawl starts. That
// is known, unless a sample shows that most of them have left while a seed, a stable
// node or a node that an entry node lists answers. Those then replace all but the sample,
// because a lookup would wait for each dead contact. ownKey is zero for a tool.
func (f *Finder) SelectContacts(ctx context.Context, endpoint *transport.Endpoint, ownKey [32]byte, known []wire.Contact) []wire.Contact {
	if len(f.Seeds) == 0 && f.Entries == nil && len(f.StableNodes) == 0 {
		return known
	}
	ctx, cancel := context.WithTimeout(ctx, selectionTimeout)
	defer cancel()
	sample := routing.SampleSlice(slices.Clone(known), sampleSize)
	s := &selection{endpoint: endpoint, ownKey: ownKey, finish: cancel, missingCount: max(len(sample)/routing.LiveShareDivisor, 1)}
	for _, contact := range sample {
		s.startPing(ctx, contact, s.countSampleAnswer)
	}
	hasAlternative := false
	acceptAlternative := func() {
		hasAlternative = true
		time.AfterFunc(answerDelay, cancel)
	}
	addAlternative := func(contact wire.Contact) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.found = append(s.found, contact)
		s.startPing(ctx, contact, acceptAlternative)
	}
	s.tasks.Go(func() { f.ResolveSeeds(ctx, addAlternative) })
	if timing.Sleep(ctx, 2*answerDelay) {
		for _, contact := range f.StableNodes {
			s.startPing(ctx, contact, func() { // Most may have left, so only an answer adds one.
				s.found = append(s.found, contact)
				acceptAlternative()
			})
		}
		for _, contact := range f.AskEntryNodes(ctx) {
			addAlternative(contact)
		}
	}
	if s.tasks.Wait(); hasAlternative && s.missingCount > 0 {
		known = sample
	}
	return slices.Concat(known, s.found)
}

// startPing calls onAnswer under s.mutex if contact answers. A withdrawn node does not count, because this short reply may have spent its budget.
func (s *selection) startPing(ctx context.Context, contact wire.Contact, onAnswer func()) {
	s.tasks.Go(func() {
		var reply wire.Nodes
		if contact.PublicKey != s.ownKey && s.endpoint.Exchange(ctx, contact, new(wire.FindNodes), &reply) == nil && !reply.Status.Flags.Has(wire.FlagLeaving) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			onAnswer()
		}
	})
}

func (s *selection) countSampleAnswer() {
	if s.missingCount--; s.missingCount == 0 {
		s.finish()
	}
}
