package bootstrap

import (
	"context"
	"net/netip"
	"sync"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// FindIPv4Address returns an IPv4 address of the mesh if at least half of the bootnodes have one, and otherwise
// the zero address: the mesh then runs on IPv6. Without bootnodes, the seeds decide.
func (f *Finder) FindIPv4Address(ctx context.Context, bootnodes []wire.Contact) netip.Addr {
	if len(bootnodes) == 0 {
		ctx, cancel := context.WithTimeout(ctx, selectionTimeout)
		defer cancel()
		var mutex sync.Mutex
		f.ResolveSeeds(ctx, func(seed wire.Contact) {
			mutex.Lock()
			defer mutex.Unlock()
			bootnodes = append(bootnodes, seed)
		})
	}
	var found netip.Addr
	allKeys, ipv4Keys := map[[32]byte]bool{}, map[[32]byte]bool{}
	for _, contact := range bootnodes {
		allKeys[contact.PublicKey] = true
		if contact.Address.Addr().Is4() {
			ipv4Keys[contact.PublicKey] = true
			found = contact.Address.Addr()
		}
	}
	if 2*len(ipv4Keys) < len(allKeys) {
		return netip.Addr{}
	}
	return found
}
