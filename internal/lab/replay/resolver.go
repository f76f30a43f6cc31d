package replay

import (
	"context"
	"net"
	"net/netip"
	"strings"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// SeedDomain follows an IP address in the DNS name that a replay's clients resolve to that address.
const SeedDomain = ".seed.test"

// LookupNetIP implements client.Resolver. A lookup takes one round trip to a caching resolver in the device's region.
func (d *device) LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error) {
	literal, isEmulated := strings.CutSuffix(host, SeedDomain)
	if !isEmulated {
		return net.DefaultResolver.LookupNetIP(ctx, network, host)
	}
	if !timing.Sleep(ctx, d.getLocalRoundTrip()+d.linkConfig.AccessRTT) {
		return nil, ctx.Err()
	}
	address, err := netip.ParseAddr(literal)
	return []netip.Addr{address}, err
}
