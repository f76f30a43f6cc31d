package routing_test

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

type staticIdentity struct{ contact wire.Contact }

func (i staticIdentity) GetContact() wire.Contact           { return i.contact }
func (staticIdentity) GetStatus() wire.Status               { return wire.Status{} }
func (staticIdentity) ObservePong(wire.Contact, *wire.Pong) {}

func TestLookupPassesDeadPeersAndDropsLoopbackReferrals(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		loopback := mesh.StartPeerAt(netip.MustParseAddr("127.0.0.1"), testmesh.Script{})
		target := mesh.StartPeer(testmesh.NewReplyScript(new(wire.Nodes))).Contact
		referrals := []wire.Contact{target}
		for range 2 {
			referrer := mesh.StartPeer(testmesh.NewReplyScript(&wire.Nodes{Contacts: append(referrals, loopback.Contact)}))
			referrals = append(testmesh.GenerateContacts(20), referrer.Contact)
		}
		found := routing.LookUpNodes(t.Context(), mesh.Requester.Endpoint, referrals, &wire.FindNodes{Target: target.Position, Count: 32}, 3)
		testmesh.RequireEqual(t, "closest contact", found[0], target)
		testmesh.RequireEqual(t, "presence of the loopback contact", slices.Contains(found, loopback.Contact), false)
		testmesh.RequireEqual(t, "bytes sent to the loopback contact", loopback.Counters.ReceivedBytes.Load(), 0)
	})
}

func TestOneFailedProbeDetectsGroupOutage(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		live, dead := mesh.StartPeer(testmesh.NewReplyScript(new(wire.Pong))), testmesh.GenerateContacts(100)
		table := mesh.NewTable(append(dead, live.Contact)...)
		time.Sleep(time.Minute)
		routing.NewProber(t.Context(), mesh.Requester.Endpoint, table, staticIdentity{mesh.Requester.Contact}).Schedule(dead[0])
		time.Sleep(20 * time.Second)
		testmesh.RequireEqual(t, "usable peers", table.FindClosest(0, 101, time.Now()), []wire.Contact{live.Contact})
	})
}

func TestProbeRejectsOtherAdvertisedAddress(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		peer, table := mesh.StartPeer(testmesh.NewReplyScript(&wire.Pong{Advertised: wire.Address{AddrPort: mesh.Requester.Address}})), mesh.NewTable()
		hasAnswered := routing.NewProber(t.Context(), mesh.Requester.Endpoint, table, staticIdentity{}).Probe(peer.Contact)
		testmesh.RequireEqual(t, "admission of the peer", hasAnswered || table.CountUsable(time.Now()) > 0, false)
	})
}

func TestRelayCannotMoveLivePeer(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		peer, relay := mesh.StartPeer(testmesh.NewReplyScript(new(wire.Pong))), mesh.OpenSocket(mesh.AllocateHost())
		defer relay.Close()
		go func() {
			destinations := map[netip.AddrPort]netip.AddrPort{peer.Address: mesh.Requester.Address, mesh.Requester.Address: peer.Address}
			for buffer := make([]byte, transport.MaxDatagramSize); ; {
				length, _, from, err := relay.ReadSegments(buffer)
				if err != nil {
					return
				}
				_ = relay.WriteSegments(buffer[:length], length, destinations[from])
			}
		}()
		table := mesh.NewTable(peer.Contact)
		prober := routing.NewProber(t.Context(), mesh.Requester.Endpoint, table, staticIdentity{mesh.Requester.Contact})
		prober.Schedule(wire.NewContact(peer.PublicKey, relay.LocalAddress()))
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "usable peers", table.FindClosest(0, 2, time.Now()), []wire.Contact{peer.Contact})
	})
}

// changingIdentity has a status that changes while a probe is in flight.
type changingIdentity struct {
	staticIdentity
	epoch atomic.Uint32
}

func (i *changingIdentity) GetStatus() wire.Status { return wire.Status{Epoch: i.epoch.Load()} }

func TestStatusChangeDuringProbeReachesPeer(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		identity := &changingIdentity{staticIdentity: staticIdentity{mesh.Requester.Contact}}
		prober := routing.NewProber(t.Context(), mesh.Requester.Endpoint, mesh.NewTable(), identity)
		var receivedEpoch atomic.Uint32
		peer := mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
			if ping, isPing := request.Message.(*wire.Ping); isPing {
				receivedEpoch.Store(ping.Status.Epoch)
				time.AfterFunc(100*time.Millisecond, func() { request.Reply(new(wire.Pong)) })
			}
		}})
		prober.Schedule(peer.Contact)
		time.Sleep(time.Millisecond)
		identity.epoch.Store(1)
		prober.Schedule(peer.Contact)
		time.Sleep(5 * time.Second)
		testmesh.RequireEqual(t, "epoch that the peer received", receivedEpoch.Load(), 1)
	})
}
