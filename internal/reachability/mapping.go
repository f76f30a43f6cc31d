package reachability

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/p2p/nat"

	"github.com/nuvola-mesh/nuvola/internal/timing"
)

const (
	// mappingLifetime is short, so that a crashed node's mapping expires. It is renewed halfway.
	mappingLifetime = 20 * time.Minute
	mappingProtocol = "UDP"
)

// maintainMapping keeps the node's port mapped on the router until ctx ends, and then removes the mapping.
func (m *Monitor) maintainMapping(ctx context.Context) {
	localPort := int(m.Endpoint.LocalAddress().Port())
	externalPort := localPort
	for isRunning := true; isRunning; isRunning = timing.Sleep(ctx, mappingLifetime/2) {
		mapped, err := m.addMapping(externalPort, localPort)
		if err != nil {
			m.mappedAddress.Store(nil)
			m.Logger.Warn("port mapping failed", "router", m.Mapping.Router.String(), "error", err)
			continue
		}
		if previous := m.mappedAddress.Swap(&mapped); previous == nil || *previous != mapped {
			m.Logger.Info("port mapped", "external_address", mapped)
		}
		externalPort = int(mapped.Port())
	}
	if m.mappedAddress.Load() != nil {
		_ = m.Mapping.Router.DeleteMapping(mappingProtocol, externalPort, localPort) // It expires anyway.
	}
}

func (m *Monitor) addMapping(externalPort, localPort int) (netip.AddrPort, error) {
	grantedPort, err := m.Mapping.Router.AddMapping(mappingProtocol, externalPort, localPort, "nuvola", mappingLifetime)
	if err != nil {
		return netip.AddrPort{}, err
	}
	externalIP, err := m.Mapping.Router.ExternalIP()
	if err != nil {
		return netip.AddrPort{}, err
	}
	address, ok := netip.AddrFromSlice(externalIP)
	if !ok || externalIP.IsUnspecified() {
		return netip.AddrPort{}, fmt.Errorf("the router reports the external address %v", externalIP)
	}
	return netip.AddrPortFrom(address.Unmap(), grantedPort), nil
}

// ParsePortMapping parses "auto", "none", "upnp", "pmp" or "pmp:" and a router's IP address.
func ParsePortMapping(text string) (PortMapping, error) {
	text = strings.ToLower(strings.TrimSpace(text))
	switch method, _, _ := strings.Cut(text, ":"); method {
	case "auto":
		return PortMapping{Router: nat.Any(), IsOnDemand: true}, nil
	case "none", "upnp", "pmp":
		router, err := nat.Parse(text)
		return PortMapping{Router: router}, err
	default:
		return PortMapping{}, fmt.Errorf("unknown method %q: expected auto, none, upnp, pmp or pmp:ROUTER_IP", text)
	}
}
