package node

import (
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestForgedOfferOfRelayDoesNotBanRelayedNode(t *testing.T) {
	relayed := wire.NewContact([32]byte{1}, netip.MustParseAddrPort("10.0.0.1:9000"))
	direct := wire.NewContact(relayed.PublicKey, netip.MustParseAddrPort("10.0.1.1:9000"))
	for _, hasOwnOffense := range []bool{false, true} {
		table := routing.NewTable(0, network.GetDefaultSubnetLimits())
		table.RecordAnswer(relayed, wire.Status{}, time.Now())
		penalties := newPenalties(table, slog.New(slog.DiscardHandler))
		penalties.rejectSender(relayed.Address, content.ErrForged)
		if !table.IsBanned(relayed, time.Now()) {
			t.Error("the peer at the sender's address is not banned")
		}
		if hasOwnOffense {
			penalties.rejectState(relayed, content.ErrForged)
		}
		table.RecordAnswer(direct, wire.Status{}, time.Now())
		if isBanned := table.IsBanned(direct, time.Now()); isBanned != hasOwnOffense {
			t.Errorf("the ban at the peer's own address is %t, expected %t", isBanned, hasOwnOffense)
		}
	}
}
