package statesync

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// What gossip has not brought is sought from minSearchDelay on. The delay grows by half after
	// each failure, up to maxSearchDelay, because signers of an earlier release sign no statement.
	minSearchDelay = 250 * time.Millisecond
	maxSearchDelay = 30 * time.Second
	// probeTimeout admits one round trip across the world.
	probeTimeout = 500 * time.Millisecond
)

// NewStateMessage returns delta, which leads to state, for a peer that has shown baseRoot.
func NewStateMessage(state *commitment.State, delta *commitment.Delta, baseRoot commitment.Hash) *wire.State {
	message := &wire.State{Delta: delta.Encode(), Lease: state.GetPolicy().Lease.Encode()}
	if baseRoot != (commitment.Hash{}) && state.Statement() != nil {
		if message.Statement = state.Statement().Encode(); baseRoot != state.BaseRoot() {
			message.ShardRoots = state.ShardRoots()
		}
	}
	return message
}

// attachStatement returns state with the statement of message. It ignores one that
// does not verify, because the message may be that of another checkpoint.
func attachStatement(state *commitment.State, message *wire.State) *commitment.State {
	if statement, err := commitment.DecodeIndexStatement(message.Statement); err == nil && state.Statement() == nil {
		if attached, err := state.AttachStatement(statement, message.ShardRoots); err == nil {
			return attached
		}
	}
	return state
}

// searchWhileMissing calls search with backoff whenever isMissing, which it checks after each change of the state, until ctx ends.
func (k *Keeper) searchWhileMissing(ctx context.Context, isMissing func() bool, search func()) {
	for delay := minSearchDelay; ctx.Err() == nil; {
		if changed := k.watchState(); !isMissing() {
			delay = minSearchDelay
			select {
			case <-ctx.Done():
			case <-changed:
			}
		} else if timing.Sleep(ctx, delay) && isMissing() {
			search()
			delay = min(delay*3/2, maxSearchDelay)
		}
	}
}

// pullMissingStatements completes the states that came without their statement: from
// the disk, or from a peer that is of an earlier release or withholds it.
func (s *Syncer) pullMissingStatements(ctx context.Context) {
	isMissing := func() bool {
		state := s.keeper.GetState()
		return state.Checkpoint() != nil && state.Statement() == nil
	}
	s.keeper.searchWhileMissing(ctx, isMissing, func() {
		peers := s.table.SamplePeers(0, 0, 1, time.Now())
		if source := s.statementSource.Load(); source != nil {
			peers = append(peers, *source)
		}
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		var pulls sync.WaitGroup
		for _, peer := range peers {
			if failure, _ := s.failures.Get(peer.Address); !failure.isRejected {
				pulls.Go(func() { _ = s.pullState(ctx, peer, s.exchangeByDatagram) })
			}
		}
		pulls.Wait()
	})
}
