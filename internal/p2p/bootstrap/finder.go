// Package bootstrap finds live nodes for a program whose own contacts have left
// the mesh. It asks the two parts of a network file that do not age: the seeds,
// which have DNS names, and the entry nodes. The file's stable nodes stand in
// for both. None is trusted.
package bootstrap

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/p2p/nat64"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// entryTimeout covers a TLS handshake with two entry nodes in turn on a weak link.
	entryTimeout = 5 * time.Second
	// maxEntryContacts bounds the requests that one lying entry node can cause.
	maxEntryContacts = 16
	// maxSeedAddressCount bounds the requests that one DNS name can cause.
	maxSeedAddressCount = 4
)

// Resolver resolves DNS names. A *net.Resolver implements it.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Finder finds the nodes of one network. It is safe for concurrent use.
type Finder struct {
	Seeds    []network.Seed
	Resolver Resolver
	// Entries is nil if the network has no entry nodes.
	Entries     *gatewayclient.Pool
	StableNodes []wire.Contact
}

// NewFinder returns a finder that uses the system's resolver and certificate roots.
func NewFinder(config *network.Config) *Finder {
	finder := &Finder{Seeds: config.Seeds, Resolver: net.DefaultResolver}
	finder.StableNodes = routing.ConvertBootnodes(config.StableNodes)
	if len(config.EntryURLs) > 0 {
		finder.Entries = gatewayclient.NewPool(config.EntryURLs, gatewayclient.NewHTTPClient())
	}
	return finder
}

// CountMaxSeedContacts returns the most contacts that ResolveSeeds reports.
func (f *Finder) CountMaxSeedContacts() int { return 2 * maxSeedAddressCount * len(f.Seeds) }

// ResolveSeeds calls onFound concurrently with each seed as soon as its name
// resolves, so that a slow name server delays no other seed. The further addresses
// of all seeds come last. It returns the number of seeds that have an address.
func (f *Finder) ResolveSeeds(ctx context.Context, onFound func(wire.Contact)) int {
	var resolvedCount atomic.Int64
	alternates := make([][]wire.Contact, len(f.Seeds))
	var lookups sync.WaitGroup
	for _, index := range rand.Perm(len(f.Seeds)) {
		lookups.Go(func() {
			contacts := f.resolveSeed(ctx, f.Seeds[index])
			if len(contacts) > 0 {
				resolvedCount.Add(1)
				onFound(contacts[0])
				alternates[index] = contacts[1:]
			}
		})
	}
	lookups.Wait()
	for _, contact := range slices.Concat(alternates...) {
		onFound(contact)
	}
	return int(resolvedCount.Load())
}

// resolveSeed returns up to maxSeedAddressCount contacts for each address family, IPv4 first. It omits
// addresses that DNS64 has synthesized, which would make all seeds look like one host.
func (f *Finder) resolveSeed(ctx context.Context, seed network.Seed) (contacts []wire.Contact) {
	resolved := f.resolveHost(ctx, seed.Host)
	addresses := slices.DeleteFunc(slices.Clone(resolved), func(address netip.Addr) bool { return nat64.FindPrefix(resolved, address).IsValid() })
	for _, isOfOtherFamily := range []func(netip.Addr) bool{netip.Addr.Is6, netip.Addr.Is4} {
		family := slices.DeleteFunc(slices.Clone(addresses), isOfOtherFamily)
		for _, address := range family[:min(len(family), maxSeedAddressCount)] {
			contacts = append(contacts, wire.NewContact(seed.PublicKey, netip.AddrPortFrom(address, seed.Port)))
		}
	}
	return contacts
}

// resolveHost returns the unicast addresses of host. A failed lookup is like a node that is down.
func (f *Finder) resolveHost(ctx context.Context, host string) (addresses []netip.Addr) {
	if literal, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{literal}
	}
	resolved, _ := f.Resolver.LookupNetIP(ctx, "ip", host)
	for _, address := range resolved {
		if address.IsGlobalUnicast() || address.IsLoopback() {
			addresses = append(addresses, address.Unmap())
		}
	}
	return addresses
}

// AskEntryNodes returns the live nodes that one entry node lists, or nil.
func (f *Finder) AskEntryNodes(ctx context.Context) (contacts []wire.Contact) {
	if f.Entries == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, entryTimeout)
	defer cancel()
	query := gatewayclient.Query{Path: "/v1/peers", SizeLimit: gatewayclient.MaxControlSize}
	query.Accept = func(entryURL string, response gatewayclient.Response) (isFinal bool, err error) {
		contacts, err = parsePeers(response.Body, f.resolveEntry(ctx, entryURL))
		return len(contacts) > 0, err
	}
	_ = f.Entries.RunQuery(ctx, query) // After an error, contacts is empty.
	return contacts
}

// resolveEntry returns the address that limits what an entry node may refer to.
// A name that only a proxy can resolve counts as public.
func (f *Finder) resolveEntry(ctx context.Context, entryURL string) netip.Addr {
	if parsed, err := url.Parse(entryURL); err == nil {
		if addresses := f.resolveHost(ctx, parsed.Hostname()); len(addresses) > 0 && !slices.ContainsFunc(addresses, wire.IsPublic) {
			return addresses[0]
		}
	}
	return netip.MustParseAddr("192.0.2.1")
}

// parsePeers returns the contacts in the body of /v1/peers that referrer may direct traffic to.
func parsePeers(body []byte, referrer netip.Addr) (contacts []wire.Contact, err error) {
	var peers []struct {
		PublicKey *ledger.Hash   `json:"public_key"`
		Address   netip.AddrPort `json:"address"`
	}
	if err := json.Unmarshal(body, &peers); err != nil {
		return nil, err
	}
	for _, peer := range peers[:min(len(peers), maxEntryContacts)] {
		address := netip.AddrPortFrom(peer.Address.Addr().Unmap().WithZone(""), peer.Address.Port())
		if peer.PublicKey != nil && wire.CanRefer(referrer, address) {
			contacts = append(contacts, wire.NewContact(*peer.PublicKey, address))
		}
	}
	return contacts, nil
}
