package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// maxHolderRoundTrip admits the nodes of one continent. From a farther holder a relay is
	// faster, because a session needs two round trips to open, and then several to fill its link.
	maxHolderRoundTrip = 90 * time.Millisecond
	// maxSearchTime admits a near referrer and then a near holder. It delays the relay that follows a failure.
	maxSearchTime = 120 * time.Millisecond
	// answerJitter is how much later than the first holder, or than their least round trip, near nodes answer.
	answerJitter = 15 * time.Millisecond
	// A search follows the first followedContactCount contacts of a referral, and asks at most maxAskedCount nodes.
	followedContactCount = 3
	maxAskedCount        = 12
)

// holderAnswer is the result of asking one node for a piece, and for its certificates.
type holderAnswer struct {
	peer Peer
	// reply is empty if the node has not answered.
	reply wire.GetReply
}

// holderSearch decides whom to ask for a piece, and whom to name to a client. It does no I/O.
type holderSearch struct {
	asked        []wire.Contact
	pendingCount int
	startTime    time.Time
	deadline     time.Time
	holders      []Holder
	// layout is that of the first holder.
	layout wire.PayloadLayout
}

// addContact reports whether to ask contact, whose least round trip is roundTrip, or 0 if that is unknown.
func (s *holderSearch) addContact(now time.Time, contact wire.Contact, roundTrip time.Duration) bool {
	if roundTrip > maxHolderRoundTrip || len(s.asked) == maxAskedCount || slices.Contains(s.asked, contact) {
		return false
	}
	s.asked = append(s.asked, contact)
	s.pendingCount++
	answerTime := now.Add(2*cmp.Or(roundTrip, maxHolderRoundTrip) + answerJitter) // An address may need validation.
	duration := max(answerTime.Sub(s.startTime), s.deadline.Sub(s.startTime))
	s.deadline = s.startTime.Add(min(duration, maxSearchTime))
	return true
}

// addAnswer returns the contacts to follow.
func (s *holderSearch) addAnswer(now time.Time, answer holderAnswer) []wire.Contact {
	s.pendingCount--
	reply := &answer.reply
	if reply.Availability == wire.AvailabilityUnknown && len(s.holders) == 0 {
		return reply.Contacts[:min(len(reply.Contacts), followedContactCount)]
	}
	// A node that keeps a slot has a fast uplink and monthly upload to spare, and serves stripes.
	isNear := answer.peer.RoundTripMilliseconds <= maxHolderRoundTrip.Milliseconds()
	if reply.Availability != wire.AvailabilityHeld || !isNear || !answer.peer.keepsSlot {
		return nil
	}
	if len(s.holders) == 0 {
		s.layout = reply.Layout
		s.deadline = now.Add(answerJitter)
	}
	// The checksums of equal payloads differ if a fill has served them.
	if reply.Layout.HasSameParts(s.layout) {
		s.holders = append(s.holders, Holder{answer.peer.Address, answer.peer.CertificateHashes})
	}
	return nil
}

// countUsefulHolders returns the number of stripes of the payload, which is 0 for a small one.
func (s *holderSearch) countUsefulHolders() int {
	if s.layout.GetSize() < minReferredSize {
		return 0
	}
	return min(s.layout.GetSize()/MinStripeSize, MaxHolderCount)
}

func (s *holderSearch) isComplete(now time.Time) bool {
	hasEnough := len(s.holders) > 0 && len(s.holders) >= s.countUsefulHolders()
	return hasEnough || s.pendingCount == 0 || !now.Before(s.deadline)
}

// FindHolders returns up to MaxHolderCount near nodes that have just offered the same payload for key, and its
// size. It asks seeds first. It returns no node if a relay is faster.
func (s *Survey) FindHolders(ctx context.Context, key content.Key, seeds []wire.Contact) ([]Holder, int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	search := holderSearch{startTime: time.Now()}
	answers := make(chan holderAnswer, maxAskedCount)
	askContacts := func(contacts []wire.Contact) {
		for _, contact := range contacts {
			known, _ := s.Table.GetPeer(contact)
			isUsable := contact.Position != s.Table.GetPosition() && !s.Table.IsBanned(contact, time.Now())
			if isUsable && search.addContact(time.Now(), contact, known.GetMinRoundTrip()) {
				go func() { answers <- s.askHolder(ctx, contact, key) }()
			}
		}
	}
	askContacts(seeds)
	for !search.isComplete(time.Now()) {
		select {
		case answer := <-answers:
			askContacts(search.addAnswer(time.Now(), answer))
		case <-time.After(time.Until(search.deadline)):
		}
	}
	return search.holders[:min(len(search.holders), search.countUsefulHolders())], search.layout.GetSize()
}

// askHolder sends no credit, so the reply has at most two datagrams.
func (s *Survey) askHolder(ctx context.Context, contact wire.Contact, key content.Key) (answer holderAnswer) {
	pinged := make(chan Peer, 1)
	go func() { pinged <- s.pingPeer(ctx, contact) }()
	get := wire.NewGet(key)
	get.ReferralCount = wire.ShortReplyReferralCount
	err := s.Endpoint.Exchange(ctx, contact, get, &answer.reply)
	answer.peer = <-pinged
	if err != nil {
		return holderAnswer{}
	}
	answer.reply.Contacts = routing.FilterReferrals(contact, answer.reply.Contacts)
	return answer
}
