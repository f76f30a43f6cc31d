package client_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestClientReturnsToSeedsWhenOnlyCensorsAnswer(t *testing.T) {
	for _, name := range []string{"number", "hash"} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			history, resolver := startAgedMesh(t, mesh)
			denial := &wire.GetReply{
				Availability: wire.AvailabilityAbsent, Envelope: content.Envelope{Checkpoint: history.State.Checkpoint().Encode()}, ReferralKind: wire.ReferralOwners,
			}
			mesh.Config.Bootnodes = nil
			for range 20 {
				censor := mesh.StartPeer(testmesh.NewReplyScript(denial))
				denial.Contacts = append(denial.Contacts, censor.Contact)
				mesh.Config.Bootnodes = append(mesh.Config.Bootnodes, network.Bootnode{PublicKey: censor.PublicKey, Address: censor.Address})
			}
			// The client learns only the censors, as if all its other contacts had left.
			isHonest := make(map[netip.AddrPort]bool)
			for _, honest := range mesh.Nodes {
				isHonest[honest.Address] = true
			}
			mesh.SetFilter(func(sent testmesh.Datagram) bool {
				return isHonest[sent.From] == isHonest[sent.To]
			})
			reader := newClient(t, mesh, client.Options{Resolver: resolver})
			testmesh.RequireError(t, fetchHeader(t, reader, 0), client.ErrUnavailable)
			mesh.SetFilter(nil)
			reference := map[string]content.Reference{"number": content.ByNumber(1), "hash": content.ByHash(history.Hashes[1])}[name]
			latency := measureFetch(t, reader, content.KindBody, reference)
			t.Logf("the fetch took %v", latency)
			if latency >= 2*time.Second {
				t.Error("expected under 2 s")
			}
		})
	}
}
