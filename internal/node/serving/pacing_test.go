package serving_test

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// A range of two datagrams with the longest interval occupies a queue for a second, at almost no cost to its reader.
func TestSlowlyPacedRangesCannotSilenceANode(t *testing.T) {
	const hostCount, rangeCount = 3, 260
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		holder := mesh.StartNodes(2, nil)[0]
		history := testmesh.NewLedger(t, mesh.Signers, 1, 1, 50_000)
		holder.StoreRecords(history.State, history.Records...)
		request := wire.GetRange{
			Kind: content.KindBody, ID: history.Records[0].ID(), Spans: []wire.Span{{Size: transport.FragmentSize + 1}},
			Checksum:    sendGet(holder, content.KindBody, content.ByNumber(0)).Layout.Checksum,
			BurstLength: 1, BurstMicroseconds: math.MaxUint32,
		}
		var readers []*transport.Endpoint
		for index := range byte(hostCount) {
			reader := mesh.StartPeerAt(netip.AddrFrom4([4]byte{11, index, 0, 1}), testmesh.Script{}).Endpoint
			testmesh.RequireNoError(t, reader.Exchange(t.Context(), holder.Contact, new(wire.Get), new(wire.GetReply)))
			readers = append(readers, reader)
		}
		sendRanges := func() {
			for _, reader := range readers {
				for _, request.Purpose = range []wire.Purpose{wire.PurposeInteractive, wire.PurposeCache, wire.PurposeBulk} {
					call, err := reader.Start(holder.Contact, new(request), 0, func(transport.Fragment) {})
					testmesh.RequireNoError(t, err)
					call.Close()
				}
			}
		}
		for range rangeCount {
			sendRanges()
			time.Sleep(10 * time.Millisecond)
		}
		go func() {
			for range 100 {
				sendRanges()
				time.Sleep(100 * time.Millisecond)
			}
		}()
		defer time.Sleep(10 * time.Second)
		for range 10 {
			reply := new(wire.GetReply)
			timeouts := []time.Duration{2 * testmesh.RoundTrip}
			get := &wire.Get{Kind: content.KindBody}
			err := mesh.Requester.Endpoint.ExchangeWithTimeouts(t.Context(), holder.Contact, get, reply, 0, timeouts)
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "availability", reply.Availability, wire.AvailabilityHeld)
			time.Sleep(330 * time.Millisecond)
		}
	})
}
