// Package node assembles a volunteer node from its parts: the store, the
// transport, the routing table, state sync, serving and repair.
package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/httpserver"
	"github.com/nuvola-mesh/nuvola/internal/replication"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/serving"
	"github.com/nuvola-mesh/nuvola/internal/statesync"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// MinCap is the smallest cap at which a node runs.
const MinCap = store.MinCap

const (
	// tickInterval is the resolution of probes and status announcements.
	tickInterval = time.Second
	// saveInterval bounds the age of the stored peers and state after a crash.
	saveInterval = 10 * time.Minute
	// catchUpRetryInterval is how often a syncing node checks whether it has caught up.
	catchUpRetryInterval = 200 * time.Millisecond
	// One public address may send requestsPerSecond requests. A node sees about
	// 10 per second from 2 million wallets, so no carrier address comes near it.
	requestsPerSecond = 300
	requestBurst      = 1000
)

// Config configures a node.
type Config struct {
	Network       *network.Config
	DataDirectory string
	// Cap bounds the size of DataDirectory, in bytes.
	Cap int64
	// Listen is the UDP address to bind. Advertise, if valid, is the address at which peers reach it.
	Listen, Advertise netip.AddrPort
	// UploadLimit is in bytes per second; 0 means none.
	UploadLimit int64
	// MetricsListen is the TCP address of /metrics and /status; empty means none.
	MetricsListen string
	Logger        *slog.Logger

	// WrapSocket, WrapHandler and Now are optional, and let tests inject faults.
	WrapSocket  func(transport.Socket) transport.Socket
	WrapHandler func(transport.Handler, ed25519.PrivateKey) transport.Handler
	Now         func() time.Time
}

// node is a running node.
type node struct {
	config Config
	logger *slog.Logger
	// ctx ends when the node stops, and tasks are the goroutines that it waits for then.
	ctx     context.Context
	tasks   sync.WaitGroup
	closers []io.Closer

	self      wire.Contact
	startTime time.Time
	bootEpoch uint32
	// readyTime is nil while the node is syncing.
	readyTime atomic.Pointer[time.Time]
	announced wire.Status // Only tick uses it.

	archive   *replication.Archive
	counters  transport.Counters
	endpoint  *transport.Endpoint
	streams   *transport.Streams
	uplink    *transport.Uplink
	table     *routing.Table
	prober    *routing.Prober
	syncer    *statesync.Syncer
	receiver  *replication.Receiver
	server    *serving.Server
	penalties *penalties
}

// InitDataDirectory creates a node's data directory and key, unless they
// exist, and returns the public key.
func InitDataDirectory(directory string, networkID ledger.Hash, capBytes int64) (ed25519.PublicKey, error) {
	opened, err := store.Open(store.Options{Directory: directory, NetworkID: networkID, Cap: capBytes})
	if err != nil {
		return nil, err
	}
	return opened.PrivateKey().Public().(ed25519.PublicKey), opened.Close()
}

// Run runs a node until ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	n := &node{config: config, logger: cmp.Or(config.Logger, slog.Default()), ctx: ctx, startTime: time.Now(), bootEpoch: rand.Uint32()}
	defer func() {
		cancel()
		n.tasks.Wait()
		for _, closer := range slices.Backward(n.closers) {
			err = errors.Join(err, closer.Close())
		}
	}()
	if err := n.open(); err != nil {
		return err
	}
	if err := n.listen(); err != nil {
		return err
	}
	n.logger.Info("node started", "node_id", n.self.ID(), "address", n.endpoint.LocalAddress(), "records", n.archive.GetUsage().RecordCount)
	n.tasks.Go(func() { timing.Repeat(ctx, tickInterval, n.tick) })
	if n.joinMesh() {
		timing.Repeat(ctx, saveInterval, n.saveMetadata)
		n.saveMetadata()
	}
	return nil
}

