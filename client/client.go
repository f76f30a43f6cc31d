// Package client fetches headers, bodies and receipts from a Nuvola History
// Mesh and verifies them. It needs only the network file, trusts no node, and
// never returns a piece that fails verification.
//
// A Client is cheap: it does no I/O until the first fetch, sends no background
// traffic without a subscription, and closes its socket when it is idle. Where UDP
// is blocked, it fetches from the network's entry nodes over HTTPS.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/bootstrap"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// DefaultTimeout bounds a fetch whose context has no deadline. It starts again
// for as long as the piece keeps arriving at 26 kbit/s or more.
const DefaultTimeout = 10 * time.Second

// Match the errors of a fetch with errors.Is.
var (
	// ErrNotYetAvailable means that the block does not exist yet or is under 2
	// minutes old, according to a fresh signed checkpoint.
	ErrNotYetAvailable = fetch.ErrNotYetAvailable
	// ErrUnavailable means that no verified reply arrived.
	ErrUnavailable = fetch.ErrUnavailable
	// ErrNotFound means that no block of a fresh signed checkpoint has the hash,
	// by a proof. A later block can still have it, so such an error also matches
	// ErrNotYetAvailable.
	ErrNotFound = fetch.ErrNotFound
	// ErrUpgradeRequired means that the block is committed, but is of a fork that
	// this version cannot verify or decode. Other blocks are unaffected.
	ErrUpgradeRequired = ledger.ErrUpgradeRequired
	// ErrConflictingHistories means that the signers have signed two final blocks of one number. It
	// ends with the client or with that signer set. Such an error also matches ErrUnavailable.
	ErrConflictingHistories = commitment.ErrConflictingHistories
	// ErrLeaseExpired means that the signers' lease has expired, and no node has supplied a
	// renewal. Only the blocks under its root can be fetched. Such an error also matches ErrUnavailable.
	ErrLeaseExpired = commitment.ErrLeaseExpired
	// ErrClosed means that the client is closed.
	ErrClosed = errors.New("client is closed")
)

// Socket is the UDP socket that Options.WrapSocket intercepts.
type Socket = transport.Socket

// Resolver resolves the names of seeds. A *net.Resolver implements it.
type Resolver = bootstrap.Resolver

// PinnedRoot is the Merkle root of the first Size block hashes.
type PinnedRoot struct {
	Size uint64
	Root ledger.Hash
}

// Options configures a Client. The zero value is ready to use.
type Options struct {
	// StateFile, if set, keeps what the client has learned between runs. It is
	// read by New, and written after fetches and by Close.
	StateFile string
	// LeaseFile, if set, keeps only the highest signer lease, which StateFile has too. It
	// is written when one is seen, and the clients of a network may share it.
	LeaseFile string
	// PinnedRoot, if set, replaces the network's signers as the source of
	// trust. Only the blocks under it can be fetched.
	PinnedRoot *PinnedRoot
	// Confirmations, if set, is the number of descendants with which a block is returned by
	// number or as the latest. The default and maximum is 5. A block that is
	// about a minute old, or is fetched by hash, needs none.
	Confirmations *uint64
	// HTTPClient, if set, sends the requests to entry nodes.
	HTTPClient *http.Client
	// Resolver, if set, replaces net.DefaultResolver for the names of seeds.
	Resolver Resolver
	// WrapSocket, if set, wraps every socket that the client opens.
	WrapSocket func(Socket) Socket
	// Now, if set, replaces the clock that judges the age of checkpoints and leases.
	Now func() time.Time
}

// Stats are a client's cumulative counters.
type Stats struct {
	// RejectedCount is the number of replies that failed verification.
	RejectedCount uint64
	// SentBytes and ReceivedBytes include IP and UDP headers. Of HTTPS, only response bodies count.
	SentBytes, ReceivedBytes uint64
	// SentRequestCount is the number of request datagrams, retransmissions included.
	SentRequestCount uint64
}

