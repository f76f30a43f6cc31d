package node_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

func TestMonthlyUploadShedsReadsAndKeepsCopy(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const limit = 100_000_000 // The clock starts on 1 January, when 12% of it is available.
		holder := mesh.StartNodes(2, func(config *node.Config) { config.MonthlyUpload = limit })[0]
		history := testmesh.NewLedger(t, mesh.Signers, 1, 1, 100_000)
		holder.StoreRecords(history.State, history.Records...)
		sendRequests := func(request wire.Request, count int, interval time.Duration) {
			for range count {
				call, err := mesh.Requester.Endpoint.Start(holder.Contact, request, 0, func(transport.Fragment) {})
				testmesh.RequireNoError(t, err)
				time.Sleep(interval)
				call.Close()
			}
		}
		countSentBytes := func() uint64 {
			counters, _ := mesh.GetLinkCounters(holder.Address.Addr())
			return counters.OfferedBytes
		}
		for _, phase := range []struct {
			purpose           wire.Purpose
			expectedMegabytes uint64
		}{{wire.PurposeBulk, 4}, {wire.PurposeInteractive, 8}, {wire.PurposeInteractive, 8}} {
			sendRequests(&wire.Get{Kind: content.KindBlock, Purpose: phase.purpose, Credit: 50_000}, 300, 50*time.Millisecond)
			testmesh.RequireEqual(t, "megabytes sent", countSentBytes()/1e6, phase.expectedMegabytes)
			holder.StoreRecords(history.State, history.Records...) // The node still confirms its copy.
			holder.Stop()
			holder.Start()
			time.Sleep(10 * time.Second)
			holder.WaitUntilReady()
		}

		sendRequests(new(wire.GetState), 15_000, time.Millisecond)
		if allowed := uplink.ComputeMaxUsage(limit, time.Now()).SentBytes; countSentBytes() > allowed {
			t.Errorf("%d bytes were sent, expected at most %d", countSentBytes(), allowed)
		}
		holder.Stop()
		time.Sleep(time.Hour)
		holder.Start()
		holder.WaitUntilReady()
		testmesh.RequireEqual(t, "leaving flag", holder.FetchStatus().Flags.Has(wire.FlagLeaving), true)
		testmesh.RequireError(t, mesh.Requester.Endpoint.Exchange(t.Context(), holder.Contact, new(wire.Get), new(wire.GetReply)), transport.ErrBusy)
	})
}
