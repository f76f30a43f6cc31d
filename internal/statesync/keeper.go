// Package statesync keeps a node's commitment state current and durable.
//
// Checkpoints spread by gossip. A node that adopts one pings a few peers; the
// ping's status shows the new version, and a peer that is behind pulls the
// delta. Every other ping and pong shows the version too, which catches the
// nodes that the gossip missed.
package statesync

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/store"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const stateMetadataName = "state"

// Keeper holds the newest verified state. It is safe for concurrent use.
type Keeper struct {
	policy   commitment.Policy
	store    *store.Store
	onChange func(*commitment.State)

	applyMutex sync.Mutex
	current    atomic.Pointer[commitment.State]

	persistMutex sync.Mutex
	durable      *commitment.Checkpoint
}

// NewKeeper returns a keeper with the empty state. It calls onChange after each Apply that succeeds.
func NewKeeper(policy commitment.Policy, nodeStore *store.Store, onChange func(*commitment.State)) *Keeper {
	keeper := &Keeper{policy: policy, store: nodeStore, onChange: onChange}
	keeper.current.Store(new(commitment.State))
	return keeper
}

// Load adopts the stored state, if there is one.
func (k *Keeper) Load() error {
	encoded, err := k.store.ReadMetadata(stateMetadataName)
	if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	state, err := k.applyDelta(encoded)
	if err == nil {
		k.durable = state.Checkpoint()
	}
	return err
}

// GetState returns the current state.
func (k *Keeper) GetState() *commitment.State {
	return k.current.Load()
}

// Apply verifies an encoded delta and adopts the result. A delta that is not newer is ignored.
// Hashes that contradict a validly signed checkpoint give content.ErrForged.
func (k *Keeper) Apply(encoded []byte) error {
	state, err := k.applyDelta(encoded)
	if errors.Is(err, commitment.ErrStale) {
		return nil
	}
	if errors.Is(err, commitment.ErrMismatch) {
		return fmt.Errorf("%w: %w", content.ErrForged, err)
	}
	if err == nil {
		k.onChange(state)
	}
	return err
}

func (k *Keeper) applyDelta(encoded []byte) (*commitment.State, error) {
	delta, err := commitment.DecodeDelta(encoded)
	if err != nil {
		return nil, err
	}
	k.applyMutex.Lock()
	defer k.applyMutex.Unlock()
	state, err := k.GetState().Apply(k.policy, delta)
	if err == nil {
		k.current.Store(state)
	}
	return state, err
}

// Persist makes the current state durable, unless the durable one commits to
// the same blocks. A node calls it before it stores a record, so that it can
// prove the record after a restart with no bridge or signer.
func (k *Keeper) Persist() error {
	k.persistMutex.Lock()
	defer k.persistMutex.Unlock()
	state := k.GetState()
	checkpoint := state.Checkpoint()
	if checkpoint == nil || k.durable != nil && k.durable.Root == checkpoint.Root && k.durable.PendingRoot == checkpoint.PendingRoot {
		return nil
	}
	if err := k.store.WriteMetadata(stateMetadataName, state.BuildDelta(0).Encode()); err != nil {
		return fmt.Errorf("persist commitment state: %w", err)
	}
	k.durable = checkpoint
	return nil
}

// BuildReply answers a peer's GetState. On a stream the delta is complete.
// Otherwise it has only the newest hashes, and the peer falls back to a stream
// if they do not suffice.
func (k *Keeper) BuildReply(request *wire.GetState, isStream bool) *wire.State {
	state := k.GetState()
	if state.Checkpoint() == nil || request.Version.IsNewerThan(state.Version()) {
		return new(wire.State)
	}
	if isStream {
		return &wire.State{Delta: state.BuildDelta(request.Version.Size).Encode()}
	}
	committedCount := state.Checkpoint().CommittedCount()
	missingCount := committedCount - min(request.CommittedCount, committedCount)
	return &wire.State{Delta: state.BuildTipDelta(int(min(missingCount, maxTipHashes))).Encode()}
}
