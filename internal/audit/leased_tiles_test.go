package audit_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestAuditFetchesOldTilesUnderExpiredLease(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const blockCount = 3
		history := testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, blockCount, 100)
		for _, holder := range mesh.StartNodes(network.SavedCopies, nil) {
			holder.StoreRecordsBesideRepair(history.State, append(history.Records, history.GetTile(0))...)
		}
		mesh.PublishLease(mesh.Signers.Renew(history.Hashes, time.Now().Add(time.Minute)).Network.Lease)
		time.Sleep(2 * time.Minute)
		options := audit.Options{WrapSocket: mesh.NewSocketWrapper(mesh.AllocateHost())}
		auditor, err := audit.New(t.Context(), mesh.Config, options)
		testmesh.RequireNoError(t, err)
		defer auditor.Close()
		report, err := auditor.Audit(t.Context(), audit.Request{Last: blockCount - 1})
		if err != nil || !report.Passed || !report.LeaseExpired || report.TilesChecked != 1 {
			t.Errorf("got error %v, expected a pass with 1 tile; report:\n%v", err, report)
		}
	})
}
