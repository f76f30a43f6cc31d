// Package commitmenttest creates signer keys, network configurations and signed
// states for tests:
//
//	signers := commitmenttest.NewSigners(1)
//	hashes := commitmenttest.GenerateHashes(1, 1000)
//	state := signers.BuildState(t, hashes[:990], hashes[990:])
//	config := signers.Network // add bootnodes as needed
//
// The keys derive from the seed and are not secret.
package commitmenttest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	signerCount = 4
	threshold   = 3
)

// Signers is a network whose 3-of-4 signer keys are known. Its methods are safe
// for concurrent use.
type Signers struct {
	// Network has one signer set, root keys, a lease until DefaultExpiry, and no bootnodes.
	Network *network.Config
	// Keys is in signer index order.
	Keys []ed25519.PrivateKey
	// RootKeys are those of Network.Roots, in order.
	RootKeys []ed25519.PrivateKey

	mutex    sync.Mutex
	lastTime int64
}

func deriveHash(purpose string, seed uint64, index int) commitment.Hash {
	return sha256.Sum256(fmt.Appendf(nil, "%s %d %d", purpose, seed, index))
}

// GenerateHashes returns count distinct hashes. For one seed, a shorter result is
// a prefix of a longer one.
func GenerateHashes(seed uint64, count int) []commitment.Hash {
	hashes := make([]commitment.Hash, count)
	for index := range hashes {
		hashes[index] = deriveHash("block", seed, index)
	}
	return hashes
}

// NewSigners derives a network ID and signer keys from seed.
func NewSigners(seed uint64) *Signers {
	signers := new(Signers)
	var set commitment.SignerSet
	set, signers.Keys = deriveKeys("key", seed, threshold, signerCount)
	signers.Network = &network.Config{
		ID:           deriveHash("network", seed, 0),
		SignerSets:   []commitment.SignerSet{set},
		SubnetLimits: network.GetDefaultSubnetLimits(),
	}
	signers.Network.Roots, signers.RootKeys = deriveKeys("root", seed, rootThreshold, rootCount)
	signers.Network.Lease = &commitment.Lease{
		NetworkID: signers.Network.ID, Version: 1, Expiry: DefaultExpiry.Unix(), Signers: set,
	}
	signers.SignLease(signers.Network.Lease)
	return signers
}

func deriveKeys(
	purpose string,
	seed uint64,
	threshold, count int,
) (set commitment.SignerSet, keys []ed25519.PrivateKey) {
	set.Threshold = threshold
	for index := range count {
		key := ed25519.NewKeyFromSeed(deriveHash(purpose, seed, index).Bytes())
		keys = append(keys, key)
		set.Keys = append(set.Keys, key.Public().(ed25519.PublicKey))
	}
	return set, keys
}

// Sign replaces the signatures of checkpoint with a threshold of valid ones.
func (s *Signers) Sign(checkpoint *commitment.Checkpoint) {
	checkpoint.Signatures = nil
	for index, key := range s.Keys[:threshold] {
		checkpoint.Signatures = append(checkpoint.Signatures, checkpoint.Sign(s.Network.Policy().ComputeSigningID(), uint8(index), key))
	}
}

// SignRotation replaces the signatures of rotation with a threshold of valid ones.
func (s *Signers) SignRotation(rotation *commitment.Rotation) {
	rotation.Signatures = nil
	for index, key := range s.Keys[:threshold] {
		rotation.Signatures = append(rotation.Signatures, rotation.Sign(s.Network.ID, uint8(index), key))
	}
}

// Rotate returns the successors whose keys derive from seed. Their Network is a copy with the rotation,
// and with the next lease, which keeps the expiry and the tree.
func (s *Signers) Rotate(seed uint64) *Signers {
	next := NewSigners(seed)
	rotation := &commitment.Rotation{RetiredID: s.Network.Policy().ComputeCurrentID(), Successor: next.Network.SignerSets[0]}
	s.SignRotation(rotation)
	*next.Network, next.lastTime = *s.Network, s.advanceTime()
	next.Network.SignerRotations = append(slices.Clip(s.Network.SignerRotations), rotation)
	if next.RootKeys = s.RootKeys; s.Network.Lease != nil {
		next.replaceLease(func(lease *commitment.Lease) {
			lease.Signers = rotation.Successor
			lease.IsRotated = true
		})
	}
	return next
}

// BuildCheckpoint returns a signed checkpoint. Its timestamp is the current time,
// and later than that of the previous call.
func (s *Signers) BuildCheckpoint(final, pending []commitment.Hash, unconfirmed ...commitment.Hash) *commitment.Checkpoint {
	checkpoint := &commitment.Checkpoint{
		Size:         uint64(len(final)),
		Root:         commitment.ComputeRoot(final),
		Time:         s.advanceTime(),
		PendingCount: uint16(len(pending)),
		PendingRoot:  commitment.ComputeRoot(pending),
		Unconfirmed:  append([]commitment.Hash(nil), unconfirmed...),
	}
	s.Sign(checkpoint)
	return checkpoint
}

func (s *Signers) advanceTime() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastTime = max(s.lastTime+1, time.Now().UnixMilli())
	return s.lastTime
}

// BuildDelta returns a complete delta for the result of BuildCheckpoint. For
// another timestamp, modify its Checkpoint and call Sign.
func (s *Signers) BuildDelta(final, pending []commitment.Hash, unconfirmed ...commitment.Hash) *commitment.Delta {
	firstRecent := commitment.ComputeFirstRecentTile(uint64(len(final))) * commitment.TileSize
	delta := &commitment.Delta{
		Checkpoint: s.BuildCheckpoint(final, pending, unconfirmed...),
		Hashes:     slices.Concat(final[firstRecent:], pending),
	}
	for tile := range slices.Chunk(final[:firstRecent], commitment.TileSize) {
		delta.TileRoots = append(delta.TileRoots, commitment.ComputeTileRoot(tile))
	}
	return delta
}

// BuildState returns the state that results from BuildDelta, with its index statement.
func (s *Signers) BuildState(t testing.TB, final, pending []commitment.Hash, unconfirmed ...commitment.Hash) *commitment.State {
	t.Helper()
	state, err := new(commitment.State).Apply(s.Network.Policy(), s.BuildDelta(final, pending, unconfirmed...))
	if err != nil {
		t.Fatalf("build state of %d final and %d pending hashes: %v", len(final), len(pending), err)
	}
	return s.AttachStatement(t, state, slices.Concat(final, pending))
}
