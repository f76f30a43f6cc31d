package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestIdleNodeServesCrowdBehindOneAddress(t *testing.T) {
	for _, host := range []string{"203.0.113.1", "64:ff9b::203.0.113.1", "2001:db8::1"} {
		testmesh.RunSubtest(t, host, func(t *testing.T, mesh *testmesh.Mesh) {
			const walletCount, requestsPerWallet = 100, 30
			asked, replies := mesh.StartNodes(2, nil)[0], make(chan struct{}, walletCount*requestsPerWallet)
			for range walletCount {
				wallet := mesh.StartPeerAt(netip.MustParseAddr(host), testmesh.Script{})
				for range requestsPerWallet {
					_, err := wallet.Endpoint.StartMessage(asked.Contact, &wire.Get{Kind: content.KindHeader}, 2000, func([]byte) { replies <- struct{}{} })
					testmesh.RequireNoError(t, err)
					time.Sleep(time.Millisecond)
				}
			}
			time.Sleep(time.Second)
			testmesh.RequireEqual(t, "reply count", len(replies), cap(replies))
		})
	}
}
