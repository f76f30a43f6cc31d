package statesync

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// stateLayers are the metadata blobs of the durable state. The first is a complete state, which
// is all that earlier releases read, and each other is a delta to the result of those before it.
// A change rewrites one layer, which makes all later ones stale. See journal/state-layers.md.
var stateLayers = [...]struct {
	name string
	// maxBlockCount bounds the final blocks that a delta adds.
	maxBlockCount uint64
}{{name: "state"}, {"state-recent", 1024}, {"state-tip", 32}}

// maxLayerPendingCount keeps the deltas within the store's reservation while the ledger does not finalize.
const maxLayerPendingCount = 512

// durableState describes the stored layers.
type durableState struct {
	summary stateSummary
	// finalCounts has the number of final blocks after each layer. It is nil without a stored state.
	finalCounts []uint64
	// tree is the final tree that they result in.
	tree commitment.PinnedTree
	// tiles is the content of store.TilesBlobName.
	tiles []wire.Tile
	// leaseVersion is that of leaseBlobName, or of the network file.
	leaseVersion uint32
}

// stateSummary is what must not differ between the current state and the durable one.
type stateSummary struct {
	root, pendingRoot, unconfirmedRoot commitment.Hash
	signers                            signerSummary
}

type signerSummary struct {
	setID, signingID commitment.Hash
	rotationCount    int
}

func summarizeState(state *commitment.State) stateSummary {
	checkpoint := state.Checkpoint()
	signers := signerSummary{
		state.GetPolicy().ComputeCurrentID(),
		state.GetPolicy().ComputeSigningID(),
		len(state.Rotations()),
	}
	return stateSummary{
		checkpoint.Root,
		checkpoint.PendingRoot,
		commitment.ComputeRoot(checkpoint.Unconfirmed),
		signers,
	}
}

// selectLayer returns the index of the last layer that can hold the change to state, and its new content.
func (d *durableState) selectLayer(state *commitment.State) (int, *commitment.Delta) {
	// A lease or a rotation can replace the whole history.
	isExtension := summarizeState(state).signers == d.summary.signers && !state.FinalTree().Contradicts(&d.tree) &&
		state.Version().Size >= d.tree.Size()
	if isExtension && state.Checkpoint().PendingCount <= maxLayerPendingCount {
		for index := len(d.finalCounts) - 1; index > 0; index-- {
			if fromSize := d.finalCounts[index-1]; state.Version().Size-fromSize <= stateLayers[index].maxBlockCount {
				delta := state.BuildDelta(fromSize)
				delta.Rotations = nil
				return index, delta
			}
		}
	}
	return 0, state.BuildDelta(0)
}

// recordLayer notes that the layers up to index result in state.
func (d *durableState) recordLayer(index int, state *commitment.State) {
	d.summary, d.finalCounts = summarizeState(state), d.finalCounts[:index]
	d.tree = state.FinalTree().Pin()
	for range stateLayers[index:] {
		d.finalCounts = append(d.finalCounts, state.Version().Size)
	}
}

// Load adopts the stored lease, state and retained tiles, if there are any.
func (k *Keeper) Load() error {
	return errors.Join(k.loadLease(), k.loadTiles(), k.loadState())
}

// loadState skips a delta that is stale or damaged: the store counts the damage, and peers supply the missing blocks.
func (k *Keeper) loadState() error {
	signers := k.Signers
	for index, layer := range stateLayers {
		encoded, err := k.store.ReadMetadata(layer.name)
		if err == nil {
			_, err = k.applyMessage(signers, &wire.State{Delta: encoded})
		}
		// The lease can be ahead of the state, or behind one that an earlier release stored. That state then has no
		// authority, but its hashes may be the only proofs of the newest stored blocks.
		if policy := signers.GetPolicy(); index == 0 && encoded != nil && err != nil && policy.Lease != nil {
			signers = commitment.NewPolicyTracker(policy.WithoutLease(), nil)
			_, err = k.applyMessage(signers, &wire.State{Delta: encoded})
		}
		switch {
		case err == nil:
			k.durable.recordLayer(index, k.GetState())
		case index > 0:
		case errors.Is(err, store.ErrNotFound):
			return nil
		default:
			return err
		}
	}
	return nil
}

// Persist makes the lease and the current state durable, unless the durable one commits to
// the same blocks and signers. A node calls it before it stores a record, so that it can
// prove the record after a restart with no bridge or signer.
func (k *Keeper) Persist() error {
	k.persistMutex.Lock()
	defer k.persistMutex.Unlock()
	return errors.Join(k.persistLease(), k.persistState())
}

// persistState requires persistMutex.
func (k *Keeper) persistState() error {
	state := k.GetState()
	if state.Checkpoint() == nil || k.durable.summary == summarizeState(state) {
		return nil
	}
	if err := k.writeTiles(k.selectTiles(state)); err != nil {
		return err
	}
	index, delta := k.durable.selectLayer(state)
	if err := k.store.WriteMetadata(stateLayers[index].name, delta.Encode()); err != nil {
		return fmt.Errorf("persist commitment state: %w", err)
	}
	k.durable.recordLayer(index, state)
	return nil
}

// PersistTiles makes changes of the retained tiles durable without a change of the state.
func (k *Keeper) PersistTiles() error {
	k.persistMutex.Lock()
	defer k.persistMutex.Unlock()
	return k.writeTiles(k.selectTiles(k.GetState()))
}

// PersistFinality calls Persist whenever blocks become final, until ctx ends. Finality stores
// no record, so a crash of all nodes would otherwise undo it. The store reports a failed write as a fault.
func (k *Keeper) PersistFinality(ctx context.Context) {
	k.searchWhileMissing(ctx, k.HasVolatileFinality, func() { _ = k.Persist() })
}

// HasVolatileFinality reports whether the final blocks differ from those of the durable state.
func (k *Keeper) HasVolatileFinality() bool {
	k.persistMutex.Lock()
	defer k.persistMutex.Unlock()
	checkpoint := k.GetState().Checkpoint()
	return checkpoint != nil && checkpoint.Root != k.durable.summary.root
}