// Client fetches verified content. It is safe for concurrent use.
type Client struct {
	options      Options
	networkID    ledger.Hash
	filePolicy   commitment.Policy
	signers      *commitment.PolicyTracker
	contacts     *routing.ContactCache
	fetcher      fetch.Fetcher
	socket       lazySocket
	finder       nodeFinder
	routes       fetch.Routes
	writer       stateWriter
	index        *indexState
	isPinChecked atomic.Bool
}

// New returns a client of the given network.
func New(config *network.Config, options Options) (*Client, error) {
	if count := options.Confirmations; count != nil && *count > commitment.PendingConfirmations {
		return nil, fmt.Errorf("confirmations is %d, expected 0 to %d", *count, commitment.PendingConfirmations)
	}
	c := &Client{options: options, networkID: config.ID, filePolicy: config.Policy(), contacts: routing.NewContactCache(convertBootnodes(config.Bootnodes), config.Seeds...)}
	c.index = newIndexState(config.TransactionIndex, &c.fetcher)
	c.socket.initialize(config.ID, options.WrapSocket)
	c.finder.initialize(config, options, &c.socket, c.contacts)
	c.routes = fetch.Routes{
		OpenEndpoint: c.socket.openForFetch, Counters: &c.socket.counters,
		Entries: c.finder.finder.Entries, Bootstrap: &c.finder,
	}
	c.fetcher.Directory, c.fetcher.BlockCountHint, c.fetcher.PacesStarts = c.contacts, config.BlockCountHint, true
	c.signers = commitment.NewPolicyTracker(c.filePolicy, func(commitment.Policy) {
		_ = errors.Join(c.saveState(false), c.saveLease()) // Close tries again, and reports a lasting error.
	})
	c.fetcher.Now = time.Now
	if options.Now != nil {
		c.fetcher.Now = options.Now
	}
	if pin := options.PinnedRoot; pin != nil {
		if pin.Size == 0 {
			return nil, errors.New("PinnedRoot.Size is 0, expected at least 1")
		}
		c.fetcher.Anchor = content.TrustRoot(pin.Size, pin.Root)
	} else {
		if err := config.RequireLease(); err != nil {
			return nil, err
		}
		c.fetcher.Anchor = content.TrustLeasedSigners(c.signers, c.fetcher.Now)
		c.fetcher.Signers = c.signers
		c.fetcher.Lifetime = c.socket.lifetime
	}
	if err := errors.Join(c.loadState(), readLeaseFile(options.LeaseFile, c.signers)); err != nil {
		return nil, err
	}
	if len(c.contacts.SampleContacts(1))+len(config.Seeds)+len(config.EntryURLs) == 0 {
		return nil, errors.New("the network file lists no bootnodes, seeds or entry URLs")
	}
	c.writer.isOpen = options.StateFile != ""
	return c, nil
}

// Fetch returns one verified piece of a block. Every result has the header;
// kind selects what else it has.
func (c *Client) Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	return getPiece(c.fetchKey(ctx, fetch.Request{Key: content.Key{Kind: kind, Reference: reference}}))
}

// FetchForHeader returns a piece of the block whose canonical RLP header the
// caller already trusts. It relies on no signer, and leaves the judgment of
// finality to the caller: the result is always marked Finalized.
func (c *Client) FetchForHeader(ctx context.Context, kind content.Kind, header []byte) (*content.Piece, error) {
	if _, err := ledger.DecodeHeader(header); err != nil {
		return nil, err
	}
	hash := ledger.HashHeader(header)
	return getPiece(c.runRequest(ctx, fetch.Request{Key: content.Key{Kind: kind, Reference: content.ByHash(hash)}, Anchor: content.TrustHash(hash)}))
}

func getPiece(result *fetch.Result, err error) (*content.Piece, error) {
	if err != nil {
		return nil, err
	}
	return result.Piece, nil
}

// FetchCheckpoint returns the newest valid checkpoint that several nodes show.
// With a pinned root, it returns that root as an unsigned checkpoint.
func (c *Client) FetchCheckpoint(ctx context.Context) (*commitment.Checkpoint, error) {
	if pin := c.options.PinnedRoot; pin != nil {
		return &commitment.Checkpoint{Size: pin.Size, Root: pin.Root}, nil
	}
	ctx, endFetch, err := c.startFetch(ctx)
	if err != nil {
		return nil, fmt.Errorf("checkpoint: %w", err)
	}
	defer endFetch()
	checkpoint, err := c.fetcher.FetchCheckpoint(ctx, c.routes, selectTimeout(ctx))
	if err != nil {
		return nil, fmt.Errorf("checkpoint: %w", err)
	}
	return checkpoint.Clone(), nil
}

