package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// The peers answer after 1.5 s, and lack the 5 unconfirmed blocks and the newest committed one.
func TestSkippedBlocksDoNotRestartTheTimeoutOfLatest(t *testing.T) {
	const maxDuration = fetchTimeout + 4*time.Second // The checkpoint's fetch comes first.
	for routeName, openRoute := range routeOpeners {
		for _, confirmations := range []uint64{0, commitment.PendingConfirmations} {
			testmesh.RunSubtest(t, fmt.Sprintf("%s, %d confirmations", routeName, confirmations), func(t *testing.T, mesh *testmesh.Mesh) {
				f := newVerdictFixture(t, mesh)
				route, start := openRoute(f, []peerGroup{{Count: 3, Final: 5, Pending: 5, Unconfirmed: 5, Missing: 1, DelayMs: 1500}}), time.Now()
				f.requireVerdict(route, verdictCase{Request: "latest", Confirmations: &confirmations, Outcome: "timeout"})
				if duration := time.Since(start); duration > maxDuration {
					t.Errorf("the fetch failed after %v, expected at most %v", duration, maxDuration)
				}
			})
		}
	}
}
