package client_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestMissedRenewalLeavesBlocksUnderTheRootUntilARenewal(t *testing.T) {
	for name, isUDPBlocked := range map[string]bool{"UDP": false, "HTTPS": true} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			entries := startEntryNodes(t, mesh)
			entries.isUDPBlocked.Store(isUDPBlocked)
			mesh.Config.EntryURLs = mesh.Config.EntryURLs[:3] // The last one is a forger.
			hashes := entries.history.Hashes
			publishLease := func(signers *commitmenttest.Signers) {
				mesh.PublishLease(signers.Network.Lease)
				testmesh.RequireNoError(t, entries.signers.AdoptLease(signers.Network.Lease.Encode()))
			}
			expiring := mesh.Signers.Renew(hashes[:2], time.Now().Add(5*time.Second))
			publishLease(expiring)
			running := entries.newClient(t, mesh)
			testmesh.RequireNoError(t, fetchHeader(t, running, 2))
			time.Sleep(5 * time.Second)

			readers := []*client.Client{running, entries.newClient(t, mesh)}
			for _, reader := range readers {
				for _, reference := range []content.Reference{content.ByNumber(2), content.ByHash(hashes[2]), content.Latest()} {
					_, err := reader.Fetch(t.Context(), content.KindBlock, reference)
					if !errors.Is(err, client.ErrUnavailable) || !errors.Is(err, client.ErrLeaseExpired) ||
						!strings.Contains(err.Error(), "version 2 ended at") {
						t.Fatalf("%v: the error is %v, expected one that names lease 2", reference, err)
					}
				}
				measureFetch(t, reader, content.KindBlock, content.ByNumber(1))
				measureFetch(t, reader, content.KindBlock, content.ByHash(hashes[0]))
				for _, err := range reader.FetchRange(t.Context(), content.KindBlock, 0, 1) {
					testmesh.RequireNoError(t, err)
				}
				testmesh.RequireEqual(t, "rejected count", reader.GetStats().RejectedCount, 0)
			}
			publishLease(expiring.Renew(hashes[:2], commitmenttest.DefaultExpiry))
			for _, reader := range readers {
				testmesh.RequireNoError(t, fetchHeader(t, reader, 2))
			}
		})
	}
}

func TestBlockUnderTheRootNeedsNoQuorum(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		_, history := mesh.StartHolders(2, 4, 100)
		mesh.Config.Lease = mesh.Signers.Renew(history.Hashes, commitmenttest.DefaultExpiry).Network.Lease
		for _, reference := range []content.Reference{content.ByNumber(3), content.ByHash(history.Hashes[3])} {
			elapsed := measureFetch(t, newClient(t, mesh, client.Options{}), content.KindHeader, reference)
			testmesh.RequireEqual(t, "duration", elapsed, testmesh.RoundTrip)
		}
	})
}

func TestRepliesWithoutLeaseVersionAreNoQuorum(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		retired := mesh.Signers.WithoutLease()
		forgers := mesh.StartNodes(4, func(config *node.Config) {
			config.Network = new(*mesh.Config)
			config.Network.SetPolicy(retired.Network.Policy())
		})
		honest := mesh.StartNodes(1, nil)[0]
		mesh.SetFilter(func(datagram testmesh.Datagram) bool {
			for _, forger := range forgers {
				if datagram.From == honest.Address && datagram.To == forger.Address {
					return false
				}
			}
			return true
		})
		m := &splitMesh{Mesh: mesh, history: testmesh.NewLedger(t, mesh.Signers.Rotate(2), 4, 4, 100)}
		honest.StoreRecords(m.history.State, m.history.Records...)
		startGateway(mesh, retired, testmesh.NewLedger(t, retired, 6, 6, 200), forgers...)
		mesh.SetLink(honest.Address.Addr(), netsim.Config{RTT: 2 * farRoundTrip})
		for range newClientCount {
			m.requireRealHeader(t, newClient(t, mesh, client.Options{}))
		}
	})
}

func TestFileWithoutRootKeysIsRefused(t *testing.T) {
	config := commitmenttest.NewSigners(1).WithoutLease().Network
	config.EntryURLs = listEntryURLs(1)
	if _, err := client.New(config, client.Options{}); err == nil || !strings.Contains(err.Error(), "network init-root") {
		t.Errorf("the error is %v, expected one that names network init-root", err)
	}
	pinned, err := client.New(config, client.Options{PinnedRoot: &client.PinnedRoot{Size: 1}})
	testmesh.RequireNoError(t, err)
	testmesh.RequireNoError(t, pinned.Close())
}

func TestStateFileWithRotationsOpens(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		signers := mesh.Signers.Rotate(2)
		history := testmesh.NewLedger(t, signers, 4, 4, 100)
		startGateway(mesh, signers, history, mesh.StartNodes(3, nil)...)
		path := filepath.Join(t.TempDir(), "state")
		state, err := json.Marshal(map[string]any{
			"version": 2, "network_id": mesh.Config.ID,
			"nodes":            []any{map[string]any{"identity": mesh.Config.Bootnodes[0], "answered": true}},
			"signer_rotations": commitment.EncodeRotations(signers.Network.SignerRotations...),
		})
		testmesh.RequireNoError(t, errors.Join(err, os.WriteFile(path, state, 0o600)))
		mesh.Config.Bootnodes = nil
		testmesh.RequireNoError(t, fetchHeader(t, newClient(t, mesh, client.Options{StateFile: path}), 3))
	})
}

// A network gets new root keys and starts its versions again if the old keys have leaked or are lost.
func TestStoredLeaseOfReplacedRootKeysDoesNotStopAClient(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.StartHolders(3, 4, 100)
		replaced, _ := forgeLease(mesh)
		stored := replaced.RotateRoots(8).Network.Lease.Encode()
		directory := t.TempDir()
		options := client.Options{StateFile: filepath.Join(directory, "state"), LeaseFile: filepath.Join(directory, "lease")}
		state, err := json.Marshal(map[string]any{"version": 2, "network_id": mesh.Config.ID, "signer_lease": stored})
		testmesh.RequireNoError(t, errors.Join(err, os.WriteFile(options.StateFile, state, 0o600)))
		testmesh.RequireNoError(t, os.WriteFile(options.LeaseFile, stored, 0o600))
		mesh.PublishLease(mesh.Signers.Renew(nil, commitmenttest.DefaultExpiry).Network.Lease)

		reader := newClient(t, mesh, options)
		testmesh.RequireEqual(t, "first lease version", reader.GetPolicy().GetLeaseVersion(), 1)
		testmesh.RequireNoError(t, errors.Join(fetchHeader(t, reader, 3), reader.Close()))
		for _, restored := range []client.Options{{StateFile: options.StateFile}, {LeaseFile: options.LeaseFile}} {
			testmesh.RequireEqual(t, "stored lease version", newClient(t, mesh, restored).GetPolicy().GetLeaseVersion(), 2)
		}
	})
}
