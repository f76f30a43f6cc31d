package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// seedResolver answers after one round trip, except for names that it lacks, which time out.
type seedResolver struct {
	addresses  map[string]netip.Addr
	queryCount atomic.Int64
}

func (r *seedResolver) LookupNetIP(ctx context.Context, _, host string) ([]netip.Addr, error) {
	r.queryCount.Add(1)
	if address, exists := r.addresses[host]; exists {
		time.Sleep(testmesh.RoundTrip)
		return []netip.Addr{address}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// ageBootnodes replaces the bootnodes with 2,048 nodes that have left.
func ageBootnodes(mesh *testmesh.Mesh) {
	mesh.Config.Bootnodes = nil
	for port := range uint16(2048) {
		key, _, _ := ed25519.GenerateKey(nil)
		mesh.Config.Bootnodes = append(mesh.Config.Bootnodes, network.Bootnode{PublicKey: [32]byte(key), Address: netip.AddrPortFrom(netip.MustParseAddr("192.168.0.1"), 1+port)})
	}
}

// startAgedMesh starts 8 seeds, of which 2 are down and 1 does not resolve, and 16 holders of every block.
func startAgedMesh(t *testing.T, mesh *testmesh.Mesh) (*testmesh.Ledger, *seedResolver) {
	nodes, history := mesh.StartNodes(24, nil), testmesh.NewLedger(t, mesh.Signers, 4, 4, 30_000)
	resolver := &seedResolver{addresses: map[string]netip.Addr{}}
	for index, started := range nodes {
		if index >= 8 {
			started.StoreRecords(history.State, history.Records...)
			continue
		}
		seed := network.Seed{PublicKey: started.PublicKey, Host: fmt.Sprintf("seed-%d.test", index), Port: started.Address.Port()}
		mesh.Config.Seeds, resolver.addresses[seed.Host] = append(mesh.Config.Seeds, seed), started.Address.Addr()
		started.StoreRecords(history.State)
	}
	nodes[0].Stop()
	nodes[1].Stop()
	delete(resolver.addresses, "seed-2.test")
	ageBootnodes(mesh)
	return history, resolver
}

func measureFetch(t *testing.T, reader *client.Client, kind content.Kind, reference content.Reference) time.Duration {
	t.Helper()
	start := time.Now()
	_, err := reader.Fetch(t.Context(), kind, reference)
	testmesh.RequireNoError(t, err)
	return time.Since(start)
}

func TestAgedFileCostsNoTimeout(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history, resolver := startAgedMesh(t, mesh)
		for index := range 40 {
			reader := newClient(t, mesh, client.Options{Resolver: resolver})
			// DNS, a seed, and up to two referrals. The shortest timeout is 150 ms.
			if elapsed := measureFetch(t, reader, content.KindHeader, content.ByHash(history.Hashes[index%4])); elapsed > 5*testmesh.RoundTrip {
				t.Fatalf("the fetch of new client %d took %v", index, elapsed)
			}
		}
	})
}

func TestStateIsSavedWithoutCloseAndReplacesSeeds(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, resolver := startAgedMesh(t, mesh)
		options := client.Options{Resolver: resolver, StateFile: filepath.Join(t.TempDir(), "state")}
		first := newClient(t, mesh, options)
		for number := range uint64(4) { // A third of this mesh is seeds, so one referral may name too few volunteers.
			testmesh.RequireNoError(t, fetchHeader(t, first, number))
		}
		time.Sleep(2 * time.Second)
		resolver.queryCount.Store(0)
		restarted := newClient(t, mesh, options)
		testmesh.RequireNoError(t, fetchHeader(t, restarted, 1))
		testmesh.RequireEqual(t, "DNS query count", resolver.queryCount.Load(), 0)
	})
}

func TestSavedTokensAndRateAreRestored(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := startHolders(t, mesh)
		options := client.Options{StateFile: filepath.Join(t.TempDir(), "state"), WrapSocket: mesh.NewSocketWrapper(mesh.AllocateHost())}
		var sentBytes []uint64
		var states []string
		for _, shouldFetch := range []bool{true, true, false} {
			reader, err := client.New(mesh.Config, options)
			testmesh.RequireNoError(t, err)
			if shouldFetch {
				measureFetch(t, reader, content.KindBody, content.ByHash(history.Hashes[0]))
			}
			testmesh.RequireNoError(t, reader.Close())
			state, err := os.ReadFile(options.StateFile)
			testmesh.RequireNoError(t, err)
			sentBytes, states = append(sentBytes, reader.GetStats().SentBytes), append(states, string(state))
		}
		if 2*sentBytes[1] > sentBytes[0] {
			t.Errorf("the runs sent %v bytes, expected no padding in the second", sentBytes)
		}
		testmesh.RequireEqual(t, "state after a run without a fetch", states[2], states[1])
	})
}

func TestReleasedStateFileOpens(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startHolders(t, mesh)
		path := filepath.Join(t.TempDir(), "state")
		released := fmt.Appendf(nil, `{"version":1,"network_id":"%v","contacts":["%v"]}`, mesh.Config.ID, mesh.Config.Bootnodes[3])
		testmesh.RequireNoError(t, os.WriteFile(path, released, 0o600))
		mesh.Config.Bootnodes = nil
		testmesh.RequireNoError(t, fetchHeader(t, newClient(t, mesh, client.Options{StateFile: path}), 0))
	})
}

// fetchAfterVolunteersLeave returns the result of a fetch when only the last holderCount seeds hold the block.
func fetchAfterVolunteersLeave(t *testing.T, mesh *testmesh.Mesh, holderCount int) error {
	history, resolver := startAgedMesh(t, mesh)
	reader := newClient(t, mesh, client.Options{Resolver: resolver})
	testmesh.RequireNoError(t, errors.Join(fetchHeader(t, reader, 0), fetchHeader(t, reader, 1)))
	for _, holder := range mesh.Nodes[8-holderCount : 8] {
		holder.StoreRecords(history.State, history.Records...)
	}
	for _, volunteer := range mesh.Nodes[8:] {
		volunteer.Stop()
	}
	_, err := reader.Fetch(t.Context(), content.KindBody, content.ByNumber(2)) // Every node has a recent header.
	return err
}

func TestClientReturnsToSeedsWhenItsContactsHaveLeft(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		testmesh.RequireNoError(t, fetchAfterVolunteersLeave(t, mesh, 6))
	})
}

func TestClientFindsLastCopyWhenItsContactsHaveLeft(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		testmesh.RequireNoError(t, fetchAfterVolunteersLeave(t, mesh, 1))
	})
}

// Seeds are not learned as contacts, so a client that has heard only from them knows no live node.
func TestBulkReadOfAClientWithoutContactsAsksTheSeeds(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history, resolver := startAgedMesh(t, mesh)
		for range 10 {
			reader := newClient(t, mesh, client.Options{Resolver: resolver})
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			_, err := reader.FetchBulk(ctx, content.KindBlock, content.ByHash(history.Hashes[0]))
			cancel()
			testmesh.RequireNoError(t, err)
		}
	})
}
