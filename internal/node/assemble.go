package node

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/node/handoff"
	"github.com/nuvola-mesh/nuvola/internal/node/heads"
	"github.com/nuvola-mesh/nuvola/internal/node/migration"
	"github.com/nuvola-mesh/nuvola/internal/node/nearcopy"
	"github.com/nuvola-mesh/nuvola/internal/node/repair"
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
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// fillCacheSize holds 7 large blocks that are hot at once. It fills only when their holders turn wallets away.
	fillCacheSize = 8 << 20
	// The memory for the slice of the hash index grows with the node's cap.
	sliceCapDivisor = 32
	minSliceSize    = 16 << 20
	maxSliceSize    = 64 << 20
	// One public address may send requestsPerSecond requests, more than any carrier's crowd
	// does. Below that, the transport gives a host's excess only idle CPU.
	requestsPerSecond = 5000
	requestBurst      = 10_000
	// reflectorCandidateCount random peers include three in distinct public subnets, even if most peers are local.
	reflectorCandidateCount = 16
)

// openResources opens the store and the socket, and builds the parts on them.
func (n *node) openResources() error {
	config := &n.config
	opened, err := store.Open(store.Options{
		Directory: config.DataDirectory, NetworkID: config.Network.ID, Cap: config.Cap, AllowOverCap: n.isDraining,
		LacksProof:  replication.LacksProof,
		IsAuthentic: func(salvaged store.Record) bool { return n.archive.IsAuthentic(salvaged) },
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, opened)
	n.openMeter(opened)
	if n.endpoint, err = transport.OpenEndpoint(config.Listen, n.wrapSocket, config.Network.ID, &n.counters); err != nil {
		return err
	}
	n.streams = quicstream.NewStreams(n.endpoint)
	n.closers = append(n.closers, n.endpoint, n.streams)

	n.self = wire.NewContact([32]byte(opened.PrivateKey().Public().(ed25519.PublicKey)), config.Advertise)
	n.archive = &replication.Archive{Store: opened, Keeper: statesync.NewKeeper(config.Network.Policy(), opened, n.handleStateChange)}
	if err := n.archive.Keeper.Load(); err != nil {
		n.logger.Warn("stored commitment state is unusable; fetching it from peers", "error", err)
	}
	opened.RepairPacks()
	n.buildParts()
	return nil
}

func (n *node) buildParts() {
	config := &n.config
	n.announcer = newAnnouncer()
	n.uplink = uplink.New(config.UploadLimit, n.endpoint, n.listReflectors)
	n.table = routing.NewTable(n.self.Position, config.Network.SubnetLimits)
	n.table.RestorePeers(n.loadPeers(), time.Now())
	n.penalties = newPenalties(n.table, n.logger)
	n.prober = routing.NewProber(n.ctx, n.endpoint, n.table, n)
	n.syncer = statesync.NewSyncer(n.archive.Keeper, n.endpoint, n.streams, n.table, n.penalties.rejectState)
	n.receiver = replication.NewReceiver(n.archive, config.Network.ID, n.GetStatus)
	n.fetcher = &fetch.Fetcher{
		Directory: tableDirectory{n}, Anchor: content.TrustRotatingSigners(n.archive.Keeper.Signers), BlockCountHint: config.Network.BlockCountHint, Now: time.Now,
	}
	if config.Now != nil {
		n.fetcher.Now = config.Now
	}
	sliceSize := int(min(max(config.Cap/sliceCapDivisor, minSliceSize), maxSliceSize))
	n.shards = statesync.NewShardSyncer(statesync.NewSlice(n.archive.Keeper, n.table, sliceSize), n.syncer)
	n.filler = cache.NewFiller(n.ctx, fillCacheSize,
		cache.Network{NodeKey: n.self.PublicKey, Endpoint: n.endpoint, Table: n.table, Fetcher: n.fetcher},
		n.hasSpareCapacity)
	n.buildRecent()
	n.server = serving.NewServer(n.archive, n.shards.Slice, n.table, n.uplink, n.filler, n.recent)
	n.server.IsCaughtUp = n.isCaughtUp.Load
	n.server.IsSeed = slices.ContainsFunc(n.config.Network.Seeds, func(seed network.Seed) bool {
		return seed.PublicKey == n.self.PublicKey
	})
	if n.server.IsSeed {
		n.enableRedirects()
	}
	n.headFeed = heads.NewFeed(heads.Node{Lifetime: n.ctx, GetState: n.archive.GetState, WaitForHeader: n.recent.Headers.WaitForHeader, Fetch: n.fetchPiece})
	n.buildMaintenance()
	backend := gatewayBackend{&gateway.Survey{Endpoint: n.endpoint, Table: n.table}, n}
	n.gateway = gateway.New(gateway.Config{
		Backend:    backend,
		StoredRuns: newGatewayRuns(backend),
		Signers:    n.archive.Keeper.Signers,
		PrivateKey: n.archive.PrivateKey(),
		Meter:      n.meter,
		IsCaughtUp: n.isCaughtUp.Load,
		CacheSize:  config.GatewayCacheSize,

		IsHTTPUnpaced: config.UploadLimit == 0, TrustedProxies: config.TrustedProxies,
		BuildLocalReply: n.server.BuildReply,
		FindHolders:     backend.findHolders,
		IsUplinkBusy:    backend.isUplinkBusy,
		Throttle:        n.uplink.NewThrottle(uplink.PriorityInteractive), BroadcastThrottle: n.uplink.NewThrottle(uplink.PriorityReply),
	})
	n.reachability = &reachability.Monitor{
		Self: n.self, Endpoint: n.endpoint, Table: n.table, Mapping: config.PortMapping, Logger: n.logger,
		OpenEndpoint: n.openSecondEndpoint,
	}
	n.prober.SetVerifier(n.openSecondEndpoint)
}

// buildMaintenance builds the parts that keep the stored records complete and within the cap.
func (n *node) buildMaintenance() {
	sender := &replication.Sender{
		Streams: n.streams, NetworkID: n.config.Network.ID, GetTile: n.archive.Keeper.GetRetainedTile,
		Throttle: n.uplink.NewThrottle(uplink.PriorityBackground), UrgentThrottle: n.uplink.NewThrottle(uplink.PriorityFill),
	}
	n.receiver.Forwarder = n.buildForwarder(*sender)
	n.repairer = repair.New(repair.Node{
		Self: n.self, Network: n.config.Network, Archive: n.archive, Table: n.table, Prober: n.prober, Endpoint: n.endpoint, Logger: n.logger,
		Sender: sender, GetStatus: n.GetStatus, LookUpPeers: n.lookUpPeers, Reject: n.penalties.newRejecter(reasonStorage),
	})
	n.controller = &handoff.Controller{Archive: n.archive, Repairer: n.repairer, Logger: n.logger, StartTime: n.startTime}
	parts := tiles.Node{
		Network: n.config.Network, Archive: n.archive, Table: n.table, Logger: n.logger, Fetch: n.fetchPiece,
		Endpoint: n.endpoint, Sender: sender, LookUpPeers: n.lookUpPeers,
	}
	n.tileFollower = tiles.NewFollower(parts, n.isDraining)
	n.nearCopies = nearcopy.New(nearcopy.Node{
		Archive: n.archive, Table: n.table, Prober: n.prober, Logger: n.logger,
		GetIndex: n.shards.GetIndex, GetStatus: n.GetStatus, HasSpareCapacity: n.hasSpareCapacity, Fetch: n.fetchPiece,
	})
	n.pages = n.buildPages()
	n.migrator = migration.New(n.archive, n.logger)
	n.auditor = &tiles.Auditor{Node: parts}
}

// startListeners starts to answer peers, browsers and metrics requests.
func (n *node) startListeners() error {
	if n.config.MetricsListen != "" {
		metrics, err := httpio.StartServer(n.config.MetricsListen, httpio.NewStatusHandler(n.newRegistry(), func() any { return n.buildReport() }))
		if err != nil {
			return err
		}
		n.closers = append(n.closers, metrics)
	}
	if n.config.HTTPListen != "" {
		entry, err := httpio.StartWrappedServer(n.config.HTTPListen, n.wrapListener, n.gateway)
		if err != nil {
			return err
		}
		n.closers = append(n.closers, entry)
	}
	dispatcher := newHandler(n)
	key, handler := n.archive.PrivateKey(), transport.Handler(dispatcher)
	if n.config.WrapHandler != nil {
		handler = n.config.WrapHandler(handler, key)
	}
	if err := n.streams.Serve(key, handler, n.gateway); err != nil {
		return err
	}
	return n.endpoint.Serve(key, transport.NewAddressLimiter(requestsPerSecond, requestBurst, false), scheduledHandler{handler, n.uplink, n.meter, dispatcher.refuseRead})
}
