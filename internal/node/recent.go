package node

import (
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/headers"
	"github.com/nuvola-mesh/nuvola/internal/node/serving"
	"github.com/nuvola-mesh/nuvola/internal/node/slots"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

// buildRecent builds the parts that keep the newest headers and the node's slot.
func (n *node) buildRecent() {
	n.recent = serving.Recent{
		RefreshPeers: n.prober.Refresh,
		Headers: headers.New(headers.Node{
			Endpoint: n.endpoint, Table: n.table, Uplink: n.uplink, GetState: n.archive.GetState,
			ReadStoredHeader: n.readStoredHeader, HasSpareCapacity: n.hasSpareCapacity,
		}),
		Slots: slots.New(slots.Node{
			PublicKey: n.self.PublicKey,
			Endpoint:  n.endpoint, Table: n.table, Directory: tableDirectory{n}, GetState: n.archive.GetState,
			IsStored:      n.archive.CanServe,
			IsOwned:       func(id content.ID) bool { return n.server.IsOwned(id) },
			GetUplinkRate: n.uplink.GetRate,
			IsInService: func() bool {
				return n.meter.GetService() == uplink.ServiceFull && !n.getFlags().Has(wire.FlagLeaving)
			},
		}),
	}
	n.recent.Runs = n.buildRuns()
	n.archive.OnWrite = func(stored *record.Record) {
		n.recent.Headers.ObserveRecord(stored)
		n.recent.Slots.ObserveRecord(stored)
		n.penalties.resolveDispute(stored.ID())
	}
}

// startRecent starts to fetch the newest headers and the blocks of the node's slot.
func (n *node) startRecent() {
	n.tasks.Go(func() { n.recent.Headers.Run(n.ctx) })
	n.tasks.Go(func() { n.recent.Slots.Run(n.ctx) })
	n.tasks.Go(func() { n.recent.Runs.Run(n.ctx) })
}

// readStoredHeader returns nil unless the node serves the block id from its disk.
func (n *node) readStoredHeader(id content.ID) []byte {
	if !n.archive.CanServe(id) {
		return nil
	}
	stored, err := n.archive.ReadHeader(id)
	if err != nil {
		return nil
	}
	return stored.Header
}

// addRecentMetrics registers the coverage of the recent headers and of the slot, and the cost of their distribution.
func (n *node) addRecentMetrics(
	addCounter func(name, help string, read func() uint64), addGauge func(name, help string, read func() float64),
) {
	recentHeaders, slot := n.recent.Headers, n.recent.Slots
	addGauge("nuvola_recent_headers", "Headers of the newest 8,000 blocks that the node has in memory.", func() float64 {
		heldCount, _ := recentHeaders.CountHeaders()
		return float64(heldCount)
	})
	addGauge("nuvola_recent_headers_missing", "Headers of the newest 8,000 blocks that the node lacks.", func() float64 {
		_, missingCount := recentHeaders.CountHeaders()
		return float64(missingCount)
	})
	addCounter("nuvola_recent_header_received_bytes_total", "Bytes of recent headers received from peers.",
		recentHeaders.ReceivedBytes.Load)
	addGauge("nuvola_slot_kept", "1 while the node keeps a slot.",
		func() float64 { return convertBool(slot.GetStart() != 0) })
	addGauge("nuvola_slot_blocks", "Recent blocks of its slot that the node has.",
		func() float64 { return float64(slot.GetUsage().HeldCount) })
	addGauge("nuvola_slot_blocks_missing", "Recent blocks of its slot that the node has yet to fetch.", func() float64 {
		return float64(slot.GetUsage().MissingCount)
	})
	addGauge("nuvola_slot_bytes", "Memory of the slot's blocks.",
		func() float64 { return float64(slot.GetUsage().MemorySize) })
	addCounter("nuvola_slot_received_bytes_total", "Payload bytes received for the slot.", slot.ReceivedBytes.Load)
	addCounter("nuvola_slot_stored_bytes_total", "Payload bytes of the blocks that entered the slot.",
		slot.StoredBytes.Load)
	addCounter("nuvola_slot_owner_fills_total", "Fills of the slot that turned to the block's owners.",
		slot.OwnerFillCount.Load)
	addCounter("nuvola_slot_failed_fills_total", "Fills of the slot that brought no block.", slot.FailedFillCount.Load)
}
