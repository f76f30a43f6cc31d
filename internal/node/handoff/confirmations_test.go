package handoff_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// maxConfirmationDelay makes the deletions of different nodes overlap.
const maxConfirmationDelay = 400 * time.Millisecond

// copyKey identifies one node's copy of a record.
type copyKey struct {
	holder netip.AddrPort
	id     content.ID
}

// confirmationLog records and delays the answers to all challenges. During each delay
// it challenges the challenger, as a node would that deletes the same record.
type confirmationLog struct {
	t    *testing.T
	mesh *testmesh.Mesh
	// challengers yields the sender of a challenge, if a receiver is waiting.
	challengers chan netip.AddrPort

	mutex  sync.Mutex
	random *rand.Rand
	// confirmers are the nodes that confirmed a record to its holder since the holder itself last confirmed it.
	confirmers map[copyKey]map[netip.AddrPort]bool
}

func newConfirmationLog(t *testing.T, mesh *testmesh.Mesh, seed uint64) *confirmationLog {
	return &confirmationLog{
		t: t, mesh: mesh, challengers: make(chan netip.AddrPort),
		random: rand.New(rand.NewPCG(seed, 1)), confirmers: map[copyKey]map[netip.AddrPort]bool{},
	}
}

type interceptedReplier struct {
	transport.Replier
	onReply func(message any)
}

func (r interceptedReplier) Reply(message any) { r.onReply(message) }

func (l *confirmationLog) wrapHandler(next transport.Handler, key ed25519.PrivateKey) transport.Handler {
	var self netip.AddrPort
	contacts := map[netip.AddrPort]wire.Contact{}
	for _, contact := range l.mesh.ListContacts() {
		if contacts[contact.Address] = contact; contact.PublicKey == [32]byte(key.Public().(ed25519.PublicKey)) {
			self = contact.Address
		}
	}
	return testmesh.Script{OnStream: next.HandleStream, OnRequest: func(request *transport.Request) {
		if challenge, isChallenge := request.Message.(*wire.Challenge); isChallenge {
			replier, from := request.Replier, request.From
			request.Replier = interceptedReplier{replier, func(message any) {
				delay := l.recordConfirmation(self, from, challenge, message.(*wire.Confirmation))
				if challenger, isNode := contacts[from]; isNode {
					time.AfterFunc(delay, func() { replier.Reply(message) })
					go l.challengeChallenger(challenger, challenge.IDs[0])
				} else {
					replier.Reply(message)
				}
			}}
		}
		next.HandleRequest(request)
	}}
}

func (l *confirmationLog) challengeChallenger(challenger wire.Contact, id content.ID) {
	select {
	case l.challengers <- challenger.Address:
	default:
	}
	_ = l.mesh.Requester.Endpoint.Exchange(l.t.Context(), challenger, &wire.Challenge{IDs: []content.ID{id}}, new(wire.Confirmation))
}

func (l *confirmationLog) recordConfirmation(confirmer, challenger netip.AddrPort, challenge *wire.Challenge, confirmation *wire.Confirmation) (delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, id := range challenge.IDs {
		if len(confirmation.Proofs[index]) == 0 {
			continue
		}
		delete(l.confirmers, copyKey{confirmer, id})
		key := copyKey{challenger, id}
		if l.confirmers[key] == nil {
			l.confirmers[key] = map[netip.AddrPort]bool{}
		}
		l.confirmers[key][confirmer] = true
	}
	return testmesh.RoundTrip + time.Duration(l.random.Int64N(int64(maxConfirmationDelay)))
}

// takeConfirmerCount returns the number of confirmers of a copy, and forgets them.
func (l *confirmationLog) takeConfirmerCount(key copyKey) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer delete(l.confirmers, key)
	return len(l.confirmers[key])
}
