package fetch

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// minDisputeCount is the number of peers whose payloads must fail for an upgrade to be the likely cause
// of an unavailable piece. It changes only the error of a fetch that has failed anyway.
const minDisputeCount = 3

// dispute is a content.DisputedError of one peer.
type dispute struct {
	blockHash ledger.Hash
	kind      content.Kind
	banSender func()
}

// UpgradeError ends the fetch of a committed block of an unknown fork. It
// matches ledger.ErrUpgradeRequired.
type UpgradeError struct {
	// Envelope proves that the block's header is committed.
	Envelope content.Envelope
	cause    error
}

func (e *UpgradeError) Error() string { return e.cause.Error() }
func (e *UpgradeError) Unwrap() error { return e.cause }

// rejectPeer counts a reply that failed verification, and excludes its sender
// from this fetch. Only proof of forgery bans the sender. Any other unusable
// reply has the effect of a long silence.
func (r *reporter) rejectPeer(peer wire.Contact, err error) {
	r.fetcher.RejectedCount.Add(1)
	r.rejectedKeys = append(r.rejectedKeys, peer.PublicKey)
	if errors.Is(err, content.ErrForged) {
		r.fetcher.Directory.Ban(peer)
	} else {
		r.fetcher.Directory.ReportRejection(peer)
		r.recordUnverifiable(err, func() { r.fetcher.Directory.Ban(peer) })
	}
	r.traceStep(peer, StepRejected, err)
}

// recordUnverifiable keeps a failure that is no proof of forgery.
func (r *reporter) recordUnverifiable(err error, banSender func()) {
	r.unverifiableErr = err
	if disputed, isDisputed := errors.AsType[*content.DisputedError](err); isDisputed {
		r.disputes = append(r.disputes, dispute{blockHash: disputed.BlockHash, kind: disputed.Kind, banSender: banSender})
	}
}

// resolveDisputes bans the peers that sent another payload for the block of a verified piece.
func (r *reporter) resolveDisputes(verified *content.Piece) {
	for _, candidate := range r.disputes {
		// An item says nothing about the other items in a segment of its block.
		if candidate.blockHash == verified.Hash && (verified.Item == nil || candidate.kind == content.KindItem) {
			candidate.banSender()
		}
	}
}

// isExcluded reports whether this fetch must not ask peer.
func (r *reporter) isExcluded(peer wire.Contact) bool {
	return slices.Contains(r.rejectedKeys, peer.PublicKey) || r.fetcher.Directory.IsBanned(peer)
}

// explainRejections adds the latest unverifiable reply to an ErrUnavailable,
// because its cause may be an outdated program or network file.
func (r *reporter) explainRejections(err error) error {
	if r.unverifiableErr == nil || !errors.Is(err, ErrUnavailable) {
		return err
	}
	if len(r.disputes) >= minDisputeCount {
		return fmt.Errorf("%w, probably: %d nodes sent a payload that this version cannot verify (%s): %w",
			ledger.ErrUpgradeRequired, len(r.disputes), r.unverifiableErr.Error(), err)
	}
	return fmt.Errorf("%w; a reply could not be verified: %s", err, r.unverifiableErr.Error())
}
