// Package mobile wraps package client for Android and iOS. Its API has only the
// types that gomobile can bind.
//
// Fetches block, so call them off the main thread. All types are safe for concurrent use.
package mobile

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// An error crosses the language boundary as its message alone, so the message
// of a failed fetch starts with one of these codes. GetErrorCode extracts it.
const (
	// CodeNotYetAvailable means that the block does not exist yet or is under 2 minutes old.
	CodeNotYetAvailable = "NOT_YET_AVAILABLE"
	// CodeNotFound is no longer returned.
	//
	// Deprecated: An unknown hash gives CodeNotYetAvailable, because the next block can have it.
	CodeNotFound = "NOT_FOUND"
	// CodeUnavailable means that no verified reply arrived in time.
	CodeUnavailable = "UNAVAILABLE"
	// CodeUpgradeRequired means that the block is of a fork that this version cannot
	// decode. Other blocks are unaffected. The Format methods of Piece return it too.
	CodeUpgradeRequired = "UPGRADE_REQUIRED"
	// CodeConflictingHistories means that the signers have signed two final blocks of one number.
	CodeConflictingHistories = "CONFLICTING_HISTORIES"
	// CodeWrongPosition means that a proof shows no transaction, or another one, at the given block and index.
	CodeWrongPosition = "WRONG_POSITION"
	// CodeOutsideIndex means that the network has no transaction index, or that the answer needs blocks outside it.
	CodeOutsideIndex = "OUTSIDE_INDEX"
	// CodeTooManyTransactions means that a range has over 100,000 transactions of the address, and has to be split.
	CodeTooManyTransactions = "TOO_MANY_TRANSACTIONS"
	// CodeCanceled means that the request was canceled or the client was closed.
	CodeCanceled = "CANCELED"
	// CodeInvalidArgument means that a retry with the same arguments cannot succeed.
	CodeInvalidArgument = "INVALID_ARGUMENT"
)

// maxTimeout rejects values that were given in another unit or would overflow.
const maxTimeout = 24 * time.Hour

// GetErrorCode returns the code in the message of an error from NewRequest or Fetch.
func GetErrorCode(message string) string {
	code, _, _ := strings.Cut(message, ":")
	return code
}

// Options configures a Client. The zero value and nil are valid.
type Options struct {
	// StateFile is a path in the app's storage that keeps what the client has learned
	// between runs. It is written after fetches, so the app need not call Close.
	StateFile string
	// PinnedRoot, if set, is the hexadecimal Merkle root of the first PinnedSize
	// block hashes. It replaces the network's signers as the source of trust.
	PinnedRoot string
	PinnedSize int64

	confirmations *int64
}

// SetConfirmations sets the descendants with which a block is returned by number or
// as the latest, from 0 to the default of 5.
func (o *Options) SetConfirmations(count int64) { o.confirmations = &count }

// Stats are a client's cumulative counters.
type Stats struct {
	// RejectedCount is the number of replies that failed verification.
	RejectedCount int64
	// SentBytes and ReceivedBytes include IP and UDP headers. Of HTTPS, only response bodies count.
	SentBytes, ReceivedBytes int64
}

// Client fetches verified content. It sends no traffic between fetches.
type Client struct {
	mesh        *client.Client
	chainConfig *params.ChainConfig
}

// NewClient returns a client, given the text of the network file.
func NewClient(networkJSON string, options *Options) (*Client, error) {
	config, err := network.Parse([]byte(networkJSON))
	if err != nil {
		return nil, err
	}
	chainConfig, chainError := ethjson.ParseChainConfig(config.ChainConfig)
	clientOptions, optionsError := convertOptions(options)
	if err := errors.Join(chainError, optionsError); err != nil {
		return nil, err
	}
	mesh, err := client.New(config, clientOptions)
	if err != nil {
		return nil, err
	}
	return &Client{mesh, chainConfig}, nil
}

func convertOptions(options *Options) (converted client.Options, err error) {
	if options == nil {
		return converted, nil
	}
	converted.StateFile = options.StateFile
	if count := options.confirmations; count != nil {
		if *count < 0 {
			return converted, fmt.Errorf("confirmations is %d, expected at least 0", *count)
		}
		converted.Confirmations = new(uint64(*count))
	}
	if options.PinnedRoot == "" && options.PinnedSize == 0 {
		return converted, nil
	}
	reference, _ := content.ParseReference(options.PinnedRoot) // An invalid reference is not a hash.
	root, isHash := reference.Hash()
	if !isHash || options.PinnedSize < 1 {
		return converted, fmt.Errorf("PinnedRoot is %.80q and PinnedSize is %d, expected 64 hexadecimal digits and at least 1", options.PinnedRoot, options.PinnedSize)
	}
	converted.PinnedRoot = &client.PinnedRoot{Size: uint64(options.PinnedSize), Root: root}
	return converted, nil
}

