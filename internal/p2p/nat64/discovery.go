package nat64

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// wellKnownName has no IPv6 address, so any that a resolver returns is synthesized.
	wellKnownName = "ipv4only.arpa."
	lookupTimeout = 2 * time.Second
	// refreshInterval bounds the use of the previous network's prefix after a move.
	refreshInterval = 2 * time.Second
	// retryInterval applies while no prefix is known, as just after a device has come online.
	retryInterval = 250 * time.Millisecond
	// maxWaiterCount exceeds the datagrams that a fetch sends during one lookup.
	maxWaiterCount = 64
)

// Discovery caches the prefix of the host's current network. It queries DNS only
// while RunWithPrefix is being called. It is safe for concurrent use.
type Discovery struct {
	// LookUp is the LookupNetIP of the network's own resolver.
	LookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

	prefix atomic.Pointer[netip.Prefix]

	mutex          sync.Mutex
	isLookingUp    bool
	nextLookupTime time.Time
	waiters        []func(netip.Prefix) error
}

// GetPrefix returns the latest prefix that was found, or the zero Prefix.
func (d *Discovery) GetPrefix() netip.Prefix {
	if prefix := d.prefix.Load(); prefix != nil {
		return *prefix
	}
	return netip.Prefix{}
}

// RunWithPrefix returns the result of send with the known prefix, or else
// fallback. It does not block. If a lookup is due or in progress, and finds
// another prefix, send is called again with that one.
func (d *Discovery) RunWithPrefix(send func(netip.Prefix) error, fallback error) error {
	d.mutex.Lock()
	// The wall clock, unlike the monotonic one, advances during a suspension.
	if wait := time.Until(d.nextLookupTime.Round(0)); !d.isLookingUp && (wait <= 0 || wait > refreshInterval) {
		d.isLookingUp = true
		go d.refreshPrefix()
	}
	if d.isLookingUp && len(d.waiters) < maxWaiterCount {
		d.waiters = append(d.waiters, send)
	}
	prefix := d.GetPrefix()
	d.mutex.Unlock()
	if !prefix.IsValid() {
		return fallback
	}
	return send(prefix)
}

// refreshPrefix keeps the previous prefix after a failure, which may be one lost query.
func (d *Discovery) refreshPrefix() {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, _ := d.LookUp(ctx, "ip6", wellKnownName)
	prefix, interval := FindPrefix(wellKnownAddresses, addresses...), retryInterval

	d.mutex.Lock()
	waiters, isNew := d.waiters, prefix.IsValid() && prefix != d.GetPrefix()
	if prefix.IsValid() {
		d.prefix.Store(&prefix)
		interval = refreshInterval
	}
	d.waiters, d.isLookingUp, d.nextLookupTime = nil, false, time.Now().Add(interval)
	d.mutex.Unlock()
	if isNew {
		for _, send := range waiters {
			_ = send(prefix) // An error is like packet loss.
		}
	}
}
