package client_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// The first seed to answer names only nodes that replay a replaced block. They are slower than all honest nodes.
func TestOneRedirectDoesNotSelectAllWitnesses(t *testing.T) {
	const honestCount, replayerCount, honestSeedCount = 7, 6, 7
	for name, test := range map[string]struct {
		resolveDelay time.Duration
		areSeedsBusy bool
		// followsFinalBlock makes the first fetch one that needs no quorum.
		followsFinalBlock bool
	}{
		"other seeds resolve later": {resolveDelay: 2 * testmesh.RoundTrip},
		"other seeds redirect too":  {resolveDelay: testmesh.RoundTrip / 4, areSeedsBusy: true},
		"second fetch":              {resolveDelay: 2 * testmesh.RoundTrip, followsFinalBlock: true},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			nodes := mesh.StartNodes(honestCount+replayerCount, nil)
			honest, replayers := nodes[:honestCount], nodes[honestCount:]
			isIn := func(side []*testmesh.Node, address netip.AddrPort) bool {
				return slices.ContainsFunc(side, func(n *testmesh.Node) bool { return n.Address == address })
			}
			mesh.SetFilter(func(datagram testmesh.Datagram) bool {
				return !isIn(nodes, datagram.From) || !isIn(nodes, datagram.To) ||
					isIn(honest, datagram.From) == isIn(honest, datagram.To)
			})
			publishPendingChain(t, mesh, replayers, 100, 100, 101)
			_, expectedHash := publishPendingChain(t, mesh, honest, 100, 100, 100)
			for _, replayer := range replayers {
				mesh.SetLink(replayer.Address.Addr(), netsim.Config{RTT: 2 * farRoundTrip})
			}
			var contacts []wire.Contact
			for _, listed := range nodes {
				contacts = append(contacts, listed.Contact)
			}
			mesh.Config.Seeds = []network.Seed{startRedirectingSeed(t, mesh, contacts[honestCount:])}
			resolver := delayedResolver{addresses: map[string]netip.Addr{}, delay: test.resolveDelay}
			for index := range honestSeedCount {
				seed := network.Bootnode{PublicKey: honest[index].PublicKey, Address: honest[index].Address}.ConvertToSeed()
				if test.areSeedsBusy {
					seed = startRedirectingSeed(t, mesh, contacts[:honestCount])
				}
				host := fmt.Sprintf("seed-%d.test", index)
				resolver.addresses[host] = netip.MustParseAddr(seed.Host)
				seed.Host = host
				mesh.Config.Seeds = append(mesh.Config.Seeds, seed)
			}
			ageBootnodes(mesh)
			finalHashes, _ := buildChain(t, 100)
			mesh.Config.Lease = mesh.Signers.Renew(finalHashes, commitmenttest.DefaultExpiry).Network.Lease
			for _, kind := range []content.Kind{content.KindHeader, content.KindBody} {
				for clientIndex := range newClientCount {
					wallet := newClient(t, mesh, client.Options{Resolver: resolver})
					if test.followsFinalBlock {
						testmesh.RequireNoError(t, fetchHeader(t, wallet, 0))
					}
					piece, err := wallet.Fetch(t.Context(), kind, content.ByNumber(2))
					if err != nil || piece.Hash != expectedHash {
						t.Errorf("client %d: the %v of block 2 is not that of the replacement, error %v", clientIndex, kind, err)
					}
				}
			}
		})
	}
}

// The block needs no quorum. The first seed names departed nodes, and the first silentCount others are down.
func TestRedirectToDepartedNodesDoesNotHideTheOtherSeeds(t *testing.T) {
	for _, silentCount := range []int{0, 5} {
		testmesh.RunSubtest(t, fmt.Sprint(silentCount, " silent seeds"), func(t *testing.T, mesh *testmesh.Mesh) {
			nodes, history := mesh.StartHolders(7, 4, 30_000)
			mesh.Config.Lease = mesh.Signers.Renew(history.Hashes, commitmenttest.DefaultExpiry).Network.Lease
			mesh.Config.Seeds = []network.Seed{startRedirectingSeed(t, mesh, testmesh.GenerateContacts(6))}
			resolver := delayedResolver{addresses: map[string]netip.Addr{}, delay: 2 * testmesh.RoundTrip}
			for index, listed := range nodes {
				seed := network.Seed{PublicKey: listed.PublicKey, Host: fmt.Sprintf("seed-%d.test", index), Port: listed.Address.Port()}
				resolver.addresses[seed.Host] = listed.Address.Addr()
				mesh.Config.Seeds = append(mesh.Config.Seeds, seed)
			}
			for _, silent := range nodes[:silentCount] {
				silent.Stop()
			}
			ageBootnodes(mesh)
			for _, kind := range []content.Kind{content.KindHeader, content.KindBody} {
				for range newClientCount {
					wallet := newClient(t, mesh, client.Options{Resolver: resolver})
					if elapsed := measureFetch(t, wallet, kind, content.ByNumber(1)); elapsed > 2*time.Second {
						t.Errorf("the %v took %v, expected at most 2s", kind, elapsed)
					}
				}
			}
		})
	}
}
