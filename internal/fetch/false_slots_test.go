package fetch_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// The nearest node names only its accomplices as holders of the slot. The block is dated after ledger.KnownForkTime.
func TestFalseSlotPeersDelayButDoNotStopFetches(t *testing.T) {
	for name, getScript := range map[string]func(*fixture) behavior{
		"silent":      func(*fixture) behavior { return behavior{} },
		"forging":     (*fixture).newPayloadForger,
		"not holding": func(f *fixture) behavior { return behavior{state: f.history.State} },
		"withholding": func(f *fixture) behavior {
			script := f.newHolder()
			script.sendRange = func(transport.Replier, [][]byte) {}
			return script
		},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			f := newFixture(t, mesh, 0)
			f.history = testmesh.NewLaterLedger(t, mesh.Signers, 200_000)
			var accomplices []wire.SlotPeer
			addFalseList := func(reply *wire.GetReply) {
				reply.SlotStart = wire.NewSlotStart(0)
				reply.SlotPeers = accomplices
			}
			script := getScript(f)
			script.modifyReply = addFalseList
			for len(accomplices) < 12 {
				if contact := f.startPeers(1, script)[0]; wire.GetNodeSlot(contact.Position) == 0 {
					accomplices = append(accomplices, wire.SlotPeer{Contact: contact, Start: wire.NewSlotStart(0)})
				}
			}
			f.addSeeds(1, behavior{state: f.history.State, modifyReply: addFalseList})
			honest := f.newHolder()
			honest.delay = 100 * time.Millisecond
			f.addSeeds(1, honest)
			for range 10 {
				f.requireBlock(wire.PurposeInteractive, 2*time.Second)
				time.Sleep(11 * time.Second)
			}
			if len(f.fetcher.ListNearPeers(time.Now(), 0)) < 2 {
				t.Error("the client has adopted no false slot peer")
			}
			testmesh.RequireEqual(t, "ban of the honest holder", f.IsBanned(f.seeds[1]), false)
		})
	}
}
