package node

import (
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// maxSeedBacklog is about the round trip that a redirect costs a wallet, and exceeds the uplink's batches and pauses.
const maxSeedBacklog = 50 * time.Millisecond

// enableRedirects lets a seed send new wallets to other nodes while it is busy.
func (n *node) enableRedirects() {
	n.endpoint.EnableRedirects(transport.Seed{
		SampleContacts: func(count int) []wire.Contact { return n.table.SamplePeers(0, 0, count, time.Now()) },
		IsUplinkBusy: func(to netip.AddrPort) bool {
			return n.uplink.GetBacklog(to, uplink.PriorityReply) > maxSeedBacklog
		},
		ReserveUplink: n.uplink.ReserveDatagram,
	})
}
