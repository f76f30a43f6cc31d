package client_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gofrs/flock"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// rotateSigners returns the state of hashes after count rotations of the mesh's signers.
func rotateSigners(t *testing.T, mesh *testmesh.Mesh, count int, hashes []commitment.Hash) *commitment.State {
	signers := mesh.Signers
	for seed := range uint64(count) {
		signers = signers.Rotate(2 + seed)
	}
	return signers.BuildState(t, hashes, nil)
}

func waitForState(t *testing.T, state *commitment.State, timeout time.Duration, nodes ...*testmesh.Node) {
	t.Helper()
	for _, waiting := range nodes {
		testmesh.WaitUntil(t, timeout, "the node has the state", func() bool { return waiting.FetchStatus().Version == wire.NewVersion(state.Version()) })
	}
}

func TestRotationsReachNodesAndClientsOfOldFile(t *testing.T) {
	// The rotations of the second count need three pages.
	for _, rotationCount := range []int{1, 100} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			entries := startEntryNodes(t, mesh)
			running, blocked := newClient(t, mesh, client.Options{HTTPClient: entries.options.HTTPClient, Resolver: entries.options.Resolver}), entries.newClient(t, mesh)
			entries.isUDPBlocked.Store(true)
			testmesh.RequireNoError(t, fetchHeader(t, running, 0))
			state := rotateSigners(t, mesh, rotationCount, entries.history.Hashes)
			mesh.Nodes[3].StoreRecords(state)
			waitForState(t, state, 5*time.Second, mesh.Nodes...)
			entries.history.State = state
			testmesh.RequireNoError(t, entries.signers.AdoptLease(state.GetPolicy().Lease.Encode()))
			for _, reader := range []*client.Client{running, blocked} {
				measureFetch(t, reader, content.KindBlock, content.ByNumber(1))
				testmesh.RequireEqual(t, "lease version", int(reader.GetPolicy().GetLeaseVersion()), 1+rotationCount)
			}
			testmesh.RequireEqual(t, "rejected count", running.GetStats().RejectedCount, 0)
		})
	}
}

func TestRetiredSignersStayRetiredAfterRestart(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := startHolders(t, mesh)
		state, restarted := rotateSigners(t, mesh, 1, history.Hashes), mesh.Nodes[0]
		mesh.Nodes[3].StoreRecords(state)
		waitForState(t, state, 5*time.Second, mesh.Nodes...)
		options := client.Options{StateFile: filepath.Join(t.TempDir(), "state")}
		testmesh.RequireNoError(t, fetchHeader(t, newClient(t, mesh, options), 0))
		returning := newClient(t, mesh, options) // The first client has had no time for a delayed write.
		time.Sleep(time.Minute)                  // The connections of the offers close.
		for _, stopped := range mesh.Nodes {
			stopped.Stop()
		}

		forged := testmesh.NewLedger(t, mesh.Signers, len(history.Hashes)+1, 1, 100)
		restarted.Start()
		time.Sleep(time.Second)
		_, _ = mesh.Requester.Offer(t.Context(), restarted.Contact, forged.State, nil, true)
		waitForState(t, state, 0, restarted)
		restarted.Stop()
		mesh.Config.Bootnodes = nil
		for _, forger := range mesh.StartNodes(3, nil) {
			forger.StoreRecords(forged.State, forged.Records...)
		}
		testmesh.RequireNoError(t, returning.SetBootnodes(mesh.Config.Bootnodes))
		for reader, expected := range map[*client.Client]error{returning: client.ErrUnavailable, newClient(t, mesh, client.Options{}): nil} {
			_, err := reader.Fetch(t.Context(), content.KindHeader, content.ByHash(forged.Hashes[0]))
			testmesh.RequireError(t, err, expected)
		}
	})
}

func TestNodeAbandonsLongerStateOfRetiredSigners(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(4, nil)
		mesh.SetFilter(func(datagram testmesh.Datagram) bool {
			return datagram.From == mesh.Requester.Address || datagram.To == mesh.Requester.Address
		})
		state := rotateSigners(t, mesh, 1, commitmenttest.GenerateHashes(1, 100))
		nodes[0].StoreRecords(mesh.Signers.BuildState(t, commitmenttest.GenerateHashes(2, 900), nil))
		for _, honest := range nodes[1:] {
			honest.StoreRecords(state)
		}
		mesh.SetFilter(nil)
		waitForState(t, state, time.Minute, nodes...)
	})
}

