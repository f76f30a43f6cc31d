// Package source defines the interface through which signers and bridges read
// a ledger. The subpackages implement it.
package source

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// ErrTransient marks a failure that can end without a change of configuration,
// such as that of a full node that is restarting.
var ErrTransient = errors.New("a later attempt may succeed")

// ErrRefused marks a server's refusal. It shows a wrong configuration, unless that
// configuration has worked before.
var ErrRefused = errors.New("the server refused the request")

// ErrCorrupt marks content of the source that fails verification, and would do so again.
var ErrCorrupt = errors.New("the source is corrupt")

// ErrPruned marks a block that is older than the oldest one that the source keeps.
var ErrPruned = errors.New("the source lacks old blocks")

// ErrReceiptsPruned accompanies ErrPruned if the source has refused only the receipts, so it may still have the body.
var ErrReceiptsPruned = errors.New("the source lacks old receipts")

type backfillKey struct{}

// MarkBackfill returns a context whose reads yield to others at a source of limited capacity.
func MarkBackfill(ctx context.Context) context.Context {
	return context.WithValue(ctx, backfillKey{}, true)
}

// IsBackfill reports whether ctx derives from a result of MarkBackfill.
func IsBackfill(ctx context.Context) bool {
	return ctx.Value(backfillKey{}) != nil
}

// Extent is the range of blocks that a source has at one moment.
type Extent struct {
	// BlockCount is the head's number plus 1.
	BlockCount uint64
	// FinalCount is the number of blocks that can no longer be reorganized.
	// It never exceeds BlockCount.
	FinalCount uint64
	// FinalHash is the hash of block FinalCount-1. A source sets it if its reads can
	// come from several servers: a hash is then final only if it links to FinalHash.
	FinalHash ledger.Hash
	// IsSyncing is true if the source knows that the ledger is longer than BlockCount.
	IsSyncing bool
	// HasUnknownFork is true once the source has returned the hash of a header that this version cannot decode.
	HasUnknownFork bool
}

// Source yields the canonical blocks of a ledger, starting at block 0. Results
// at or above Extent.FinalCount can change between calls. Implementations are
// safe for concurrent use.
type Source interface {
	// GetExtent returns the current extent. It is cheap enough to poll 10
	// times a second.
	GetExtent(ctx context.Context) (Extent, error)
	// ReadHashes returns the hashes of count blocks starting at first, and the
	// parent hash of block first. It checks the parent links inside the range.
	ReadHashes(ctx context.Context, first uint64, count int) (parent ledger.Hash, hashes []ledger.Hash, err error)
	// ReadBlockTime returns when block number was produced. A source whose reads
	// can come from several servers fails if that block has another hash.
	ReadBlockTime(ctx context.Context, number uint64, hash ledger.Hash) (time.Time, error)
	// ReadBlock returns the canonical bytes of one block. If a fork
	// that this version lacks may be the cause, the error matches ledger.ErrUpgradeRequired.
	ReadBlock(ctx context.Context, number uint64) (ledger.Block, error)
	// Close releases the source's files and connections.
	Close() error
}
