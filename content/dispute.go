package content

import (
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// DisputedError reports a payload that fails against a committed header, where a forger and a later fork
// are both possible causes. It does not match ErrForged. The sender is a forger once the same piece of
// the block has verified from another peer, because a header commits to only one byte string.
type DisputedError struct {
	// BlockHash is zero in an error of VerifyBlockPayload.
	BlockHash ledger.Hash
	// Kind is that of the payload.
	Kind  Kind
	cause error
}

func (e *DisputedError) Error() string {
	return "the sender is a forger, or this program may need an upgrade: " + e.cause.Error()
}

func (e *DisputedError) Unwrap() error { return e.cause }

// markInvalid marks an error in a payload as forgery, unless an honest peer can cause it.
func (e *Evidence) markInvalid(err error) error {
	if errors.Is(err, ErrShortPrefix) {
		return err
	}
	if e.kind == KindBucket {
		err = markInvalidBuckets(err)
	} else if errors.Is(err, ledger.ErrUnknownLayout) || e.header != nil && ledger.MayHaveUnknownFork(e.header) {
		err = &DisputedError{BlockHash: e.Hash, Kind: e.kind, cause: err}
	} else {
		err = markForged(err)
	}
	return fmt.Errorf("invalid %v %d: %w", e.kind, e.Number, err)
}
