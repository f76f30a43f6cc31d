package browser

import (
	"bytes"
	"cmp"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/node/slots"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// openPage returns a page on host that has sessions with gateways, and opens no others.
func openPage(t *testing.T, mesh *testmesh.Mesh, host netip.Addr, gateways []*testmesh.Node) *EmulatedPage {
	mesh.SetLink(host, netsim.MustParse("wifi,rtt=30ms,loss=0,access-loss=0"))
	page := NewEmulatedPage(mesh.Config, http.DefaultClient, mesh.OpenSocket(host))
	set := page.sessions
	set.openingCount = sessionCount
	for _, node := range gateways {
		var pong wire.Pong
		node.Exchange(new(wire.Ping), &pong)
		holder := gateway.Holder{Address: node.Address, CertificateHashes: []ledger.Hash{pong.CertificateHashes[0]}}
		opened, err := set.dialer.openSession(set.lifetime, holder, "")
		testmesh.RequireNoError(t, err)
		set.tasks.Go(func() { opened.waitAndClose(set.lifetime) })
		page.pool.ProbePeer(t.Context(), page.pool.AddSession(node.Address.String(), gatewaySession{opened, set}))
	}
	time.Sleep(time.Second)
	return page
}

func TestPageDownloadsFromHoldersAndFallsBackToTheRelay(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = network.SavedCopies
		nodes := mesh.StartNodes(slots.MinNodeCount, nil)
		for _, node := range nodes {
			mesh.SetLink(node.Address.Addr(), netsim.MustParse("rtt=30ms,uplink=20Mbit"))
		}
		history := testmesh.NewSegmentedLedger(t, mesh.Signers, 1, 1, 1_000_000)
		position := history.Records[0].ID().Position()
		slices.SortFunc(nodes, func(a, b *testmesh.Node) int {
			return cmp.Compare(a.Position^position, b.Position^position)
		})
		for _, owner := range nodes[:network.SavedCopies] {
			owner.StoreRecordsBesideRepair(history.State, history.Records...)
		}
		time.Sleep(20 * time.Second)
		others := slices.DeleteFunc(nodes[len(nodes)/2:], func(node *testmesh.Node) bool {
			return wire.GetNodeSlot(node.Position) == wire.GetBlockSlot(0)
		})

		for index, test := range []struct {
			blockedCount int
			isRelayed    bool
			maxDuration  time.Duration
		}{
			{0, false, 500 * time.Millisecond},
			{1, false, 700 * time.Millisecond},
			{2, false, 900 * time.Millisecond},
			{gateway.MaxHolderCount, true, 1500 * time.Millisecond},
		} {
			host := mesh.AllocateHost()
			gateways := others[2*index:][:2]
			page := openPage(t, mesh, host, gateways)
			isGateway := func(address netip.AddrPort) bool {
				return address == gateways[0].Address || address == gateways[1].Address
			}
			var mutex sync.Mutex
			var blocked []netip.AddrPort
			relayedSize := 0
			mesh.SetFilter(func(datagram testmesh.Datagram) bool {
				mutex.Lock()
				defer mutex.Unlock()
				if isGateway(datagram.To) && datagram.From.Addr() != host {
					relayedSize += len(datagram.Data)
				}
				if datagram.From.Addr() != host || isGateway(datagram.To) {
					return true
				}
				if len(blocked) < test.blockedCount && !slices.Contains(blocked, datagram.To) {
					blocked = append(blocked, datagram.To)
				}
				return !slices.Contains(blocked, datagram.To)
			})
			startTime := time.Now()
			piece, err := page.Fetch(t.Context(), content.KindBody, content.ByHash(history.Hashes[0]))
			duration := time.Since(startTime)
			mesh.SetFilter(nil)
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "whether the body is right", bytes.Equal(piece.Body, history.Blocks[0].Body), true)
			t.Logf("%d holders blocked: %v, and the gateways received %d bytes", len(blocked), duration, relayedSize)
			isRelayed := relayedSize > len(piece.Body)/10
			if isRelayed != test.isRelayed || duration > test.maxDuration {
				t.Errorf("expected %+v", test)
			}
			testmesh.RequireNoError(t, page.Close())
		}
	})
}
