package routing_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestSilentContactIsSkippedForAsLongAsItHasBeenSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		contact := wire.NewContact([32]byte{1}, netip.MustParseAddrPort("10.0.0.1:1"))
		contacts := routing.NewContactCache([]wire.Contact{contact})
		for range 2 {
			for _, seconds := range []time.Duration{5, 5, 10, 20, 40, 80, 120} {
				contacts.ReportSilence(contact)
				time.Sleep(seconds*time.Second - time.Millisecond)
				testmesh.RequireEqual(t, "contact count during the skip", len(contacts.FindClosest(0, 1)), 0)
				time.Sleep(time.Millisecond)
				testmesh.RequireEqual(t, "contact count after it", len(contacts.FindClosest(0, 1)), 1)
			}
			contacts.ReportAnswer(contact)
		}
	})
}
