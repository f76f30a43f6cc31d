package routing

import (
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

func TestNearRadiusIsBelievedOnlyInsideNeighborhood(t *testing.T) {
	table, neighbor, distant := NewTable(0, testLimits), newContactAt(1<<54), newContactAt(1<<63)
	for index := range uint64(2 * MinNeighborhoodSize) {
		table.RecordAnswer(newContactAt(index<<54), wire.Status{}, startTime)
	}
	if peer, _ := table.GetPeer(neighbor); peer.MayHaveNearCopy(neighbor.Position) {
		t.Error("a peer without a near radius may have a near copy")
	}
	claimed := wire.Status{NearRadius: placement.MaxRadius}
	for _, contact := range []wire.Contact{neighbor, distant} {
		if !table.NeedsProbe(contact, &claimed, startTime) {
			t.Errorf("peer %x needs no probe before its answer", contact.Position)
		}
		if table.RecordAnswer(contact, claimed, startTime); table.NeedsProbe(contact, &claimed, startTime) {
			t.Errorf("peer %x earns a second probe with the same near radius", contact.Position)
		}
		peer, _ := table.GetPeer(contact)
		if peer.MayHaveNearCopy(1) != (contact == neighbor) || peer.MayHaveNearCopy(1<<63+1) {
			t.Errorf("peer %x has the near radius %x at depth %d", contact.Position, peer.Status.NearRadius, table.GetDepth())
		}
	}
}
