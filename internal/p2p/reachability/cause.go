package reachability

import (
	"cmp"
	"net"
	"net/netip"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Cause is why a node is unreachable.
type Cause string

// The values of Cause.
const (
	CauseFirewall          Cause = "firewall"
	CauseNAT               Cause = "nat"
	CauseCarrierNAT        Cause = "carrier_nat"
	CauseAdvertisedAddress Cause = "advertised_address"
	CauseIPv6Only          Cause = "ipv6_only"
)

var adviceTexts = map[Cause]string{
	CauseFirewall: "a firewall drops datagrams from strangers: open the node's UDP port",
	CauseNAT: "it is behind a NAT: forward its UDP port on the router. " +
		"If the router's own external address is not public, the provider must supply one",
	CauseCarrierNAT: "it is behind carrier-grade NAT or a second router, which a port forward on the first " +
		"does not open: ask the provider for a public IPv4 address",
	CauseAdvertisedAddress: "peers get no answer at its advertised address: correct --advertise, or forward that port",
	CauseIPv6Only: "it has only an IPv6 address, but the mesh and many wallets use only IPv4: " +
		"give it a public IPv4 address, or an IPv4 port forward and --advertise",
}

// GetAdvice returns the cause and its remedy as text for the operator. A node of an earlier release names no cause.
func (c Cause) GetAdvice() string {
	return cmp.Or(adviceTexts[c], "open or forward its UDP port, or correct --advertise")
}

// serviceAddressSpace is what a host has behind DS-Lite or 464XLAT (RFC 7335).
var serviceAddressSpace = netip.MustParsePrefix("192.0.0.0/29")

// addresses are a node's IP addresses at each point of its path. Unknown ones are zero.
type addresses struct {
	// advertised is the configured one.
	advertised netip.Addr
	// local is the source of the host's route to the mesh.
	local netip.Addr
	// router is the external address that the router reports.
	router netip.Addr
	// observed is the source that a witness saw.
	observed netip.Addr
}

// isRouterTranslated reports whether another NAT lies between the router and the Internet.
func (a addresses) isRouterTranslated() bool {
	return a.router.IsValid() && !wire.IsPublic(a.router) && wire.IsPublic(a.observed)
}

func (a addresses) findCause() Cause {
	isCarrierAddress := wire.IsShared(a.local) || serviceAddressSpace.Contains(a.local)
	isTranslated := a.local != a.observed && (a.observed.IsValid() || isCarrierAddress || !wire.IsPublic(a.local))
	switch {
	case a.advertised.IsValid() && a.observed.IsValid() && a.advertised != a.observed:
		return CauseAdvertisedAddress
	case !isTranslated:
		return CauseFirewall
	case isCarrierAddress || a.isRouterTranslated():
		return CauseCarrierNAT
	default:
		return CauseNAT
	}
}

// findLocalAddress returns the source address of endpoint's datagrams to destination, or
// the zero address without a route. It sends nothing.
func findLocalAddress(endpoint *transport.Endpoint, destination netip.Addr) netip.Addr {
	bound := endpoint.LocalAddress()
	if !bound.Addr().IsUnspecified() {
		return bound.Addr()
	}
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(destination, bound.Port())))
	if err != nil {
		return netip.Addr{}
	}
	defer socket.Close()
	return transport.ConvertAddress(socket.LocalAddr()).Addr()
}

// hasOnlyIPv6 reports whether endpoint has an IPv6 address, but cannot send from an IPv4 one to destination.
func hasOnlyIPv6(endpoint *transport.Endpoint, destination netip.Addr) bool {
	if local := findLocalAddress(endpoint, destination); local.IsValid() {
		return local.Is6()
	}
	assigned, _ := net.InterfaceAddrs() // After an error, the host counts as offline.
	return slices.ContainsFunc(assigned, func(address net.Addr) bool {
		prefix, err := netip.ParsePrefix(address.String())
		return err == nil && prefix.Addr().Is6() && prefix.Addr().IsGlobalUnicast()
	})
}
