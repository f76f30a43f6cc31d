package client_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// ipHeaderSize is that of IPv4 and UDP.
const ipHeaderSize = 28

// seedLoad is the traffic between the seeds and the wallets, per wallet. Requests to silent seeds count too.
type seedLoad struct{ requestCount, replySize float64 }

// measureSeedLoad returns the load that wallets cause while action runs.
func (m *fieldMesh) measureSeedLoad(wallets []fieldWallet, action func()) (load seedLoad) {
	isWallet := map[netip.Addr]bool{}
	for _, wallet := range wallets {
		isWallet[wallet.host] = true
	}
	isSeed := func(address netip.AddrPort) bool {
		hasAddress := func(seed *testmesh.Node) bool { return seed.Address == address }
		return slices.ContainsFunc(m.Nodes[:fieldSeedCount], hasAddress)
	}
	m.SetFilter(func(datagram testmesh.Datagram) bool {
		if isWallet[datagram.From.Addr()] && isSeed(datagram.To) {
			load.requestCount++
		} else if isWallet[datagram.To.Addr()] && isSeed(datagram.From) {
			load.replySize += float64(len(datagram.Data) + ipHeaderSize)
		}
		return true
	})
	action()
	m.SetFilter(nil)
	load.requestCount /= float64(len(wallets))
	load.replySize /= float64(len(wallets))
	return load
}

// The file is old, 3 of its 8 seeds are silent, and every node has the header and a referral of full length.
func TestNewWalletsCostTheSeedsLittle(t *testing.T) {
	const walletCount, maxRequestCount, maxReplySize = 100, 6.5, 5000
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := &fieldMesh{Mesh: mesh, t: t}
		mesh.StartHolders(24, 4, 100)
		time.Sleep(time.Minute)
		m.listSeeds()
		for _, silent := range mesh.Nodes[:fieldSilentSeedCount] {
			mesh.SetLink(silent.Address.Addr(), netsim.Config{AccessLossPercent: 100})
		}
		var wallets []fieldWallet
		for range walletCount {
			host := mesh.AllocateHost()
			resolver := delayedResolver{addresses: m.seedAddresses}
			options := client.Options{WrapSocket: mesh.NewSocketWrapper(host), Resolver: resolver}
			wallet, err := client.New(mesh.Config, options)
			testmesh.RequireNoError(t, err)
			t.Cleanup(func() { _ = wallet.Close() })
			wallets = append(wallets, fieldWallet{Client: wallet, host: host})
		}
		load := m.measureSeedLoad(wallets, func() {
			for _, wallet := range wallets {
				testmesh.RequireNoError(t, fetchHeader(t, wallet.Client, 3))
			}
			time.Sleep(time.Second)
		})
		t.Logf("%+v", load)
		if load.requestCount > maxRequestCount || load.replySize > maxReplySize {
			t.Errorf("the load is %+v, expected at most %v requests and %v bytes", load, maxRequestCount, maxReplySize)
		}
	})
}
