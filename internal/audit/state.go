package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
)

// stateSampleSize nodes are asked for their versions if those of the crawl yield an outdated state.
const stateSampleSize = 64

// checkpointPollInterval limits how often an audit downloads the state while it
// waits for a checkpoint.
const checkpointPollInterval = 2 * time.Second

// errOutdatedState means that the nodes that supplied a state replay an old one, or lag.
var errOutdatedState = errors.New("no node supplied the state of the newest checkpoint")

// checkpointGetter returns the newest checkpoint that several nodes show.
type checkpointGetter func() (*commitment.Checkpoint, error)

// fetchState returns the mesh's state. If it has fewer than finalCount final
// blocks, the signers first get the time by which they may lag their sources.
func (a *Auditor) fetchState(
	ctx context.Context, nodes []crawl.Node, getCheckpoint checkpointGetter, finalCount uint64,
) (*commitment.State, error) {
	for deadline := time.Now().Add(commitment.MaxSignerLag); ; {
		witnessed, err := getCheckpoint()
		if errors.Is(err, commitment.ErrLeaseExpired) {
			return a.fetchLeasedState(ctx, nodes, err)
		}
		if err != nil {
			return nil, err
		}
		state, err := a.fetchWitnessedState(ctx, nodes, witnessed)
		if err != nil || state.Version().Size >= finalCount || time.Now().After(deadline) {
			return state, err
		}
		if !timing.Sleep(ctx, checkpointPollInterval) {
			return nil, ctx.Err()
		}
		getCheckpoint = func() (*commitment.Checkpoint, error) { return a.mesh.FetchCheckpoint(ctx) }
	}
}

// fetchLeasedState returns a state that contains the root of the expired lease, which needs no witness.
func (a *Auditor) fetchLeasedState(
	ctx context.Context, nodes []crawl.Node, expiryErr error,
) (*commitment.State, error) {
	state, err := a.mesh.FetchState(ctx, nodes)
	if err != nil {
		return nil, err
	}
	if lease := state.GetPolicy().Lease; !lease.IsExpired(time.Now()) || state.Version().Size < lease.Size() {
		return nil, fmt.Errorf("%w; repeat the audit", expiryErr)
	}
	return state, nil
}

// countTrustedBlocks returns how many blocks an audit can check. After the lease's expiry
// those are under its root, without a tile that crosses the root and that only signers vouch for.
func countTrustedBlocks(state *commitment.State, isLeaseExpired bool) uint64 {
	if !isLeaseExpired {
		return state.Checkpoint().CommittedCount()
	}
	leasedCount := min(state.GetPolicy().Lease.Size(), state.Version().Size)
	if roundDownToTile(leasedCount) < state.FirstRecentNumber() {
		return roundDownToTile(leasedCount)
	}
	return leasedCount
}

// roundDownToTile returns how many of blockCount blocks are in full tiles.
func roundDownToTile(blockCount uint64) uint64 {
	return blockCount - blockCount%commitment.TileSize
}

// fetchWitnessedState returns a state that has all blocks of the witnessed checkpoint.
// One node supplies the state, and could otherwise hide blocks or a rotation.
func (a *Auditor) fetchWitnessedState(
	ctx context.Context, nodes []crawl.Node, witnessed *commitment.Checkpoint,
) (*commitment.State, error) {
	isCurrent := func(state *commitment.State) bool {
		return !witnessed.Version().IsNewerThan(state.Version()) ||
			min(state.Checkpoint().CountSharedBlocks(witnessed), state.Checkpoint().CommittedCount()) >= witnessed.CommittedCount()
	}
	state, err := a.mesh.FetchState(ctx, nodes)
	if err != nil || isCurrent(state) {
		return state, err
	}
	if state, err = a.mesh.FetchState(ctx, a.sampleStatuses(ctx, nodes)); err != nil || isCurrent(state) {
		return state, err
	}
	return nil, fmt.Errorf("%w: it has %d committed blocks, expected %d; repeat the audit", errOutdatedState, state.Checkpoint().CommittedCount(), witnessed.CommittedCount())
}

// sampleStatuses returns random ones of nodes, each with its current status.
func (a *Auditor) sampleStatuses(ctx context.Context, nodes []crawl.Node) (sample []crawl.Node) {
	contacts := routing.SampleSlice(listContacts(nodes), stateSampleSize)
	for contact, status := range population.PingNodes(ctx, a.mesh, contacts) {
		sample = append(sample, crawl.Node{Contact: contact, Status: &status})
	}
	return sample
}
