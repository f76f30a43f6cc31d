package repair_test

import (
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// reportReplacer replaces the failure report of a Pong.
type reportReplacer struct {
	transport.Replier
	report wire.FailureReport
}

func (r reportReplacer) Reply(message any) {
	if pong, isPong := message.(*wire.Pong); isPong {
		pong.Failures = r.report
	}
	r.Replier.Reply(message)
}

// replaceReports makes every Ping that a node receives, and every Pong that it sends, carry the result of getReport.
func replaceReports(getReport func() wire.FailureReport) func(transport.Handler, ed25519.PrivateKey) transport.Handler {
	return interceptRequests(func(request *transport.Request, next transport.Handler) {
		if ping, isPing := request.Message.(*wire.Ping); isPing && ping.Sender != nil {
			ping.Suspect = 0
			ping.Failures = getReport()
			request.Replier = reportReplacer{request.Replier, ping.Failures}
		}
		next.HandleRequest(request)
	})
}

// The closest holder of a record fails every 2 minutes, until all its first holders are gone.
func TestTrickleOfFailuresIsRepairedWithoutTrueReports(t *testing.T) {
	const nodeCount, targetCopies = 26, 10
	for name, namesSurvivors := range map[string]bool{"withheld reports": false, "false reports": true} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			mesh.Config.TargetCopies = targetCopies
			var report atomic.Pointer[wire.FailureReport]
			report.Store(new(wire.FailureReport))
			nodes := mesh.StartNodes(nodeCount, func(config *node.Config) {
				config.WrapHandler = replaceReports(func() wire.FailureReport { return *report.Load() })
			})
			history := testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
			block := history.Records[0]
			sortByDistance(nodes, block)
			survivors := nodes[targetCopies:]
			if namesSurvivors {
				var named wire.FailureReport
				for _, survivor := range survivors {
					named = named.AppendPosition(survivor.Position)
				}
				report.Store(&named)
			}
			nodes[0].StoreRecords(history.State, block)
			waitForCopies(t, time.Minute, nodes[:targetCopies], targetCopies, block)
			for index, failed := range nodes[:targetCopies] {
				failed.Stop()
				time.Sleep(2 * time.Minute)
				if copyCount := testmesh.CountCopies(nodes[index+1:], block)[0]; copyCount < network.SavedCopies {
					t.Fatalf("%d copies after %d failures, expected %d", copyCount, index+1, network.SavedCopies)
				}
			}
			for _, survivor := range survivors {
				listingCount := testmesh.CountListings(survivors, survivor.Contact)
				testmesh.RequireEqual(t, "listings of a live node", listingCount, len(survivors)-1)
			}
		})
	}
}
