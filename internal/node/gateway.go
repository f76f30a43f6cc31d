package node

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// gatewaySeedCount holders include a live one in all but 0.1% of cases when 30% of the nodes are down.
	gatewaySeedCount = 6
	// A checkpoint is renewed within maxCurrentAge, so a node with an older one may have missed its successor.
	maxCurrentAge = 16 * time.Second
)

// gatewayBackend implements gateway.Backend.
type gatewayBackend struct {
	*gateway.Survey
	node *node
}

func (b gatewayBackend) FetchReply(ctx context.Context, key content.Key, onSegment func(fetch.Segment)) (*content.Reply, error) {
	request := fetch.Request{Key: key, Cause: transport.CauseGateway, OnSegment: onSegment}
	if request.HasCurrentCheckpoint = b.shareCheckpoint(); request.HasCurrentCheckpoint {
		if err := b.checkCommitment(key); err != nil {
			return nil, err
		}
	}
	if b.isOverloaded() {
		return nil, gateway.ErrOverloaded
	}
	// The node follows its own referral, which has near slot holders and owners first. For a recent number, that saves the round trip that resolves it.
	request.Seeds = b.node.server.SelectHolders(key, gatewaySeedCount)
	result, err := b.node.fetchForCache(ctx, request)
	if err != nil {
		return nil, err
	}
	return result.BuildReply(key.Kind), nil
}

// findHolders is gateway.Config.FindHolders.
func (b gatewayBackend) findHolders(ctx context.Context, key content.Key) ([]gateway.Holder, int) {
	if b.isOverloaded() {
		return nil, 0
	}
	return b.FindHolders(ctx, key, b.node.server.SelectHolders(key, gatewaySeedCount))
}

// isOverloaded reports whether the node lacks the CPU or the uplink for a lookup. Native clients
// fall back to entry nodes when a mesh is slow, and a lookup would repeat the one that they have abandoned.
func (b gatewayBackend) isOverloaded() bool {
	return b.node.endpoint.GetLateness() > wire.MaxBacklog || b.isUplinkBusy()
}

// wrapListener applies the node's admission and its monthly budget to the connections of an entry node.
func (n *node) wrapListener(inner net.Listener) net.Listener {
	return n.meter.WrapListener(gateway.NewSheddingListener(inner, n.endpoint.AdmitConnection))
}

func (b gatewayBackend) isUplinkBusy() bool {
	return b.node.uplink.GetBacklog(netip.AddrPort{}, uplink.PriorityInteractive) > wire.BusyBacklog
}

// shareCheckpoint shows the node's checkpoint to its fetcher, and reports whether it is current.
func (b gatewayBackend) shareCheckpoint() bool {
	state, fetcher := b.GetState(), b.node.fetcher
	if state.Checkpoint() == nil {
		return false
	}
	policy := b.node.archive.Keeper.Signers.GetPolicy()
	if state.IsRetiredBy(policy) {
		return false
	}
	fetcher.ObserveCheckpoint(time.Now(), &content.Evidence{Checkpoint: state.Checkpoint(), SignerGeneration: policy.GetGeneration()})
	return fetcher.Now().Sub(time.UnixMilli(state.Checkpoint().Time)).Abs() <= maxCurrentAge
}

// checkCommitment returns the error with which the node can deny a block without a lookup, or nil.
// The browser compares the checkpoints of several nodes itself.
func (b gatewayBackend) checkCommitment(key content.Key) error {
	if number, isByNumber := key.Reference.Number(); isByNumber && number >= b.GetState().Checkpoint().CommittedCount() {
		return fetch.ErrNotYetAvailable
	}
	if envelope := b.node.server.ProveAbsence(key); envelope != nil {
		return &fetch.AbsenceError{Envelope: *envelope, Cause: fetch.ErrNotFound}
	}
	return nil
}

func (b gatewayBackend) GetState() *commitment.State { return b.node.archive.GetState() }

// handleStateChange passes a new state on to peers and to the clients that follow the head.
func (n *node) handleStateChange(state *commitment.State) {
	n.tileFollower.ObserveState()
	n.announceState(state)
	n.gateway.AnnounceState()
	n.headFeed.AnnounceState()
}

// listReflectors returns the peers with which the uplink learns its rate. An entry node with an upload
// limit keeps that rate, because the CPU load of thousands of connections delays probes as a queue would.
func (n *node) listReflectors() []wire.Contact {
	if n.config.HTTPListen != "" && n.config.UploadLimit > 0 {
		return nil
	}
	return n.table.SamplePeers(0, 0, reflectorCandidateCount, time.Now())
}
