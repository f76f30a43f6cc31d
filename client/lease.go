package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// fileLockTimeout covers another writer's fsync, and keeps a suspended one from blocking a fetch.
	fileLockTimeout  = 2 * time.Second
	fileLockInterval = 10 * time.Millisecond
	// refreshPeerCount random nodes are all down in 1 of 230 million draws while 30% of the mesh is.
	refreshPeerCount = 16
	// refreshTimeout covers three requests to a node, or a new connection to a distant entry node.
	refreshTimeout = control.MaxQuorumTimeout
)

// RefreshLease asks every seed, 16 other nodes and up to 16 entry nodes of the network file for their signer
// leases, and adopts the highest. It takes 3 s if one of them is silent, which is no error. Afterwards
// revoked keys deceive the client only if no honest one of them has answered.
func (c *Client) RefreshLease(ctx context.Context) error {
	if c.options.PinnedRoot != nil {
		return nil
	}
	requestContext, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	requestContext, lease, err := c.socket.acquire(requestContext)
	if err != nil {
		return err
	}
	defer lease.release()
	var requests sync.WaitGroup
	askSource := func(source fetch.LeaseSource) {
		requests.Go(func() { _ = c.fetcher.FetchLease(requestContext, source) })
	}
	askNode := func(node wire.Contact) {
		askSource(fetch.NewNodeLeaseSource(lease.endpoint, node))
	}
	for _, node := range routing.SampleSlice(slices.Clone(*c.finder.bootnodes.Load()), refreshPeerCount) {
		askNode(node)
	}
	if entries := c.routes.Entries; entries != nil {
		for _, peer := range routing.SampleSlice(entries.RankPeers(), refreshPeerCount) {
			askSource(fetch.NewEntryLeaseSource(peer))
		}
	}
	c.finder.ResolveSeeds(requestContext, askNode)
	requests.Wait()
	return ctx.Err()
}

// adoptStoredLease ignores a lease of other root keys. A new network file replaces keys that have leaked or are lost.
func adoptStoredLease(signers *commitment.PolicyTracker, encoded []byte) error {
	if err := signers.AdoptLease(encoded); !errors.Is(err, commitment.ErrLeaseSignature) {
		return err
	}
	return nil
}

// readLeaseFile offers signers the file at path, if there is one.
func readLeaseFile(path string, signers *commitment.PolicyTracker) error {
	// A user whose home directory is missing or inaccessible has no file.
	if info, _ := os.Stat(path); info == nil {
		return nil
	}
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = adoptStoredLease(signers, encoded)
	}
	if err != nil {
		return fmt.Errorf("read the signer lease from %s: %w", path, err)
	}
	return nil
}

// saveLease writes the client's lease, unless the network file or another process has one as high.
func (c *Client) saveLease() error {
	path := c.options.LeaseFile
	if path == "" || c.GetPolicy().GetLeaseVersion() == c.filePolicy.GetLeaseVersion() {
		return nil
	}
	if isOutdated, err := c.isLeaseFileOutdated(); !isOutdated {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	lock, err := lockFile(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	if isOutdated, err := c.isLeaseFileOutdated(); !isOutdated {
		return err
	}
	return atomicfile.Write(path, c.signers.EncodeLease(), 0o600)
}

func (c *Client) isLeaseFileOutdated() (bool, error) {
	stored := commitment.NewPolicyTracker(c.filePolicy, nil)
	err := readLeaseFile(c.options.LeaseFile, stored)
	return err == nil && stored.GetPolicy().GetLeaseVersion() < c.GetPolicy().GetLeaseVersion(), err
}

// lockFile keeps a writer with a lower lease from replacing the file at path after one with a higher lease.
func lockFile(path string) (*flock.Flock, error) {
	ctx, cancel := context.WithTimeout(context.Background(), fileLockTimeout)
	defer cancel()
	lock := flock.New(path + ".lock")
	if _, err := lock.TryLockContext(ctx, fileLockInterval); err != nil {
		return nil, fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	return lock, nil
}
