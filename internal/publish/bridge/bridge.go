// Package bridge publishes a source to a mesh: it collects checkpoints from the
// signers, and places every committed block and full tile on its owners.
//
// # Concurrency
//
// Each stage is a goroutine:
//
//	follower -> checkpoints -> tracker -> live and backfill feeders -> scheduler -> transfers
//	                                                        crawler -> scheduler
//
// The tracker holds the commitment state and which records are saved, under one
// mutex. The scheduler decides what is sent where; it does no I/O, and only the
// goroutine of runScheduler uses it.
//
// # Files
//
// Beside the files of package chain, the data directory has one cursor for each
// unfinished range, in cursor-FIRST-LAST.json: {"version": 1, "next_block": N}.
// A Selection adds -ranges-DIGEST and -part-I-J-of-N to that name.
// A shared range also has shared-FIRST-LAST.json: {"version": 1, "job": TEXT, "run": N, "states": BASE64},
// with one byte for each unit. Its end leaves finished-FIRST-LAST.json: {"version": 1, "next_run": N}.
// The known size of the mesh is in mesh-size.json: {"version": 1, "node_count": N}.
// Tiles that the nodes need are in skipped-tiles.json: {"version": 1, "tile_indexes": [N, ...]}.
// Each file also has "crc32", the checksum of its other fields as compact JSON with sorted keys.
package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/base/datadir"
	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// Config configures Run.
type Config struct {
	Network *network.Config
	// DataDirectory keeps the block hashes and the cursor. If it is empty, nothing is kept.
	DataDirectory string
	// Source is the ledger to publish. The caller closes it.
	Source source.Source
	// SignerURLs defaults to those of Network.
	SignerURLs []string
	// First and Last are the inclusive range to publish. If Last is
	// math.MaxUint64, the bridge follows the source.
	First, Last uint64
	Selection
	// ExpectedNodeCount, unless it is 0, replaces the size of the mesh that the
	// bridge and the nodes remember. It ends StateCutOff after a lasting loss.
	ExpectedNodeCount int
	// PeerURLs, unless it is empty, are the MetricsListen URLs of the bridges that share the range, and may include
	// this one. Part is then only where the bridge starts, and it runs until the whole range is saved.
	PeerURLs []string
	// Forwards makes two owners of each backfill record pass it on to the others.
	Forwards bool
	// MetricsListen is the TCP address of /metrics and /status, or empty.
	MetricsListen string
	// Progress, if set, receives progress lines.
	Progress io.Writer
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// WrapSocket, if set, wraps each UDP socket.
	WrapSocket func(transport.Socket) transport.Socket

	// fetchJSON reads from PeerURLs.
	fetchJSON func(ctx context.Context, url string, value any) error
}

// errRangePublished stops the stages once a finite range is complete.
var errRangePublished = errors.New("range is published")

type bridge struct {
	Config
	mesh        mesh
	follower    *chain.Follower
	signers     *commitment.PolicyTracker
	collector   *signer.Collector
	tracker     *tracker
	cursor      *cursorFile
	metrics     *metrics
	tasks       chan *task
	membership  observable[membership]
	neededTiles *neededTiles
	runSchedule runSchedule
	// runPublisher is nil without stored runs.
	runPublisher *runPublisher
	// prunedExtent is set once the follower has stopped, because the source lacks old blocks.
	prunedExtent observable[chain.Extent]
	// shared is nil without PeerURLs.
	shared *sharedProgress
	// hasRevokedClaims is set when claims were revoked without a change of the state.
	hasRevokedClaims atomic.Bool
	// isSuperseded is set when a node claims a newer state than the tracker's.
	isSuperseded atomic.Bool
	// isCutOff is true while the scheduler lacks a quorum.
	isCutOff atomic.Bool
	// Only the goroutine of refreshMembership uses size, sizeFile, established and wasIsolated.
	size     meshSize
	sizeFile *sizeFile
	// established is the node list of the latest quorum.
	established []crawl.Node
	// wasIsolated is true if none of those has answered some poll since.
	wasIsolated    bool
	upgradeBacklog upgradeBacklog
	// blockedState is StateCutOff, StateMeshFull, StateTooFewNodes or empty.
	blockedState   observable[string]
	closeDirectory func()
}

