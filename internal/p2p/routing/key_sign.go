package routing

import (
	"context"
	"crypto/rand"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

// AskForKeySign returns the wire.Status.KeySign of a peer that does not report it, from
// the signature of an empty challenge. It returns 0 if the peer signs for neither key.
func AskForKeySign(ctx context.Context, endpoint *transport.Endpoint, peer wire.Contact) uint8 {
	var challenge wire.Challenge
	var confirmation wire.Confirmation
	_, _ = rand.Read(challenge.Nonce[:])
	if endpoint.WithCause(transport.CauseValidation).Exchange(ctx, peer, &challenge, &confirmation) == nil {
		for _, signer := range []wire.Contact{peer, peer.NegateKey()} {
			if record.VerifyConfirmation(signer, endpoint.NetworkID(), &challenge, &confirmation) == nil {
				return signer.GetKeySign()
			}
		}
	}
	return 0
}

// checkKeySign replaces contact if its node signs with the negated key.
func (p *Prober) checkKeySign(contact wire.Contact) {
	if AskForKeySign(p.ctx, p.endpoint, contact) == contact.NegateKey().GetKeySign() {
		p.replaceNegatedKey(contact)
	}
}

func (p *Prober) replaceNegatedKey(contact wire.Contact) {
	p.table.removeContact(contact)
	p.scheduleCandidates([]wire.Contact{contact.NegateKey()})
}

func (t *Table) removeContact(contact wire.Contact) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.findPeer(contact); peer != nil {
		t.noteChange(peer)
		t.removePeer(peer)
	}
}
