package fetch

import (
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// A node may answer a request for its checkpoint with its latest header too. That is a block of the node's own choice,
// so it verifies by its hash, and the machine decides whether it is the latest.

// getAnsweredKey returns the key for which the reply must verify. That of the request may be the proven hash of the
// fetch's number.
func (e *exchange) getAnsweredKey() content.Key {
	key := e.query.Request.Key()
	envelope := &e.reply.Envelope
	if _, asksForHead := e.query.Request.GetHeadConfirmations(); !asksForHead || !envelope.IsProven {
		return key
	}
	hash := ledger.HashHeader(envelope.Header)
	if len(envelope.Hash) == len(hash) {
		hash = ledger.Hash(envelope.Hash) // The node lacks the header.
	}
	key.Reference = content.ByHash(hash)
	return key
}

// takeHead returns the latest header in the verified reply of received, or nil. It leaves only the checkpoint.
func (o *operation) takeHead(received *exchange) *control.Outcome {
	evidence := received.evidence
	if !o.search.AsksForHead || !evidence.IsProven {
		return nil
	}
	received.evidence = &content.Evidence{Checkpoint: evidence.Checkpoint, SignerGeneration: evidence.SignerGeneration}
	received.reply.Availability = wire.AvailabilityUnknown
	if evidence.Checkpoint == nil || !evidence.IsComplete() {
		return nil
	}
	piece, err := evidence.VerifyPayload(nil)
	if err != nil {
		return nil // The fetch by number reports an unknown fork.
	}
	if !o.isConcluded {
		o.traceStep(received.query.Contact, StepVerified, nil)
	}
	head := &Result{Piece: piece, Evidence: evidence, startTime: o.start, envelope: received.reply.Envelope}
	return new(head.buildOutcome())
}
