package reachability

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// translationTimeout exceeds the 120 or 180 s after which Linux routers drop an idle UDP translation.
	translationTimeout = 190 * time.Second
	// translationWitnessCount peers are pinged from a new socket.
	translationWitnessCount = 2
)

// expireStaleTranslations pauses the node's requests if peers answer only those of another port. A router
// whose address has changed can keep translating the port to the old one, for as long as the node sends from it.
func (m *Monitor) expireStaleTranslations(ctx context.Context) {
	if m.Table.CountUsable(time.Now()) > 0 || !m.isOnlyOwnPortSilent(ctx) || m.Table.CountUsable(time.Now()) > 0 {
		return
	}
	m.Logger.Warn("peers answer other ports of this host but not the node's; pausing requests until the router has dropped its translations",
		"port", m.Endpoint.LocalAddress().Port(), "duration", translationTimeout)
	m.Endpoint.SetRequestsPaused(true)
	defer m.Endpoint.SetRequestsPaused(false)
	timing.Sleep(ctx, translationTimeout)
}

func (m *Monitor) isOnlyOwnPortSilent(ctx context.Context) bool {
	peers := m.Table.ListContacts(func(peer *routing.Peer) bool { return wire.IsPublic(peer.Address.Addr()) })
	if len(peers) == 0 {
		return false
	}
	other, err := m.OpenEndpoint()
	if err != nil {
		return false
	}
	defer other.Close()
	return slices.ContainsFunc(routing.SampleSlice(peers, translationWitnessCount), func(peer wire.Contact) bool {
		isAnswered := func(endpoint *transport.Endpoint) bool {
			return endpoint.WithCause(transport.CauseProbe).Exchange(ctx, peer, new(wire.Ping), new(wire.Pong)) == nil
		}
		// An outage that ends or starts between two of the pings cannot give this result.
		return isAnswered(other) && !isAnswered(m.Endpoint) && isAnswered(other)
	})
}
