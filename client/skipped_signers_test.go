package client_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// The client goes from lease 1 to lease 3, so it never learns the signers of the nodes' checkpoint.
func TestCheckpointOfSkippedSignersIsNoRejection(t *testing.T) {
	for name, isUDPBlocked := range map[string]bool{"UDP": false, "HTTPS": true} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			entries := startEntryNodes(t, mesh)
			entries.isUDPBlocked.Store(isUDPBlocked)
			mesh.Config.EntryURLs = mesh.Config.EntryURLs[:3] // The last one is a forger.
			skipped := mesh.Signers.Rotate(2)
			current := skipped.Rotate(3)
			entries.history.State = skipped.BuildState(t, entries.history.Hashes, nil)
			mesh.Nodes[0].StoreRecords(entries.history.State)
			waitForState(t, entries.history.State, 5*time.Second, mesh.Nodes...)
			mesh.PublishLease(current.Network.Lease)
			testmesh.RequireNoError(t, entries.signers.AdoptLease(current.Network.Lease.Encode()))

			reader := entries.newClient(t, mesh)
			_, err := reader.FetchCheckpoint(t.Context())
			testmesh.RequireError(t, err, client.ErrUnavailable)
			testmesh.RequireEqual(t, "lease version", reader.GetPolicy().GetLeaseVersion(), 3)
			testmesh.RequireEqual(t, "rejected count", reader.GetStats().RejectedCount, 0)

			entries.history.State = current.BuildState(t, entries.history.Hashes, nil)
			mesh.Nodes[0].StoreRecords(entries.history.State)
			waitForState(t, entries.history.State, 5*time.Second, mesh.Nodes...)
			testmesh.RequireNoError(t, fetchHeader(t, reader, 1))
		})
	}
}
