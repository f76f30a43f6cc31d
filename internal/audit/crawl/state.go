package crawl

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// stateTimeout covers the 2.6 MB state of 21 million blocks at 1 Mbit/s.
	stateTimeout = 30 * time.Second
	// newerStateTimeout is how long a valid state waits for peers that claim a newer one.
	newerStateTimeout = time.Second
)

// ErrNoCheckpoint means that no node supplied a valid checkpoint.
var ErrNoCheckpoint = errors.New("no node supplied a valid checkpoint")

// FetchState returns the newest verified state among the nodes that answered a
// crawl. It asks them in descending order of the version that they claim, one subnet
// after another, and adds the next one after a failure, a false claim or the hedge delay.
func FetchState(ctx context.Context, streams *quicstream.Streams, policy commitment.Policy, nodes []Node) (*commitment.State, error) {
	state := selectNewestState(ctx, nodes, func(ctx context.Context, peer wire.Contact) (*commitment.State, error) {
		return requestState(ctx, streams, policy, peer)
	})
	if state.Checkpoint() == nil {
		return nil, cmp.Or(ctx.Err(), ErrNoCheckpoint)
	}
	return state, nil
}

func selectNewestState(ctx context.Context, nodes []Node, request func(context.Context, wire.Contact) (*commitment.State, error)) *commitment.State {
	ctx, cancel := context.WithTimeout(ctx, stateTimeout)
	defer cancel()
	type stateResult struct {
		claimed wire.Version
		state   *commitment.State // nil after a failure
	}
	unasked := interleaveSubnets(sortByVersion(nodes))
	results, newest := make(chan stateResult, len(unasked)), new(commitment.State)
	for pendingCount := 0; ctx.Err() == nil && pendingCount+len(unasked) > 0; {
		if len(unasked) > 0 {
			node := unasked[0]
			unasked, pendingCount = unasked[1:], pendingCount+1
			go func() {
				state, _ := request(ctx, node.Contact)
				results <- stateResult{node.Status.Version, state}
			}()
		}
		select {
		case <-ctx.Done():
		case <-time.After(hedgeDelay * time.Duration(pendingCount)):
		case result := <-results:
			pendingCount--
			if result.state != nil && result.state.Supersedes(newest) {
				newest = result.state
			}
			if result.claimed.IsNewerThan(newest.Version()) {
				continue
			}
			unasked = slices.DeleteFunc(unasked, func(node Node) bool { return !node.Status.Version.IsNewerThan(newest.Version()) })
			if len(unasked) == 0 {
				time.AfterFunc(newerStateTimeout, cancel)
			}
		}
	}
	return newest
}

// sortByVersion returns the nodes that claim to have a checkpoint, newest first.
func sortByVersion(nodes []Node) []Node {
	sorted := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool {
		return node.Status == nil || !node.Status.Version.IsNewerThan(commitment.Version{})
	})
	slices.SortFunc(sorted, func(a, b Node) int {
		return cmp.Or(cmp.Compare(b.Status.Version.Size, a.Status.Version.Size), cmp.Compare(int64(b.Status.Version.Time), int64(a.Status.Version.Time)))
	})
	return sorted
}

// interleaveSubnets puts the first node of every subnet before the second of any, so that one host cannot use up the timeout.
func interleaveSubnets(nodes []Node) []Node {
	rounds, nodeCounts := make([][]Node, len(nodes)), map[netip.Prefix]int{}
	for _, node := range nodes {
		subnet := wire.GetSubnetPrefix(node.Address.Addr())
		rounds[nodeCounts[subnet]] = append(rounds[nodeCounts[subnet]], node)
		nodeCounts[subnet]++
	}
	return slices.Concat(rounds...)
}

func requestState(ctx context.Context, streams *quicstream.Streams, policy commitment.Policy, peer wire.Contact) (*commitment.State, error) {
	stream, err := streams.Open(ctx, peer, &wire.GetState{LeaseVersion: policy.GetLeaseVersion()})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var reply wire.State
	if err := wire.ReadMessage(transport.EnforceProgress(ctx, stream, nil), wire.MaxStateSize, &reply); err != nil {
		return nil, err
	}
	delta, err := commitment.DecodeDelta(reply.Delta)
	if err != nil {
		return nil, err
	}
	signers := commitment.NewPolicyTracker(policy, nil)
	if err := signers.AdoptLease(reply.Lease); err != nil {
		return nil, err
	}
	return new(commitment.State).Apply(signers.GetPolicy(), delta)
}
