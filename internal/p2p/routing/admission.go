package routing

import (
	"net/netip"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// RequireIPv4 keeps IPv6 contacts out of the table while it has a live IPv4 peer. In
// a mesh on IPv4, most nodes and wallets could not reach them.
func (t *Table) RequireIPv4() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isIPv4Required = true
}

func isLiveOnIPv4(peer *Peer) bool {
	return peer.DownSince.IsZero() && peer.getHost().Is4()
}

func (t *Table) isFamilyExcluded(address netip.AddrPort) bool {
	return t.isIPv4Required && address.Addr().Is6() && slices.ContainsFunc(t.peers, isLiveOnIPv4)
}

// isExcluded reports whether strangers cannot reach the node at contact. status may be nil.
func (t *Table) isExcluded(contact wire.Contact, status *wire.Status) bool {
	return status != nil && status.IsUnreachable() || t.isFamilyExcluded(contact.Address)
}
