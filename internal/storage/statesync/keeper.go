// Package statesync keeps a node's commitment state current and durable.
//
// Checkpoints spread by gossip. A node that adopts one pings a few peers; the
// ping's status shows the new version, and a peer that is behind pulls the
// delta. Every other ping and pong shows the version too, which catches the
// nodes that the gossip missed.
//
// A lease spreads in the same way, and precedes the checkpoints of its signers. A node whose
// network file has no root keys ignores leases, and follows rotations.
//
// A checkpoint's index statement travels with its delta. With the shards of the
// node's neighborhood, which it copies once from a neighbor, it proves absence.
package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// Keeper holds the newest verified state. It is safe for concurrent use.
type Keeper struct {
	// Signers can be ahead of the state, with which its rotations are stored. The lease is stored on its own.
	Signers *commitment.PolicyTracker

	store    *store.Store
	onChange func(*commitment.State)
	// rotated is signaled when Signers changes.
	rotated chan struct{}

	applyMutex sync.Mutex
	current    atomic.Pointer[commitment.State]
	// changed is closed and replaced at each change of current. applyMutex guards it.
	changed chan struct{}

	// retirement caches the result of IsRetired, which every status needs.
	retirement atomic.Pointer[retirement]

	retained tileSet

	persistMutex sync.Mutex
	durable      durableState
}

// NewKeeper returns a keeper with the empty state. It calls onChange after each Apply that succeeds.
func NewKeeper(policy commitment.Policy, nodeStore *store.Store, onChange func(*commitment.State)) *Keeper {
	keeper := &Keeper{rotated: make(chan struct{}, 1), store: nodeStore, onChange: onChange, changed: make(chan struct{})}
	keeper.Signers = commitment.NewPolicyTracker(policy, func(commitment.Policy) {
		select {
		case keeper.rotated <- struct{}{}:
		default:
		}
	})
	keeper.retained.tiles = map[uint64]RetainedTile{}
	keeper.current.Store(new(commitment.State))
	return keeper
}

// GetState returns the current state.
func (k *Keeper) GetState() *commitment.State {
	return k.current.Load()
}

// watchState returns a channel that the next change of the state closes.
func (k *Keeper) watchState() <-chan struct{} {
	k.applyMutex.Lock()
	defer k.applyMutex.Unlock()
	return k.changed
}

// Apply verifies a message and adopts the result. Of one that is not newer, it takes only a missing statement.
// Hashes that contradict a validly signed checkpoint give content.ErrForged.
func (k *Keeper) Apply(message *wire.State) error {
	if err := k.AdoptLease(message.Lease); err != nil || len(message.Delta) == 0 && len(message.Lease) > 0 {
		return err
	}
	previous := k.GetState()
	state, err := k.applyMessage(k.Signers, message)
	if errors.Is(err, commitment.ErrStale) {
		return nil
	}
	if errors.Is(err, commitment.ErrMismatch) {
		return fmt.Errorf("%w: %w", content.ErrForged, err)
	}
	if err != nil {
		return err
	}
	if k.onChange(
		state,
	); previous.IsRetiredBy(state.GetPolicy()) ||
		len(state.Rotations()) > len(previous.Rotations()) {
		_ = k.Persist() // The sender is not at fault, and the next call reports the error.
	}
	return nil
}

func (k *Keeper) applyMessage(signers *commitment.PolicyTracker, message *wire.State) (*commitment.State, error) {
	delta, err := commitment.DecodeDelta(message.Delta)
	if err != nil {
		return nil, err
	}
	k.applyMutex.Lock()
	defer k.applyMutex.Unlock()
	knownCount := len(signers.GetPolicy().Rotations)
	// A stored state can have rotations whose lease has arrived only now.
	if err := errors.Join(signers.Extend(k.GetState().Rotations()), signers.Extend(delta.Rotations)); err != nil {
		return nil, err
	}
	policy := signers.GetPolicy()
	state, err := k.GetState().Apply(policy, delta)
	if next := attachStatement(cmp.Or(state, k.GetState()), message); next != k.GetState() {
		k.updateTiles(k.GetState(), next, message.SkippedTiles)
		k.current.Store(next)
		close(k.changed)
		state, k.changed = next, make(chan struct{})
	}
	// An honest sender may lack the latest lease or rotation, or have more rotations than fit in a datagram.
	if errors.Is(err, commitment.ErrRetiredSigners) || errors.Is(err, commitment.ErrSignature) && len(policy.Rotations) > knownCount {
		return nil, fmt.Errorf("%w: %w", commitment.ErrIncomplete, err)
	}
	return state, err
}

// BuildReply answers a peer's GetState. On a stream the delta is complete.
// Otherwise it has only the newest hashes, and the peer falls back to a stream
// if they do not suffice.
func (k *Keeper) BuildReply(request *wire.GetState, isStream bool) *wire.State {
	message := k.buildStateMessage(request, isStream)
	if message.Lease = nil; request.LeaseVersion > 0 {
		message.Lease = encodeHigherLease(k.Signers.GetPolicy().Lease, request.LeaseVersion)
	}
	return message
}

func (k *Keeper) buildStateMessage(request *wire.GetState, isStream bool) *wire.State {
	state, fromSize := k.GetState(), request.Version.Size
	// The version of a peer with retired signers means nothing, because their keys may have leaked.
	missingRotations := commitment.Policy{Rotations: state.Rotations()}.ListRotationsFrom(request.SetID)
	mayBeRetired := request.LeaseVersion > 0 && request.LeaseVersion < k.GetLeaseVersion()
	switch isRetired := len(missingRotations) > 0; {
	case state.Checkpoint() == nil || k.IsRetired():
		return new(wire.State)
	case !isRetired && !mayBeRetired && request.Version.IsNewerThan(state.Version()):
		return new(wire.State)
	case isStream && isRetired:
		fromSize = 0
		fallthrough
	case isStream:
		message := NewStateMessage(state, state.BuildDelta(fromSize), request.BaseRoot)
		message.SkippedTiles = ListSkippedTiles(state, request.Version, k.GetRetainedTile)
		return message
	}
	committedCount := state.Checkpoint().CommittedCount()
	missingCount := committedCount - min(request.CommittedCount, committedCount)
	delta := state.BuildTipDelta(int(min(missingCount, maxTipHashes)))
	if delta.Rotations = missingRotations; len(missingRotations) > 0 {
		return &wire.State{Delta: delta.Encode()} // The shard roots may not fit beside them.
	}
	return NewStateMessage(state, delta, request.BaseRoot)
}

// buildRequest describes the current state, whose signers Signers may have retired.
func (k *Keeper) buildRequest() *wire.GetState {
	state, policy := k.GetState(), k.Signers.GetPolicy()
	request := &wire.GetState{
		Version: wire.NewVersion(k.GetVersion()), CommittedCount: state.Checkpoint().CommittedCount(),
		BaseRoot: state.BaseRoot(), LeaseVersion: policy.GetLeaseVersion(),
	}
	if !k.IsRetired() && state.Checkpoint() != nil {
		policy.Rotations = state.Rotations()
	}
	request.SetID = policy.WithoutLease().ComputeCurrentID()
	return request
}

// ListRotations answers a client's GetRotations.
func (k *Keeper) ListRotations(request *wire.GetRotations) *wire.Rotations {
	return &wire.Rotations{Encoded: commitment.EncodeRotations(k.Signers.GetPolicy().ListRotationsFrom(request.SetID)...)}
}
