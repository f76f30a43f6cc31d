package crawl

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// An answer proves neither a contact's address, because anybody can relay datagrams,
// nor the sign of its key. A node that has several contacts is therefore asked for its own.

const (
	// pingTimeout admits two attempts.
	pingTimeout = 2 * hedgeDelay
	// identificationTimeout bounds the delay that silent contacts cause.
	identificationTimeout = 4 * pingTimeout
)

// endorsement is what a node's Pong says about one of its contacts. Greater is better.
type endorsement int

const (
	endorsementOtherKey endorsement = iota - 1
	endorsementSilent
	endorsementOtherAddress
	endorsementAnswered
	endorsementAdvertised
)

// selectContacts returns the most credible of each node's contacts, in ascending order of position.
func (c *Crawler) selectContacts(ctx context.Context, entries []*candidate) (nodes []Node) {
	byKey := make(map[[32]byte][]*candidate, len(entries))
	for _, entry := range entries {
		key := entry.PublicKey
		if entry.GetKeySign() != 1 {
			key = entry.NegateKey().PublicKey
		}
		byKey[key] = append(byKey[key], entry)
	}
	ctx, cancel := context.WithTimeout(ctx, identificationTimeout)
	defer cancel()
	var pings errgroup.Group
	pings.SetLimit(maxPendingCount)
	for _, contacts := range byKey {
		for _, entry := range contacts {
			if len(contacts) > 1 && ctx.Err() == nil {
				pings.Go(func() error {
					entry.endorsement = c.askForEndorsement(ctx, entry.Contact)
					return nil
				})
			}
		}
	}
	_ = pings.Wait() // No ping returns an error.
	for _, contacts := range byKey {
		nodes = append(nodes, slices.MaxFunc(contacts, compareCredibility).Node)
	}
	slices.SortFunc(nodes, func(a, b Node) int { return cmp.Compare(a.Position, b.Position) })
	return slices.CompactFunc(nodes, func(a, b Node) bool { return a.Position == b.Position })
}

func (c *Crawler) askForEndorsement(ctx context.Context, contact wire.Contact) endorsement {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	switch pong, err := c.pingNode(ctx, contact); {
	case err != nil:
		return endorsementSilent
	case pong.Status.ContradictsKey(contact):
		return endorsementOtherKey
	case !pong.Advertised.IsValid():
		return endorsementAnswered
	case pong.Advertised.AddrPort == contact.Address:
		return endorsementAdvertised
	default:
		return endorsementOtherAddress
	}
}

func compareCredibility(a, b *candidate) int {
	return cmp.Or(cmp.Compare(a.endorsement, b.endorsement), a.countReferringSubnets()-b.countReferringSubnets(), len(a.referrals)-len(b.referrals))
}

func (c *candidate) countReferringSubnets() int {
	subnets := map[netip.Prefix]bool{}
	for _, listing := range c.referrals {
		subnets[wire.GetSubnetPrefix(listing.source.peer.Address.Addr())] = true
	}
	return len(subnets)
}
