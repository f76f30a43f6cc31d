//go:build linux

package fault

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	sybilCount  = 32
	sybilSubnet = 250
	// A ground ID shares groundBitCount bits with its target, which makes it closer than any honest node.
	groundBitCount = 9
)

// censor is the handler of colluding Sybil identities. They claim to hold every
// record, tell clients that it is absent, and refer only to each other.
type censor struct {
	contacts   []wire.Contact
	status     wire.Status
	checkpoint []byte
}

func (c *censor) HandleRequest(request *transport.Request) {
	switch message := request.Message.(type) {
	case *wire.Ping:
		request.Reply(&wire.Pong{Status: c.status})
	case *wire.FindNodes:
		request.Reply(&wire.Nodes{Status: c.status, Contacts: c.contacts})
	case *wire.Inventory:
		isHeld := slices.Repeat([]bool{true}, len(message.Positions))
		request.Reply(&wire.InventoryReply{Status: c.status, IsHeld: isHeld, Changes: new(wire.Changes)})
	case *wire.Get:
		request.Reply(&wire.GetReply{Availability: wire.AvailabilityAbsent, Envelope: content.Envelope{Checkpoint: c.checkpoint}, Contacts: c.contacts})
	}
}

func (*censor) HandleStream(wire.Request, transport.Stream) {}

func grindIdentity(target uint64, address netip.AddrPort) (wire.Contact, ed25519.PrivateKey) {
	for {
		publicKey, privateKey, _ := ed25519.GenerateKey(nil)
		contact := wire.NewContact([ed25519.PublicKeySize]byte(publicKey), address)
		if placement.CountCommonBits(contact.Position, target) >= groundBitCount {
			return contact, privateKey
		}
	}
}

// startSybils serves the identities from the test process, as an attacker would
// from one program, and introduces each of them to every node.
func (m *mesh) startSybils(target content.ID) []wire.Contact {
	observer := m.openPeer()
	handler := &censor{
		status:     sendRequest[wire.Pong](observer, m.nodes[0], new(wire.Ping)).Status,
		checkpoint: sendRequest[wire.GetReply](observer, m.nodes[0], new(wire.Get)).Envelope.Checkpoint,
	}
	var keys []ed25519.PrivateKey
	for index := range sybilCount {
		contact, key := grindIdentity(target.Position(), m.getAddress(sybilSubnet, index+1))
		handler.contacts, keys = append(handler.contacts, contact), append(keys, key)
	}
	for index, contact := range handler.contacts {
		sybil := &peer{t: m.t, endpoint: m.openEndpoint(contact.Address)}
		requireNoError(m.t, sybil.endpoint.Serve(keys[index], transport.NewAddressLimiter(1, 1, false), handler))
		for _, n := range m.nodes {
			sendRequest[wire.Pong](sybil, n, &wire.Ping{Sender: &contact, Status: handler.status})
		}
	}
	return handler.contacts
}

func TestSybilsInOneSubnetCannotCensorBlock(t *testing.T) {
	t.Parallel()
	const number = 7
	m := createMesh(t, 12)
	m.config.TargetCopies, m.config.SubnetLimits.IncludePrivate = network.SavedCopies, true
	m.startAndPublish(m.nodes)
	id, observer := m.readBlockID(number), m.openPeer()
	sybils := m.startSybils(id)
	for _, n := range m.nodes {
		n.waitForPeers(len(m.nodes)) // It has admitted a Sybil.
	}
	for _, n := range m.nodes {
		admitted := slices.DeleteFunc(observer.listContacts(n), func(contact wire.Contact) bool { return !slices.Contains(sybils, contact) })
		if len(admitted) > m.config.SubnetLimits.PerSubnet {
			t.Errorf("node %v refers to %d Sybils, expected at most %d", n.Contact, len(admitted), m.config.SubnetLimits.PerSubnet)
		}
		for _, reference := range []content.Reference{content.ByNumber(number), content.ByHash(m.readHashes(number + 1)[number])} {
			piece, err := m.openClient(client.Options{}, n).Fetch(t.Context(), content.KindBlock, reference)
			requireNoError(t, err)
			m.assertEqualsSource(piece, content.KindBlock, number)
		}
	}
	m.assertSaved(m.nodes)
}
