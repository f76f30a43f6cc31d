package client_test

import (
	"errors"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func (m *splitMesh) requireRealHeader(t *testing.T, options client.Options) {
	t.Helper()
	options.HTTPClient = &http.Client{Transport: m}
	piece, err := newClient(t, m.Mesh, options).Fetch(t.Context(), content.KindHeader, content.ByNumber(3))
	testmesh.RequireNoError(t, err)
	testmesh.RequireEqual(t, "hash", piece.Hash, m.history.Hashes[3])
}

func TestEntryNodesShowRotationIfOnlyForgedBootnodesRemain(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
		for index := range mesh.Config.Bootnodes[:4] {
			mesh.Config.Bootnodes[index].Address = netip.AddrPortFrom(mesh.AllocateHost(), 1)
		}
		mesh.Config.EntryURLs = []string{"http://10.9.0.1", "http://10.9.0.2", "http://10.9.0.3"}
		m.requireRealHeader(t, client.Options{})
	})
}

func TestSlowerOfTwoEntryNodesShowsRotation(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
		m.honestRoundTrip.Store(int64(700 * time.Millisecond))
		mesh.Config.Bootnodes = []network.Bootnode{{PublicKey: m.forger.PublicKey, Address: netip.AddrPortFrom(mesh.AllocateHost(), 1)}}
		mesh.Config.EntryURLs = []string{"http://10.9.0.1", "http://10.9.0.5"}
		for range newClientCount {
			m.requireRealHeader(t, client.Options{})
		}
	})
}

func TestTwoSeedsAreWitnessesOnceBootnodesHaveLeft(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, _ := mesh.StartHolders(8, 4, 100)
		resolver := &seedResolver{addresses: map[string]netip.Addr{}}
		for index, name := range []string{"a.example", "b.example"} {
			resolver.addresses[name] = nodes[index].Address.Addr()
			mesh.Config.Seeds = append(mesh.Config.Seeds, network.Seed{PublicKey: nodes[index].PublicKey, Host: name, Port: nodes[index].Address.Port()})
		}
		mesh.Config.Bootnodes = mesh.Config.Bootnodes[4:]
		for _, departed := range nodes[4:] {
			departed.Stop()
		}
		testmesh.RequireNoError(t, fetchHeader(t, newClient(t, mesh, client.Options{RequiresWitnesses: true, Resolver: resolver}), 3))
	})
}

func TestMeshWithoutCheckpointNeedsWitnessesToo(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(5, nil)
		for _, silentCount := range []int{0, 3} {
			for _, silent := range nodes[:silentCount] {
				mesh.SetLink(silent.Address.Addr(), netsim.Config{AccessLossPercent: 100})
			}
			_, err := newClient(t, mesh, client.Options{RequiresWitnesses: true}).FetchCheckpoint(t.Context())
			if err == nil || errors.Is(err, client.ErrUnconfirmedSigners) != (silentCount > 0) {
				t.Errorf("with %d of 5 nodes silent, the error is %v", silentCount, err)
			}
		}
	})
}
