package node_test

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// holdStreams keeps streamCount offers from peer open at the minimum transfer rate, until ctx ends.
func holdStreams(ctx context.Context, peer *testmesh.Peer, target wire.Contact, streamCount int) {
	for range streamCount {
		go func() {
			stream, err := peer.Streams.Open(ctx, target, &wire.Offer{Version: wire.Version{Size: 1 << 40}})
			if err != nil {
				return
			}
			defer stream.Close()
			_ = stream.SetDeadline(time.Time{})
			for _, err = stream.Write([]byte{0, 0x10, 0, 0}); err == nil; time.Sleep(4 * time.Second) {
				_, err = stream.Write(make([]byte, 16<<10))
			}
		}()
	}
	time.Sleep(5 * testmesh.RoundTrip)
}

func isReferredBy(referrer, referred *testmesh.Node) bool {
	var reply wire.Nodes
	referrer.Exchange(&wire.FindNodes{Count: 8}, &reply)
	return slices.Contains(reply.Contacts, referred.Contact)
}

func TestOneHostCannotTakeAllStreams(t *testing.T) {
	for _, host := range []string{"203.0.113.1", "127.0.0.1"} {
		testmesh.RunSubtest(t, host, func(t *testing.T, mesh *testmesh.Mesh) {
			nodes, history := mesh.StartNodes(3, nil), testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
			for range 20 {
				holdStreams(t.Context(), mesh.StartPeerAt(netip.MustParseAddr(host), testmesh.Script{}), nodes[1].Contact, 32)
			}
			nodes[0].StoreRecords(history.State, history.Records...)
			time.Sleep(45 * time.Second)
			testmesh.RequireEqual(t, "referral to the loaded node", isReferredBy(nodes[0], nodes[1]), true)
			testmesh.RequireEqual(t, "copy count", testmesh.CountCopies(nodes, history.Records[0])[0], 3)
		})
	}
}

func TestFourSubnetsCannotTakeAllStreams(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(3, nil), testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
		for index := range 32 {
			holdStreams(t.Context(), mesh.StartPeerAt(netip.MustParseAddr(fmt.Sprintf("198.18.%d.%d", index/8, 1+index%8)), testmesh.Script{}), nodes[1].Contact, 32)
		}
		nodes[0].StoreRecords(history.State, history.Records...)
		time.Sleep(45 * time.Second)
		testmesh.RequireEqual(t, "copy count", testmesh.CountCopies(nodes, history.Records[0])[0], 3)
	})
}

func TestNodeWithoutFreeStreamsIsNotBanned(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(3, nil), testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index := range 20 + 128 { // 20 subnets fill the capacity, and 128 the overflow.
			holdStreams(ctx, mesh.StartPeerAt(netip.MustParseAddr(fmt.Sprintf("198.18.%d.1", index)), testmesh.Script{}), nodes[1].Contact, 32)
		}
		nodes[0].StoreRecords(history.State, history.Records...)
		time.Sleep(45 * time.Second)
		testmesh.RequireEqual(t, "copy count under load", testmesh.CountCopies(nodes, history.Records[0])[0], 2)
		testmesh.RequireEqual(t, "referral to the busy node", isReferredBy(nodes[0], nodes[1]), true)
		cancel()
		time.Sleep(15 * time.Second)
		testmesh.RequireEqual(t, "copy count after the load", testmesh.CountCopies(nodes, history.Records[0])[0], 3)
	})
}

func TestOneHostCannotTakeAllDialBacks(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		witness, silent := mesh.StartNodes(2, nil)[0], mesh.StartPeer(testmesh.Script{})
		for range 20 {
			_, err := silent.Endpoint.Start(witness.Contact, &wire.DialBack{Sender: silent.Contact}, 0, func(transport.Fragment) {})
			testmesh.RequireNoError(t, err)
		}
		time.Sleep(5 * testmesh.RoundTrip)
		ctx, cancel := context.WithTimeout(t.Context(), 5*testmesh.RoundTrip)
		defer cancel()
		peer, result := mesh.StartPeer(testmesh.NewReplyScript(new(wire.Pong))), new(wire.DialBackResult)
		testmesh.RequireNoError(t, peer.Endpoint.Exchange(ctx, witness.Contact, &wire.DialBack{Sender: peer.Contact}, result))
		testmesh.RequireEqual(t, "IsReachable", result.IsReachable, true)
	})
}
