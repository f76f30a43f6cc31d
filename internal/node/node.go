// Package node assembles a volunteer node from its parts: the store, the
// transport, the routing table, state sync, serving and repair.
package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/node/handoff"
	"github.com/nuvola-mesh/nuvola/internal/node/heads"
	"github.com/nuvola-mesh/nuvola/internal/node/migration"
	"github.com/nuvola-mesh/nuvola/internal/node/nearcopy"
	"github.com/nuvola-mesh/nuvola/internal/node/pages"
	"github.com/nuvola-mesh/nuvola/internal/node/repair"
	"github.com/nuvola-mesh/nuvola/internal/node/scrub"
	"github.com/nuvola-mesh/nuvola/internal/node/serving"
	"github.com/nuvola-mesh/nuvola/internal/node/tiles"
	"github.com/nuvola-mesh/nuvola/internal/p2p/reachability"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// MinCap is the smallest cap at which a node runs.
const MinCap = store.MinCap

// Config configures a node.
type Config struct {
	Network       *network.Config
	DataDirectory string
	// Cap bounds the size of DataDirectory, in bytes.
	Cap int64
	// Listen is the UDP address to bind. Advertise, if valid, is the address at which peers reach it.
	Listen, Advertise netip.AddrPort
	// UploadLimit is the ceiling of the learned rate, in bytes per second; 0 means none.
	UploadLimit int64
	// MonthlyUpload bounds the bytes sent per calendar month; 0 means no bound.
	MonthlyUpload int64
	// ExpectedNodeCount, unless it is 0, is the size of the mesh that the node knows at its start.
	ExpectedNodeCount int
	// MetricsListen is the TCP address of /metrics and /status; empty means none.
	MetricsListen string
	// GatewayCacheSize is gateway.Config.CacheSize.
	GatewayCacheSize int
	// TrustedProxies is as in gateway.Config.
	TrustedProxies []netip.Prefix
	// HTTPListen is the TCP address at which the node serves browsers; empty means none.
	HTTPListen  string
	PortMapping reachability.PortMapping
	Logger      *slog.Logger
	// OwnsProcess lets the node tune the garbage collector.
	OwnsProcess bool

	// WrapSocket, WrapHandler and Now are optional, and let tests inject faults.
	WrapSocket  func(transport.Socket) transport.Socket
	WrapHandler func(transport.Handler, ed25519.PrivateKey) transport.Handler
	Now         func() time.Time
	// InitialUptime lets a test start a mesh that has been running for a while.
	InitialUptime time.Duration
}

// node is a running node.
type node struct {
	config     Config
	isDraining bool
	logger     *slog.Logger
	// ctx ends when the node stops, and tasks are the goroutines that it waits for then.
	ctx     context.Context
	tasks   sync.WaitGroup
	closers []io.Closer

	self      wire.Contact
	startTime time.Time
	bootEpoch uint32
	// isCaughtUp is set once the node has its peers' state, which precedes hasJoined.
	isCaughtUp atomic.Bool
	// hasJoined is false while the node is syncing.
	hasJoined atomic.Bool
	announcer announcer

	duplicateAddress atomic.Pointer[netip.AddrPort]

	archive         *replication.Archive
	counters        transport.Counters
	walletReadCount atomic.Uint64
	endpoint        *transport.Endpoint
	streams         *quicstream.Streams
	uplink          *uplink.Uplink
	meter           *uplink.Meter
	table           *routing.Table
	prober          *routing.Prober
	syncer          *statesync.Syncer
	shards          *statesync.ShardSyncer
	receiver        *replication.Receiver
	server          *serving.Server
	filler          *cache.Filler
	recent          serving.Recent
	penalties       *penalties
	fetcher         *fetch.Fetcher
	repairer        *repair.Repairer
	controller      *handoff.Controller
	tileFollower    *tiles.Follower
	auditor         *tiles.Auditor
	nearCopies      *nearcopy.Keeper
	pages           *pages.Keeper
	migrator        *migration.Migrator
	gateway         *gateway.Gateway
	headFeed        *heads.Feed
	reachability    *reachability.Monitor
}

// InitDataDirectory creates a node's data directory and key, unless they
// exist, and returns the public key.
func InitDataDirectory(directory string, networkID ledger.Hash, capBytes int64) (ed25519.PublicKey, error) {
	key, err := store.InitKey(store.Options{Directory: directory, NetworkID: networkID, Cap: capBytes})
	if err != nil {
		return nil, err
	}
	return key.Public().(ed25519.PublicKey), nil
}

