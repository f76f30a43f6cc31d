package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// stateSampleSize nodes are asked for their versions if those of the crawl yield an outdated state.
const stateSampleSize = 64

// errOutdatedState means that the nodes that supplied a state replay an old one, or lag.
var errOutdatedState = errors.New("no node supplied the state of the newest checkpoint")

// fetchWitnessedState returns a state that has all blocks of the newest checkpoint that
// several nodes show. One node supplies the state, and could otherwise hide blocks or a rotation.
func (a *Auditor) fetchWitnessedState(ctx context.Context, nodes []crawl.Node) (*commitment.State, error) {
	witnessed, err := a.mesh.FetchCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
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
	contacts := make([]wire.Contact, len(nodes))
	for index, node := range nodes {
		contacts[index] = node.Contact
	}
	for contact, status := range population.PingNodes(ctx, a.mesh, routing.SampleSlice(contacts, stateSampleSize)) {
		sample = append(sample, crawl.Node{Contact: contact, Status: &status})
	}
	return sample
}