// filteringHandler ignores some requests.
type filteringHandler struct {
	transport.Handler
	isIgnored func(wire.Request) bool
}

func (h filteringHandler) HandleRequest(request *transport.Request) {
	if !h.isIgnored(request.Message) {
		h.Handler.HandleRequest(request)
	}
}

func TestFetchSurvivesWithholdingPeersAndLaggingHolder(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewLedger(t, mesh.Signers, 4, 1, 100)
		holder := mesh.StartNodes(2, nil)[0]
		mesh.StartNodes(6, func(config *node.Config) {
			config.WrapHandler = ignoreLeaseRequests
		})
		holder.StoreRecords(history.State, history.Records...)
		host, state := mesh.AllocateHost(), rotateSigners(t, mesh, 1, history.Hashes)
		mesh.SetFilter(func(datagram testmesh.Datagram) bool { return datagram.To != holder.Address })
		for _, current := range mesh.Nodes[1:] {
			current.StoreRecords(state)
		}
		reader, err := client.New(mesh.Config, client.Options{WrapSocket: mesh.NewSocketWrapper(host)})
		testmesh.RequireNoError(t, err)
		defer reader.Close()
		_, err = reader.FetchCheckpoint(t.Context())
		testmesh.RequireNoError(t, err)

		mesh.SetFilter(func(datagram testmesh.Datagram) bool {
			return datagram.To != holder.Address || datagram.From.Addr() == host || datagram.From == mesh.Requester.Address
		})
		result := make(chan error)
		go func() { result <- fetchHeader(t, reader, 0) }()
		select {
		case err := <-result:
			t.Fatalf("the fetch ended with error %v while its only holder had a retired checkpoint", err)
		case <-time.After(2 * time.Second):
		}
		holder.StoreRecords(state)
		testmesh.RequireNoError(t, <-result)
	})
}

func TestLeaseFileKeepsTheLeaseOfAConcurrentWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signers, directory := commitmenttest.NewSigners(1), t.TempDir()
		rotated := signers.Rotate(2)
		options := client.Options{StateFile: filepath.Join(directory, "state"), LeaseFile: filepath.Join(directory, "lease")}
		state, err := json.Marshal(map[string]any{"version": 2, "network_id": signers.Network.ID, "signer_lease": rotated.Network.Lease.Encode()})
		testmesh.RequireNoError(t, errors.Join(err, os.WriteFile(options.StateFile, state, 0o600)))
		otherWriter, higher := flock.New(options.LeaseFile+".lock"), rotated.Rotate(3).Network.Lease.Encode()
		testmesh.RequireNoError(t, otherWriter.Lock())
		time.AfterFunc(time.Second, func() { _ = errors.Join(os.WriteFile(options.LeaseFile, higher, 0o600), otherWriter.Close()) })
		config := *signers.Network
		config.EntryURLs = []string{"http://entry.test"}
		reader, err := client.New(&config, options)
		testmesh.RequireNoError(t, err)
		testmesh.RequireNoError(t, reader.Close())
		stored, err := os.ReadFile(options.LeaseFile)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "lease file", stored, higher)
	})
}

func TestStateFileKeepsTheLeaseOfAnotherClient(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history, options := startHolders(t, mesh), client.Options{StateFile: filepath.Join(t.TempDir(), "state")}
		state, idle := rotateSigners(t, mesh, 1, history.Hashes), newClient(t, mesh, options)
		mesh.Nodes[3].StoreRecords(state)
		waitForState(t, state, 5*time.Second, mesh.Nodes...)
		active := newClient(t, mesh, options)
		testmesh.RequireNoError(t, errors.Join(fetchHeader(t, active, 0), active.Close(), idle.Close()))
		testmesh.RequireEqual(t, "lease version", newClient(t, mesh, options).GetPolicy().GetLeaseVersion(), 2)
	})
}