// open opens the store and the socket, and builds the parts on them.
func (n *node) open() error {
	config := &n.config
	opened, err := store.Open(store.Options{Directory: config.DataDirectory, NetworkID: config.Network.ID, Cap: config.Cap})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, opened)
	if n.endpoint, err = transport.OpenEndpoint(config.Listen, config.WrapSocket, config.Network.ID, &n.counters); err != nil {
		return err
	}
	n.streams = transport.NewStreams(n.endpoint)
	n.closers = append(n.closers, n.endpoint, n.streams)

	n.self = wire.NewContact([32]byte(opened.PrivateKey().Public().(ed25519.PublicKey)), config.Advertise)
	n.archive = &replication.Archive{Store: opened, Keeper: statesync.NewKeeper(config.Network.Policy(), opened, n.announceState)}
	if err := n.archive.Keeper.Load(); err != nil {
		n.logger.Warn("stored commitment state is unusable; fetching it from peers", "error", err)
	}
	n.uplink = transport.NewUplink(config.UploadLimit)
	n.table = routing.NewTable(n.self.Position, config.Network.SubnetLimits)
	n.penalties = newPenalties(n.table, n.logger)
	n.prober = routing.NewProber(n.ctx, n.endpoint, n.table, n)
	n.syncer = statesync.NewSyncer(n.archive.Keeper, n.endpoint, n.streams, n.table, n.penalties.newRejecter(reasonState))
	n.receiver = replication.NewReceiver(n.archive, config.Network.ID, n.GetStatus)
	n.server = serving.NewServer(n.archive, n.table, n.uplink, n.isReconciled)
	return nil
}

// listen starts to answer peers and metrics requests.
func (n *node) listen() error {
	if n.config.MetricsListen != "" {
		metrics, err := httpserver.Start(n.config.MetricsListen, httpserver.NewStatusHandler(n.newRegistry(), func() any { return n.buildReport() }))
		if err != nil {
			return err
		}
		n.closers = append(n.closers, metrics)
	}
	key, handler := n.archive.PrivateKey(), newHandler(n)
	if n.config.WrapHandler != nil {
		handler = n.config.WrapHandler(handler, key)
	}
	if err := n.streams.Serve(key, handler, nil); err != nil {
		return err
	}
	return n.endpoint.Serve(key, transport.NewAddressLimiter(requestsPerSecond, requestBurst, false), handler)
}

// joinMesh finds the node's neighbors and adopts their newest checkpoint. It
// returns false if the node stopped first.
func (n *node) joinMesh() bool {
	remembered := n.loadPeers()
	discovery := &routing.Discovery{Prober: n.prober, Seeds: routing.ConvertBootnodes(n.config.Network.Bootnodes)}
	for _, peer := range remembered {
		discovery.Seeds = append(discovery.Seeds, peer.Contact)
	}
	discovery.FindNeighbors(n.ctx)
	n.tasks.Go(func() { discovery.Run(n.ctx) })
	for !n.syncer.CatchUp(n.ctx) {
		if !timing.Sleep(n.ctx, catchUpRetryInterval) {
			return false
		}
	}
	for _, peer := range remembered {
		n.table.BackdatePeer(peer.Contact, time.Unix(int64(peer.FirstSeen), 0))
	}
	n.readyTime.Store(new(time.Now()))
	n.tasks.Go(func() { n.syncer.Run(n.ctx) })
	n.logger.Info("joined the mesh", "peers", n.table.CountUsable(time.Now()), "blocks", n.archive.GetState().Version().Size)
	n.saveMetadata()
	return true
}

// announceState gossips a checkpoint that the node has just adopted.
func (n *node) announceState(*commitment.State) {
	n.prober.Schedule(n.table.SelectGossipPeers(time.Now())...)
}

// tick starts the probes that are due, and tells the neighbors about a change of status.
func (n *node) tick() {
	n.prober.Schedule(n.table.ListDueProbes(time.Now())...)
	if status := n.GetStatus(); !routing.IsPlacementEqual(status, n.announced) && !status.Flags.Has(wire.FlagSyncing) {
		n.announced = status
		n.prober.Schedule(n.table.ListNeighbors()...)
	}
}

func (n *node) saveMetadata() {
	if err := errors.Join(n.archive.Keeper.Persist(), n.savePeers()); err != nil {
		n.logger.Warn("saving metadata failed", "error", err)
	}
}
