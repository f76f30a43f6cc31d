package signer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/datadir"
	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
	"github.com/nuvola-mesh/nuvola/internal/publish/runfile"
	"github.com/nuvola-mesh/nuvola/network"
)

// signedFileName holds the largest prefix that the signer has signed.
const signedFileName = "signed.json"

// Config configures a signer.
type Config struct {
	// Network must list the signer's public key in a signer set, unless IsStandby is set.
	Network *network.Config
	// IsStandby lets a signer follow its source until a rotation makes it a member.
	IsStandby bool
	// DataDirectory holds the final hashes and the last signed tree.
	DataDirectory string
	// KeyFile is the path of a file from GenerateKeyFile.
	KeyFile string
	// Source is the signer's own view of the ledger. The caller closes it.
	Source source.Source
	// Listen is the TCP address of /v1/sign, /metrics and /status.
	Listen string
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Now is the signer's wall clock. It defaults to time.Now.
	Now func() time.Time
	// FetchMeshCheckpoint returns the mesh's newest checkpoint, and must return
	// when ctx ends. If it is nil, the signer skips the comparison with the mesh.
	FetchMeshCheckpoint func(ctx context.Context) (*commitment.Checkpoint, error)
	// GetMeshPolicy, if set, returns the policy under which that checkpoint has verified.
	GetMeshPolicy func() commitment.Policy
	// FetchMeshPolicy, if set, returns a policy with the mesh's highest lease.
	FetchMeshPolicy func(context.Context) commitment.Policy
	// AnnounceRotations, if set, returns nil once the mesh knows rotationCount rotations.
	AnnounceRotations func(ctx context.Context, collector *Collector, rotationCount int) error
}

type service struct {
	signers   *commitment.PolicyTracker
	key       ed25519.PrivateKey
	publicKey ed25519.PublicKey
	logger    *slog.Logger
	now       func() time.Time
	directory *datadir.Directory
	follower  *chain.Follower
	disk      *diskProbe
	indexer   *runIndexer
	runFiles  *runfile.Builder
	// pendingRunCount is Status.PendingRunCount.
	pendingRunCount atomic.Int64

	largeBodyTokens *semaphore.Weighted

	fetchMeshCheckpoint func(context.Context) (*commitment.Checkpoint, error)
	getMeshPolicy       func() commitment.Policy
	fetchMeshPolicy     func(context.Context) commitment.Policy
	announceRotations   func(context.Context, *Collector, int) error
	// announcedCount rotations are known to the mesh. Only runAnnouncements uses it.
	announcedCount int
	// openCheckCount counts the checks of startup.go that have not passed. The
	// service signs only while it is zero.
	openCheckCount atomic.Int32

	signedPath    string
	signedAtStart chain.Prefix
	recordMutex   sync.Mutex // serializes writes of signedPath and signedSize
	signedSize    atomic.Uint64
}

// Run serves until ctx ends, and then returns nil. It returns an error if the
// source contradicts a final block, a tree that it signed, or the mesh.
func Run(ctx context.Context, config Config) error {
	s, err := openService(config)
	if err != nil {
		return err
	}
	defer s.closeFiles()
	server, err := httpio.StartServer(config.Listen, newHandler(s))
	if err != nil {
		return err
	}
	defer server.Close()
	s.logger.Info("signer listening", "url", server.URL(), "public_key", hex.EncodeToString(s.publicKey))
	return s.followSource(ctx)
}

func openService(config Config) (*service, error) {
	key, err := LoadKeyFile(config.KeyFile)
	if err != nil {
		return nil, err
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	s := &service{
		key: key, publicKey: key.Public().(ed25519.PublicKey), getMeshPolicy: config.GetMeshPolicy,
		logger: cmp.Or(config.Logger, slog.Default()), now: config.Now, fetchMeshCheckpoint: config.FetchMeshCheckpoint,
		fetchMeshPolicy:   config.FetchMeshPolicy,
		largeBodyTokens:   semaphore.NewWeighted(maxLargeBodyCount),
		announceRotations: config.AnnounceRotations, announcedCount: len(config.Network.SignerRotations),
	}
	s.indexer = newRunIndexer(config)
	s.openCheckCount.Store(1)
	if s.signers, err = OpenPolicyTracker(config.Network.Policy(), config.DataDirectory, s.logger); err != nil {
		return nil, err
	}
	if !config.IsStandby && !slices.Contains(ListKeys(s.signers.GetPolicy()), string(s.publicKey)) {
		return nil, fmt.Errorf("public key %x of %s is in no signer set of the network file; to wait for a rotation, pass --standby", s.publicKey, config.KeyFile)
	}
	if s.directory, err = datadir.Open(config.DataDirectory, "signer", config.Network.ID); err != nil {
		return nil, err
	}
	s.signedPath, s.disk = s.directory.JoinPath(signedFileName), newDiskProbe(s.directory.JoinPath(probeFileName))
	if s.signedAtStart, err = chain.LoadPrefix(s.signedPath); err == nil {
		s.follower, err = chain.Open(chain.Config{Directory: config.DataDirectory, Source: config.Source, Logger: s.logger, Now: s.now})
	}
	if err != nil {
		s.directory.Close()
		return nil, err
	}
	s.signedSize.Store(s.signedAtStart.Size)
	s.runFiles = runfile.NewBuilder(config.DataDirectory, s.follower.GetTile, s.readEntries)
	return s, nil
}

// ListKeys returns the distinct keys of all past and present signer sets, in order of first appearance.
func ListKeys(policy commitment.Policy) (keys []string) {
	sets := slices.Clone(policy.SignerSets)
	for _, rotation := range policy.Rotations {
		sets = append(sets, rotation.Successor)
	}
	for _, set := range append(sets, policy.GetCurrentSet()) {
		for _, key := range set.Keys {
			if !slices.Contains(keys, string(key)) {
				keys = append(keys, string(key))
			}
		}
	}
	return keys
}

// closeFiles ignores errors because all needed writes were synced.
func (s *service) closeFiles() {
	s.follower.Close()
	s.directory.Close()
}

// followSource runs the follower and the start-up checks until ctx ends or one fails.
func (s *service) followSource(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return s.follower.Run(groupContext) })
	group.Go(func() error { return s.runStartupChecks(groupContext) })
	group.Go(func() error { return s.runAnnouncements(groupContext) })
	group.Go(func() error { return s.buildStoredRuns(groupContext) })
	group.Go(func() error {
		FollowLease(groupContext, s.signers, s.fetchMeshPolicy, s.now, s.logger)
		return nil
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *service) getStatus() Status {
	snapshot, policy := s.follower.GetSnapshot(), s.signers.GetPolicy()
	return Status{
		NetworkID:  policy.NetworkID,
		SetID:      policy.ComputeCurrentID(),
		Ready:      s.openCheckCount.Load() == 0 && !snapshot.IsSyncing() && s.now().Sub(snapshot.PollTime()) < commitment.MaxSignerLag && s.disk.isWritable(),
		PublicKey:  hex.EncodeToString(s.publicKey),
		SignedSize: s.signedSize.Load(),
		Lease:      NewLeaseStatus(policy.Lease, s.now()),
		Extent:     snapshot.Extent(),

		PendingRunCount: s.pendingRunCount.Load(),
	}
}
