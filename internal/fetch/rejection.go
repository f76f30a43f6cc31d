package fetch

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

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
		r.unverifiableErr = err
	}
	r.traceStep(peer, StepRejected, err)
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
	return fmt.Errorf("%w; a reply could not be verified: %s", err, r.unverifiableErr.Error())
}
