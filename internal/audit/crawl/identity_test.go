package crawl

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestFalseContactsThatAnswerDisplaceNoRealOnes(t *testing.T) {
	relayContact := func(contact wire.Contact) wire.Contact {
		return wire.NewContact(contact.PublicKey, netip.MustParseAddrPort("198.19.0.1:1"))
	}
	for name, testCase := range map[string]struct {
		falsifyContact func(wire.Contact) wire.Contact
		isAdvertised   bool
	}{
		"relay of advertised addresses": {relayContact, true},
		"relay of observed addresses":   {relayContact, false},
		"negated keys":                  {wire.Contact.NegateKey, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var honest, falsified []wire.Contact
			responders := map[wire.Contact]wire.Contact{}
			for index := range byte(20) {
				contact := wire.NewContact([32]byte{index}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, index, 1}), 9000))
				honest, falsified = append(honest, contact), append(falsified, testCase.falsifyContact(contact))
				responders[contact], responders[falsified[index]] = contact, contact
			}
			crawler := &Crawler{seeds: honest[:3]}
			crawler.askForNodes = func(_ context.Context, peer wire.Contact, _ *wire.FindNodes) (*wire.Nodes, error) {
				if peer == honest[0] {
					return &wire.Nodes{Contacts: falsified}, nil
				}
				return &wire.Nodes{Contacts: honest}, nil
			}
			crawler.pingNode = func(_ context.Context, peer wire.Contact) (pong wire.Pong, _ error) {
				if pong.Status.KeySign = responders[peer].GetKeySign(); testCase.isAdvertised {
					pong.Advertised.AddrPort = responders[peer].Address
				}
				return pong, nil
			}
			nodes, err := crawler.ListNodes(t.Context())
			expected := slices.Clone(honest)
			routing.SortByDistance(expected, 0)
			if err != nil || !slices.EqualFunc(nodes, expected, func(node Node, contact wire.Contact) bool { return node.Contact == contact }) {
				t.Errorf("%s: got %v and error %v, expected %v", name, nodes, err, expected)
			}
		})
	}
}