// Run publishes until a finite range is final and saved, or until ctx ends. The
// end of ctx is an error only if it leaves a finite range incomplete.
func Run(ctx context.Context, config Config) error {
	if config.First > config.Last {
		return fmt.Errorf("first block %d is above last block %d", config.First, config.Last)
	}
	if err := config.checkPeers(); err != nil {
		return err
	}
	config.fetchJSON = httpio.FetchJSON
	remote, err := openRemoteMesh(config.Network, config.WrapSocket)
	if err != nil {
		return err
	}
	defer remote.closeSockets()
	b, err := openBridge(config, remote, &remote.counters)
	if err != nil {
		return err
	}
	defer b.closeFiles()
	remote.setTileGetter(b.collector.GetFollowedTile)
	if b.MetricsListen != "" {
		handler := httpio.NewStatusHandler(b.metrics.registry, func() any { return b.getStatus() })
		if b.shared != nil {
			handler.HandleFunc("GET "+sharedProgressPath, func(writer http.ResponseWriter, _ *http.Request) {
				httpio.WriteJSON(writer, http.StatusOK, b.shared.getDocument())
			})
		}
		server, err := httpio.StartServer(b.MetricsListen, handler)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	stopFollowingLease, err := b.startFollowingLease(ctx)
	if err != nil {
		return err
	}
	defer stopFollowingLease()
	return b.runStages(ctx)
}

func openBridge(config Config, destination mesh, traffic *transport.Counters) (*bridge, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	directory, closeDirectory, err := openDirectory(config)
	if err != nil {
		return nil, err
	}
	b := &bridge{Config: config, mesh: destination, closeDirectory: closeDirectory, tasks: make(chan *task, loaderCount)}
	if len(b.PeerURLs) > 0 {
		b.openSharedProgress(directory)
	}
	if b.cursor, err = loadCursor(directory, b.getRange(), b.Selection); errors.Is(err, errChecksum) {
		b.Logger.Warn("the cursor is corrupt, publishing the range again", "path", b.cursor.path)
		err = nil
	}
	if err == nil {
		b.sizeFile, err = loadSizeFile(directory)
	}
	if err == nil {
		b.neededTiles, err = loadNeededTiles(directory)
	}
	if err == nil {
		b.signers, err = signer.OpenPolicyTracker(config.Network.Policy(), directory, config.Logger)
	}
	if err == nil {
		chainConfig := chain.Config{Directory: directory, Source: b.Source, Logger: b.Logger, PendingDelay: pendingDelay, StopsIfPruned: true}
		if b.Last == units.NoLastBlock {
			chainConfig.PrunedTimeout = prunedTimeout
		}
		b.follower, err = chain.Open(chainConfig)
	}
	if err != nil {
		closeDirectory()
		return nil, err
	}
	b.size = b.sizeFile.getSize()
	b.size.fileSize = b.Network.ExpectedSize
	if b.ExpectedNodeCount > 0 {
		b.size = meshSize{knownCount: b.ExpectedNodeCount, overrideEnd: time.Now().Add(placement.PartitionWindow)}
	}
	signerURLs := b.SignerURLs
	if len(signerURLs) == 0 {
		signerURLs = b.Network.SignerURLs
	}
	b.collector = signer.NewCollector(b.signers, signerURLs, b.follower)
	nextBlock := b.cursor.nextBlock
	if b.shared != nil {
		nextBlock = b.First // The cursor may be of an earlier run, and the units' states replace it.
	}
	b.tracker = newTracker(b.getRange(), nextBlock)
	b.runPublisher = b.newRunPublisher(directory)
	b.metrics = newMetrics(b.getStatus, traffic)
	return b, nil
}

func (b *bridge) closeFiles() {
	_ = b.follower.Close() // It syncs what it needs as it writes.
	b.closeDirectory()
}

// openDirectory locks the data directory, or creates a temporary one.
func openDirectory(config Config) (path string, closeDirectory func(), err error) {
	if config.DataDirectory == "" {
		path, err = os.MkdirTemp("", "nuvola-bridge-")
		return path, func() { _ = os.RemoveAll(path) }, err
	}
	directory, err := datadir.Open(config.DataDirectory, "bridge", config.Network.ID)
	return config.DataDirectory, func() { _ = directory.Close() }, err
}

func (b *bridge) getRange() units.BlockRange {
	return units.BlockRange{First: b.First, Last: b.Last}
}

func (b *bridge) runStages(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	stages := []func(context.Context) error{
		b.followSource, b.followMeshTiles, b.deliverCheckpoints, b.seedShards, b.refreshMembership,
		b.feedUnsaved, b.feedNeededTiles, b.publishRunRoots, b.publishStoredRuns,
		b.runScheduler, b.finishRange, b.persistCursor, b.reportProgress,
	}
	if b.shared == nil {
		stages = append(stages, b.feedLive, b.feedBackfill)
	} else {
		stages = append(stages, b.feedShared, b.finishUnits, b.readPeers, b.persistSharedProgress)
	}
	for _, runStage := range stages {
		group.Go(func() error {
			if err := runStage(groupContext); groupContext.Err() == nil {
				return err
			}
			return nil
		})
	}
	err := group.Wait()
	if errors.Is(err, errRangePublished) && b.shared != nil {
		err = b.cursor.removeFile()
		timing.Sleep(ctx, lingerTime)
		return errors.Join(err, b.shared.finishRun())
	}
	if errors.Is(err, errRangePublished) {
		return b.cursor.removeFile()
	}
	if err == nil && b.Last != units.NoLastBlock {
		err = fmt.Errorf("range %v is incomplete, with %d blocks saved: %w", b.getRange(), b.getStatus().SavedCount, ctx.Err())
	}
	return errors.Join(err, b.cursor.saveNextBlock(b.tracker.getCursor()))
}
