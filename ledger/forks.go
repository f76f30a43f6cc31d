package ledger

import "github.com/ethereum/go-ethereum/core/types"

// KnownForkTime is 2026-10-23, the release date of go-ethereum 1.17.10. This version knows every fork that
// was active by then. Raise it with each upgrade of go-ethereum, here and in sdk/js/src/verify/header.ts.
const KnownForkTime = 1792713600

// MayHaveUnknownFork reports whether header is new enough to follow rules that this version lacks.
// A fork need not add a header field: EIP-7892, EIP-8116 and EIP-8141 do not.
func MayHaveUnknownFork(header *types.Header) bool {
	return header.Time > KnownForkTime
}