// Fetch runs a new request with a timeout of 10 s, which starts again while the piece keeps arriving.
func (c *Client) Fetch(kind, reference string) (*Piece, error) {
	request, err := NewRequest(c, kind, reference, client.DefaultTimeout.Milliseconds())
	if err != nil {
		return nil, err
	}
	return request.fetchPiece(request.ctx)
}

// GetStats returns the client's counters.
func (c *Client) GetStats() *Stats {
	stats := c.mesh.GetStats()
	return &Stats{int64(stats.RejectedCount), int64(stats.SentBytes), int64(stats.ReceivedBytes)}
}

// Close cancels the fetches in progress and writes the state file.
func (c *Client) Close() error { return c.mesh.Close() }

// Request is a fetch that another thread can cancel.
type Request struct {
	client *Client
	// fetch is the call of package client.
	fetch   func(context.Context) (*content.Piece, error)
	timeout time.Duration
	ctx     context.Context
	cancel  context.CancelFunc
}

// NewRequest prepares a fetch. kind is "header", "body", "receipts" or "block",
// and reference is a block number, a block hash or "latest".
func NewRequest(owner *Client, kind, reference string, timeoutMilliseconds int64) (*Request, error) {
	parsedKind, kindError := content.ParseKind(kind)
	parsedReference, referenceError := content.ParseReference(reference)
	return createRequest(owner, timeoutMilliseconds, errors.Join(kindError, referenceError), func(ctx context.Context) (*content.Piece, error) {
		return owner.mesh.Fetch(ctx, parsedKind, parsedReference)
	})
}

func createRequest(owner *Client, timeoutMilliseconds int64, argumentError error, fetch func(context.Context) (*content.Piece, error)) (*Request, error) {
	switch {
	case argumentError != nil:
		return nil, fmt.Errorf("%s: %w", CodeInvalidArgument, argumentError)
	case owner == nil:
		return nil, fmt.Errorf("%s: the client is null", CodeInvalidArgument)
	case timeoutMilliseconds < 1 || timeoutMilliseconds > maxTimeout.Milliseconds():
		return nil, fmt.Errorf("%s: timeoutMilliseconds is %d, expected 1 to %d", CodeInvalidArgument, timeoutMilliseconds, maxTimeout.Milliseconds())
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &Request{owner, fetch, time.Duration(timeoutMilliseconds) * time.Millisecond, ctx, cancel}, nil
}

// Fetch returns the verified piece. It may be called again after a failure.
func (r *Request) Fetch() (*Piece, error) {
	ctx, cancel := context.WithTimeout(r.ctx, r.timeout)
	defer cancel()
	return r.fetchPiece(ctx)
}

func (r *Request) fetchPiece(ctx context.Context) (*Piece, error) {
	piece, err := r.fetch(ctx)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", classifyError(errors.Join(err, r.ctx.Err())), err)
	}
	return &Piece{piece: piece, owner: r.client}, nil
}

// Cancel ends current and later calls of Fetch.
func (r *Request) Cancel() { r.cancel() }

func classifyError(err error) string {
	switch {
	case errors.Is(err, context.Canceled), errors.Is(err, client.ErrClosed):
		return CodeCanceled
	case errors.Is(err, client.ErrConflictingHistories):
		return CodeConflictingHistories
	case errors.Is(err, client.ErrNotYetAvailable):
		return CodeNotYetAvailable
	case errors.Is(err, ledger.ErrUpgradeRequired):
		return CodeUpgradeRequired
	case errors.Is(err, client.ErrNoSuchIndex), errors.Is(err, client.ErrWrongPosition):
		return CodeWrongPosition
	case errors.Is(err, client.ErrNoIndex), errors.Is(err, client.ErrOutsideIndex):
		return CodeOutsideIndex
	case errors.Is(err, client.ErrTooManyTransactions):
		return CodeTooManyTransactions
	case errors.Is(err, content.ErrOutsideAnchor):
		return CodeInvalidArgument
	default:
		return CodeUnavailable
	}
}
