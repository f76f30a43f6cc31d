package repair_test

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestSettledRemoteRecordIsNotLookedUpAgain(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		_, history := mesh.StartHolders(network.SavedCopies, 1, 100)
		repairer, random := newRepairer(t, mesh, history, nil), rand.New(rand.NewPCG(1, 0))
		// The table's neighborhood is on the other half of the ID space.
		position := history.Records[0].ID().Position()
		repairer.Table = routing.NewTable(^position, mesh.Config.SubnetLimits)
		for port := range uint16(1000) {
			contact := wire.Contact{Position: random.Uint64(), Address: netip.AddrPortFrom(netip.MustParseAddr("192.168.0.1"), 1+port)}
			repairer.Table.RecordAnswer(contact, ownerStatus, time.Now())
		}
		testmesh.RequireEqual(t, "IsNeighbor", repairer.Table.IsNeighbor(position), false)
		var lookupCount atomic.Int64
		repairer.LookUpPeers = func(context.Context, uint64, int) []wire.Contact {
			lookupCount.Add(1)
			return mesh.ListContacts()
		}
		go repairer.Run(t.Context())
		time.Sleep(10 * time.Minute)
		testmesh.RequireEqual(t, "lookup count", lookupCount.Load(), 1)
	})
}
