package reachability

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/p2p/nat"
)

const (
	// mappingLifetime is short, so that a crashed node's mapping expires. It is renewed halfway.
	mappingLifetime = 20 * time.Minute
	mappingProtocol = "UDP"
	mappingName     = "nuvola"
	// permanentLifetime is the only one that some UPnP routers accept.
	permanentLifetime time.Duration = 0
)

// maintainMapping keeps the node's port mapped on the router until ctx ends, and then removes the mapping.
// A value on renewals renews the mapping early.
func (m *Monitor) maintainMapping(ctx context.Context, renewals <-chan struct{}) {
	localPort := int(m.Endpoint.LocalAddress().Port())
	externalPort := localPort
	var router nat.Interface
	lifetime := mappingLifetime
	// grantedPort is that of the mapping that the router holds, or 0.
	grantedPort := 0
	for isRunning := true; isRunning; isRunning = waitForRenewal(ctx, renewals) {
		if m.mappedAddress.Load() == nil {
			router = m.Mapping.NewRouter() // A nat.Interface runs its discovery only once.
			lifetime = mappingLifetime
		}
		port, err := addMapping(router, externalPort, localPort, &lifetime)
		var mapped netip.AddrPort
		if err == nil {
			grantedPort = int(port)
			externalPort = grantedPort
			mapped, err = getExternalAddress(router, port)
		}
		if err != nil {
			m.mappedAddress.Store(nil)
			m.Logger.Warn("port mapping failed", "router", router.String(), "error", err)
			continue
		}
		if previous := m.mappedAddress.Swap(&mapped); previous == nil || *previous != mapped {
			m.Logger.Info("port mapped", "external_address", mapped)
		}
	}
	if grantedPort == 0 {
		return
	}
	err := router.DeleteMapping(mappingProtocol, grantedPort, localPort)
	if err != nil && lifetime == permanentLifetime {
		m.Logger.Warn("the router keeps the permanent port mapping", "external_port", grantedPort, "error", err)
	}
}

// waitForRenewal returns false if ctx ended first.
func waitForRenewal(ctx context.Context, renewals <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-renewals:
	case <-time.After(mappingLifetime / 2):
	}
	return ctx.Err() == nil
}

// addMapping returns the granted port. If only a permanent mapping succeeds, it sets lifetime to
// permanentLifetime. It tries that after any refusal, so that it relies on no error code.
func addMapping(router nat.Interface, externalPort, localPort int, lifetime *time.Duration) (uint16, error) {
	port, err := router.AddMapping(mappingProtocol, externalPort, localPort, mappingName, *lifetime)
	if err == nil || *lifetime == permanentLifetime {
		return port, err
	}
	port, permanentErr := router.AddMapping(mappingProtocol, externalPort, localPort, mappingName, permanentLifetime)
	if permanentErr != nil {
		return 0, err
	}
	*lifetime = permanentLifetime
	return port, nil
}

func getExternalAddress(router nat.Interface, grantedPort uint16) (netip.AddrPort, error) {
	externalIP, err := router.ExternalIP()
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
		return PortMapping{NewRouter: nat.Any, IsOnDemand: true}, nil
	case "none", "upnp", "pmp":
		if router, err := nat.Parse(text); router == nil {
			return PortMapping{}, err
		}
		return PortMapping{NewRouter: func() nat.Interface {
			router, _ := nat.Parse(text)
			return router
		}}, nil
	default:
		return PortMapping{}, fmt.Errorf("unknown method %q: expected auto, none, upnp, pmp or pmp:ROUTER_IP", text)
	}
}
