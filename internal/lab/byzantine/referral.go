package byzantine

import (
	"cmp"
	"crypto/ed25519"
	"net/netip"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// With inventedContactCount keys, most of the closest contacts to any target
	// are invented ones in a mesh of up to 2,000 nodes.
	inventedContactCount = 4096
	// A devnet numbers the /24 subnets of its loopback /16 from 0, and the largest
	// uses 40 of them, so unusedSubnet never has a process.
	unusedSubnet   = 255
	hostsPerSubnet = 254
)

// replaceReferrals replaces the contacts of every reply by the result of selectContacts.
func replaceReferrals(h *handler, selectContacts func(target uint64, count int) []wire.Contact) {
	editReplies(h, func(request *wire.FindNodes, reply *wire.Nodes) {
		reply.Contacts = selectContacts(request.Target, int(request.Count))
	})
	editReplies(h, func(request *wire.Get, reply *wire.GetReply) {
		if len(reply.Contacts) > 0 { // The first honest referral is next to the target.
			reply.Contacts = selectContacts(reply.Contacts[0].Position, int(request.ReferralCount))
		}
	})
}

// installDistantReferrer names the real peers that are farthest from the target.
func installDistantReferrer(h *handler) {
	replaceReferrals(h, func(target uint64, count int) []wire.Contact {
		return queryHonestHandler[wire.Nodes](h, &wire.FindNodes{Target: ^target, Count: uint16(count)}).Contacts
	})
}

// installInventedReferrer names nonexistent peers next to the target, at unused
// addresses of the devnet's own loopback /16. A node that has no such range
// invents no address, and names distant peers instead.
func installInventedReferrer(h *handler) {
	contacts := inventContacts(h.config.Listen)
	if len(contacts) == 0 {
		installDistantReferrer(h)
		return
	}
	replaceReferrals(h, func(target uint64, count int) []wire.Contact {
		index, _ := slices.BinarySearchFunc(contacts, wire.Contact{Position: target}, comparePositions)
		start := min(max(index-count/2, 0), len(contacts)-count)
		return contacts[start : start+count]
	})
}

func comparePositions(a, b wire.Contact) int { return cmp.Compare(a.Position, b.Position) }

// inventContacts returns contacts in position order, or none unless listen is
// in a loopback /16 other than 127.0.0.0/16, which the whole host shares.
func inventContacts(listen netip.AddrPort) []wire.Contact {
	if !listen.Addr().Is4() || !listen.Addr().IsLoopback() || listen.Addr().As4()[1] == 0 {
		return nil
	}
	contacts, ip := make([]wire.Contact, inventedContactCount), listen.Addr().As4()
	for index := range contacts {
		publicKey, _, _ := ed25519.GenerateKey(nil)
		ip[2], ip[3] = unusedSubnet, byte(index%hostsPerSubnet+1)
		contacts[index] = wire.NewContact([ed25519.PublicKeySize]byte(publicKey), netip.AddrPortFrom(netip.AddrFrom4(ip), listen.Port()))
	}
	slices.SortFunc(contacts, comparePositions)
	return contacts
}
