package bootstrap

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// A public entry node can name only public addresses.
func FuzzParsePeers(f *testing.F) {
	for _, address := range []string{"192.0.2.7:9000", "127.0.0.1:22", "[::ffff:10.0.0.1]:53", "[fe80::1%eth0]:1", "224.0.0.1:1", ""} {
		f.Add(fmt.Appendf(nil, `[null, {"public_key": "0x%064d", "address": %q}]`, 1, address))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		contacts, _ := parsePeers(body, netip.MustParseAddr("192.0.2.1"))
		if len(contacts) > maxEntryContacts || slices.ContainsFunc(contacts, func(contact wire.Contact) bool { return !wire.IsPublic(contact.Address.Addr()) }) {
			t.Errorf("the contacts are %v", contacts)
		}
	})
}

type staticResolver []netip.Addr

func (r staticResolver) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return r, nil
}

func TestSeedIsFoundAtEachOfItsAddresses(t *testing.T) {
	ipv6, stale, current := netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	finder := Finder{Seeds: []network.Seed{{Host: "seed.example", Port: 9000}}, Resolver: staticResolver{ipv6, stale, current}}
	var found []netip.Addr
	finder.ResolveSeeds(t.Context(), func(contact wire.Contact) { found = append(found, contact.Address.Addr()) })
	if expected := []netip.Addr{stale, current, ipv6}; !slices.Equal(found, expected) {
		t.Errorf("found %v, expected %v", found, expected)
	}
}
