package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/node/slots"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// countReferralsUnderLoad asks for block 0 every 2 ms for 15 s, and counts the probes that only name other nodes.
func countReferralsUnderLoad(t *testing.T, mesh *testmesh.Mesh, asked *testmesh.Node) (referralCount int) {
	for range 30 {
		for range 250 {
			request := &wire.Get{Kind: content.KindBlock}
			call, err := mesh.Requester.Endpoint.Start(asked.Contact, request, 2*transport.FragmentSize,
				func(transport.Fragment) {})
			testmesh.RequireNoError(t, err)
			time.Sleep(2 * time.Millisecond)
			call.Close()
		}
		reply := new(wire.GetReply)
		asked.Exchange(&wire.Get{Kind: content.KindBody, ReferralCount: 10}, reply)
		if reply.Availability < wire.AvailabilityHeld && len(reply.Contacts) > 0 {
			referralCount++
		}
	}
	return referralCount
}

func TestLoadedSeedServesOnlyThePayloadsThatItOwns(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		nodes := mesh.StartNodes(slots.MinNodeCount, func(config *node.Config) { config.UploadLimit = 1_250_000 })
		history := testmesh.NewLedger(t, mesh.Signers, 1, 1, 100_000)
		owners := listOwners(nodes, history.Records[0])
		keepers := slices.DeleteFunc(slices.Clone(nodes), func(candidate *testmesh.Node) bool {
			return wire.GetNodeSlot(candidate.Position) != 0 || slices.Contains(owners, candidate)
		})
		for _, seed := range []*testmesh.Node{keepers[0], owners[0]} {
			seed.Stop()
			networkFile := *seed.Config.Network
			networkFile.Seeds = []network.Seed{{PublicKey: seed.PublicKey, Host: seed.Address.Addr().String(), Port: 9000}}
			seed.Config.Network = &networkFile
			seed.Start()
			seed.WaitUntilReady()
		}
		time.Sleep(5 * time.Second)
		publishRecords(nodes, history.State, history.Records...)
		isHeld := func() bool { return countHolders(t, mesh, keepers[:2], content.KindBody, content.ByNumber(0)) == 2 }
		testmesh.WaitUntil(t, time.Minute, "the slot has block 0", isHeld)

		testmesh.RequireEqual(t, "referrals of an owning seed", countReferralsUnderLoad(t, mesh, owners[0]), 0)
		testmesh.RequireEqual(t, "referrals of a volunteer", countReferralsUnderLoad(t, mesh, keepers[1]), 0)
		if countReferralsUnderLoad(t, mesh, keepers[0]) == 0 {
			t.Error("the seed of the slot sent no referral")
		}
		testmesh.WaitUntil(t, time.Minute, "the idle seed serves its slot", isHeld)
	})
}
