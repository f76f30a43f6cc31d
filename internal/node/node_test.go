package node_test

import (
	"math"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestMeshRestartsWithoutBootnodesOrBridge(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(2, nil), testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
		nodes[0].StoreRecords(history.State, history.Records...)
		checkChallenge := func(expected replication.Outcome) {
			result, err := replication.Challenge(t.Context(), mesh.Requester.Endpoint, nodes[0].Contact, testmesh.NewItems(history.Records...))
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "outcome", result.Outcomes[0], expected)
		}
		mesh.Config.Bootnodes = nil
		for _, stopped := range nodes {
			stopped.Stop()
			stopped.Config.Network = mesh.Config
		}
		nodes[0].Start()
		time.Sleep(20 * time.Minute)
		checkChallenge(replication.OutcomeRetry) // A node with no peer cannot know that it has caught up.
		nodes[1].Start()
		nodes[0].WaitUntilReady()
		checkChallenge(replication.OutcomeConfirmed)
	})
}

func TestForgedOfferBansOnlyItsSenderTemporarily(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		receiver, history := mesh.StartNodes(2, nil)[0], testmesh.NewLedger(t, mesh.Signers, 2, 2, 100)
		offerFromNewPort := func(host string, offered *record.Record) bool {
			sender := mesh.StartPeerAt(netip.MustParseAddr(host), testmesh.Script{})
			_, err := sender.Offer(t.Context(), receiver.Contact, history.State, testmesh.NewItems(offered), true)
			return err == nil
		}
		valid, forged := history.Records[0], *history.Records[0]
		forged.Payload = history.Records[1].Payload
		testmesh.RequireEqual(t, "success of the forged offer", offerFromNewPort("203.0.113.1", &forged), false)
		testmesh.RequireEqual(t, "success from the banned host", offerFromNewPort("203.0.113.1", valid), false)
		testmesh.RequireEqual(t, "success from another host", offerFromNewPort("203.0.113.2", valid), true)
		time.Sleep(10 * time.Minute)
		testmesh.RequireEqual(t, "success after the ban", offerFromNewPort("203.0.113.1", valid), true)
	})
}

func TestRequestsCannotDirectTrafficToPrivateHost(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		asked, thirdParty := mesh.StartNodes(2, nil)[0], mesh.StartPeer(testmesh.Script{})
		endpoint := mesh.StartPeerAt(netip.MustParseAddr("203.0.113.1"), testmesh.Script{}).Endpoint
		ping := &wire.Ping{Sender: &thirdParty.Contact, Status: wire.Status{Version: wire.Version{Size: 1000}}}
		testmesh.RequireNoError(t, endpoint.Exchange(t.Context(), asked.Contact, &wire.DialBack{Sender: thirdParty.Contact}, new(wire.DialBackResult)))
		testmesh.RequireNoError(t, endpoint.Exchange(t.Context(), asked.Contact, ping, new(wire.Pong)))
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "bytes sent to the third party", thirdParty.Counters.ReceivedBytes.Load(), 0)
	})
}

func TestBindFailureReleasesDataDirectory(t *testing.T) {
	occupied, err := transport.OpenSocket(netip.MustParseAddrPort("127.0.0.1:0"), nil)
	testmesh.RequireNoError(t, err)
	defer occupied.Close()
	config := node.Config{Network: commitmenttest.NewSigners(1).Network, DataDirectory: t.TempDir(), Cap: node.MinCap, Listen: occupied.LocalAddress()}
	for range 2 {
		testmesh.RequireError(t, node.Run(t.Context(), config), syscall.EADDRINUSE)
	}
}

// FuzzHandleRequest sends each request by datagram and on a stream, and requires that the node still serves.
func FuzzHandleRequest(f *testing.F) {
	history := testmesh.NewLedger(f, commitmenttest.NewSigners(1), commitment.TileSize, 1, 5000)
	block := history.Records[0]
	for _, request := range []wire.Request{
		&wire.Get{Kind: content.KindTile, Number: math.MaxUint64, Purpose: 255},
		&wire.GetRange{Kind: content.KindBody, ID: block.ID(), Checksum: cache.NewEntry(block).Checksum, Spans: []wire.Span{{Size: 1}, {Offset: math.MaxUint32, Size: 1}}},
		&wire.Get{Kind: content.KindBody, Credit: wire.MaxCreditSize},
		&wire.GetState{Version: wire.Version{Size: 1, Time: math.MaxUint64}, CommittedCount: math.MaxUint64},
		&wire.Challenge{IDs: []content.ID{block.ID(), block.ID(), {}}},
		&wire.Offer{Version: wire.Version{Size: math.MaxUint64}, Items: make([]wire.OfferItem, 2)},
		&wire.Ping{Sender: new(wire.Contact)},
		new(wire.DialBack),
	} {
		f.Add(wire.Encode(request))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request, err := wire.DecodeRequest(encoded)
		if err != nil {
			return
		}
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			asked := mesh.StartNodes(2, nil)[0]
			asked.StoreRecords(history.State, block)
			_, _ = mesh.Requester.Endpoint.Start(asked.Contact, request, 0, func(transport.Fragment) {})
			_, _ = mesh.Requester.Streams.Open(t.Context(), asked.Contact, request)
			time.Sleep(time.Second)
			asked.StoreRecords(history.State, block)
		})
	})
}

func TestOverloadedNodeIsNotBanned(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(2, func(config *node.Config) { config.UploadLimit = 5000 })
		history := testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
		for _, holder := range nodes {
			holder.StoreRecords(history.State, history.Records...)
		}
		// The replies need about 20 times the upload limit.
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(9 * time.Millisecond) {
			_, err := mesh.Requester.Endpoint.Start(nodes[0].Contact, new(wire.Get), 0, func(transport.Fragment) {})
			testmesh.RequireNoError(t, err)
		}
		var reply wire.Nodes
		nodes[1].Exchange(&wire.FindNodes{Count: 1}, &reply)
		testmesh.RequireEqual(t, "referral", reply.Contacts, []wire.Contact{nodes[0].Contact})
	})
}