// Run runs a node until ctx ends. It restarts the node when another data directory appears at its path.
func Run(ctx context.Context, config Config) error {
	return runWithRestarts(ctx, config, func(n *node) error {
		n.tasks.Go(func() { n.migrator.Run(n.ctx) })
		n.tasks.Go(n.persistRecordsMarker)
		if n.joinMesh(n.ctx) {
			n.startRepair()
			n.startRecent()
			n.tasks.Go(n.persistPeers)
			n.tasks.Go(func() { n.uplink.MeasureCapacity(n.ctx) })
			n.tasks.Go(func() { n.controller.Run(n.ctx) })
			n.tasks.Go(func() { n.nearCopies.Run(n.ctx) })
			n.tasks.Go(func() { n.pages.Run(n.ctx) })
			n.tasks.Go(func() { n.auditor.Run(n.ctx) })
			n.tasks.Go(func() { scrub.Run(n.ctx, n.archive.Store, n.logger) })
			n.tasks.Go(func() { n.reachability.Run(n.ctx) })
			timing.Repeat(n.ctx, saveInterval, n.saveMetadata)
			n.saveMetadata()
		}
		return nil
	})
}

// Drain runs a node until it has handed off enough content for its directory
// to fit config.Cap. With a cap of 0 it hands off everything.
func Drain(ctx context.Context, config Config) error {
	return runNode(ctx, config, true, (*node).drainContent)
}

func (n *node) drainContent() error {
	const joinTimeout = 30 * time.Second
	if err := n.checkRecordsMarker(); err != nil {
		return err
	}
	joinCtx, cancel := context.WithTimeout(n.ctx, joinTimeout)
	defer cancel()
	if fill := n.archive.GetFill(); fill.Used <= fill.Capacity && !n.tileFollower.HasExcessTiles() {
		return n.announceEmptyDrain(joinCtx)
	}
	if !n.joinMesh(joinCtx) {
		return fmt.Errorf("nothing was handed off, because no other node answered: %w", joinCtx.Err())
	}
	n.startRepair()
	if err := n.controller.Drain(n.ctx, n.clearRecordsMarker); err != nil {
		return err
	}
	return n.tileFollower.DrainTiles(n.ctx)
}

// announceEmptyDrain keeps the peers from counting a departure without records as a loss. It succeeds even if none answers.
func (n *node) announceEmptyDrain(joinCtx context.Context) error {
	if n.config.Cap > 0 || len(n.loadPeers()) == 0 || !n.joinMesh(joinCtx) {
		return nil
	}
	return n.controller.Drain(n.ctx, func() {})
}

func (n *node) startRepair() {
	n.tasks.Go(func() { n.repairer.Run(n.ctx) })
	n.tasks.Go(func() { n.tileFollower.Run(n.ctx) })
}

// runNode starts a node, calls work, and stops the node.
func runNode(ctx context.Context, config Config, isDraining bool, work func(*node) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	n := &node{config: config, isDraining: isDraining, logger: cmp.Or(config.Logger, slog.Default()), ctx: ctx, startTime: time.Now().Add(-config.InitialUptime), bootEpoch: rand.Uint32()}
	defer func() {
		cancel()
		n.tasks.Wait()
		for _, closer := range slices.Backward(n.closers) {
			err = errors.Join(err, closer.Close())
		}
	}()
	if err := n.openResources(); err != nil {
		return err
	}
	n.repairer.IsDraining = isDraining
	n.repairer.ExpectedNodeCount = config.ExpectedNodeCount
	if err := n.startListeners(); err != nil {
		return err
	}
	n.logger.Info("node started", "node_id", n.self.ID(), "address", n.endpoint.LocalAddress(),
		"metrics_address", config.MetricsListen, "records", n.archive.GetUsage().RecordCount)
	n.tasks.Go(func() { timing.RepeatAligned(ctx, tickInterval, n.runTick) })
	n.tasks.Go(func() { timing.RepeatAligned(ctx, probeCheckInterval, n.startDueProbes) })
	n.tasks.Go(n.monitorWrites)
	n.tasks.Go(func() { timing.RepeatAligned(ctx, tickInterval, n.archive.RecoverUnreadable) })
	n.tasks.Go(func() { n.archive.Keeper.PersistFinality(ctx) })
	if config.OwnsProcess {
		n.tasks.Go(n.manageMemory)
	}
	return work(n)
}