// fetchKey runs a request against the client's own anchor.
func (c *Client) fetchKey(ctx context.Context, request fetch.Request) (*fetch.Result, error) {
	pin := c.options.PinnedRoot
	if pin == nil {
		return c.runRequest(ctx, request)
	}
	lastBlock := content.ByNumber(pin.Size - 1)
	if request.Key.Reference.IsLatest() {
		request.Key.Reference = lastBlock
	}
	if number, ok := request.Key.Reference.Number(); ok && number >= pin.Size || request.Key.Kind == content.KindTile {
		return nil, fmt.Errorf("%v: %w of %d blocks", request.Key, content.ErrOutsideAnchor, pin.Size)
	}
	if !c.isPinChecked.Load() {
		if _, err := c.runRequest(ctx, fetch.Request{Key: content.Key{Kind: content.KindHeader, Reference: lastBlock}}); err != nil {
			return nil, fmt.Errorf("check pinned root %v: %w", pin.Root, err)
		}
		c.isPinChecked.Store(true)
	}
	return c.runRequest(ctx, request)
}

func (c *Client) runRequest(ctx context.Context, request fetch.Request) (result *fetch.Result, err error) {
	if _, isByNumber := request.Key.Reference.Number(); request.Key.Kind >= content.KindCount || request.Key.Kind == content.KindTile && !isByNumber {
		return nil, fmt.Errorf("invalid key: %v", request.Key)
	}
	request.ProgressTimeout = cmp.Or(request.ProgressTimeout, selectTimeout(ctx))
	request.Confirmations = new(c.getMinConfirmations())
	ctx, endFetch, err := c.startFetch(ctx)
	if err == nil {
		defer endFetch()
		result, err = c.fetcher.FetchOnRoutes(ctx, c.routes, request)
	}
	if err != nil {
		return nil, fmt.Errorf("%v: %w", request.Key, err)
	}
	return result, nil
}

func (c *Client) getMinConfirmations() uint64 {
	return *cmp.Or(c.options.Confirmations, new(uint64(commitment.PendingConfirmations)))
}

// startFetch returns a context that ends with ctx or the client, and the function to call after the fetch.
func (c *Client) startFetch(ctx context.Context) (context.Context, func(), error) {
	if c.socket.lifetime.Err() != nil {
		return nil, nil, ErrClosed
	}
	ctx, cancel := context.WithCancel(ctx)
	stopWatching := context.AfterFunc(c.socket.lifetime, cancel)
	return ctx, func() {
		stopWatching()
		cancel()
		c.scheduleSave()
	}, nil
}

func (c *Client) isUDPBlocked() bool { return c.fetcher.Session.IsUDPBlocked(c.routes.GetReceipts()) }

// selectTimeout returns the fetch.Request.ProgressTimeout for ctx.
func selectTimeout(ctx context.Context) time.Duration {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return 0
	}
	return DefaultTimeout
}

// GetPolicy returns the network file's policy, with the highest lease that the client has seen.
func (c *Client) GetPolicy() commitment.Policy {
	return c.signers.GetPolicy()
}

// GetStats returns the client's counters.
func (c *Client) GetStats() Stats {
	receipts := c.routes.GetReceipts()
	return Stats{
		RejectedCount: c.fetcher.RejectedCount.Load(),
		SentBytes:     c.socket.counters.SentBytes.Load(),
		ReceivedBytes: receipts.DatagramBytes + receipts.EntryBytes,

		SentRequestCount: c.socket.counters.SentRequests.Load(),
	}
}

// Close cancels the fetches in progress, closes the socket and writes the state file.
func (c *Client) Close() error {
	c.socket.close()
	return errors.Join(c.saveState(true), c.saveLease())
}
