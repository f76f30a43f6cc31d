package client_test

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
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

// startRedirectingSeed returns a mock seed that is always busy, and names 6 of named.
func startRedirectingSeed(t *testing.T, mesh *testmesh.Mesh, named []wire.Contact) network.Seed {
	socket := mesh.OpenSocket(mesh.AllocateHost())
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testmesh.RequireNoError(t, err)
	endpoint := transport.NewEndpoint(socket, mesh.Config.ID, new(transport.Counters))
	t.Cleanup(func() { _ = endpoint.Close() })
	endpoint.EnableRedirects(transport.Seed{
		SampleContacts: func(count int) []wire.Contact { return routing.SampleSlice(slices.Clone(named), count) },
		IsUplinkBusy:   func(netip.AddrPort) bool { return true },
		ReserveUplink:  func(int) bool { return true },
	})
	testmesh.RequireNoError(t, endpoint.Serve(privateKey, transport.NewAddressLimiter(0, 100, false), testmesh.Script{}))
	return network.Bootnode{PublicKey: [32]byte(publicKey), Address: socket.LocalAddress()}.ConvertToSeed()
}

func TestNewWalletNeedsOnlyTheRedirectOfOneSeed(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.StartHolders(24, 4, 30_000)
		time.Sleep(10 * time.Second)
		seed := startRedirectingSeed(t, mesh, mesh.ListContacts())
		mesh.Config.Seeds = []network.Seed{seed}
		ageBootnodes(mesh)
		var seedRequestCount atomic.Int64
		mesh.SetFilter(func(datagram testmesh.Datagram) bool {
			if datagram.To.Addr().String() == seed.Host {
				seedRequestCount.Add(1)
			}
			return true
		})
		for _, kind := range []content.Kind{content.KindHeader, content.KindBody} {
			wallet := newClient(t, mesh, client.Options{})
			for number := range uint64(2) {
				if elapsed := measureFetch(t, wallet, kind, content.ByNumber(number)); elapsed > 5*testmesh.RoundTrip {
					t.Errorf("%v %d took %v, expected at most 5 round trips", kind, number, elapsed)
				}
			}
			testmesh.RequireEqual(t, "requests to the seed", seedRequestCount.Swap(0), 1)
		}
	})
}
