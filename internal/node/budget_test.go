package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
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
		var reply wire.GetReply
		holder.Exchange(&wire.Get{Kind: content.KindBlock, Credit: 50_000, ReferralCount: 8}, &reply)
		testmesh.RequireEqual(t, "announced size", reply.Layout.GetSize(), 0)
		testmesh.RequireEqual(t, "proven hash", reply.Envelope.Hash, history.Hashes[0][:])
		testmesh.RequireEqual(t, "referral", reply.Contacts, []wire.Contact{mesh.Nodes[1].Contact})
		rangeRequest := &wire.GetRange{ID: history.Records[0].ID(), Kind: content.KindBlock, Spans: []wire.Span{{Size: 1}}}
		testmesh.RequireError(t, mesh.Requester.Endpoint.Exchange(t.Context(), holder.Contact, rangeRequest, new(wire.GetReply)), transport.ErrBusy)
	})
}

func TestWithdrawnBootnodesStillRefer(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const limit, bootnodeCount, blockCount = 100_000_000, 3, 4
		nodes, history := mesh.StartHolders(bootnodeCount+8, blockCount, 10_000)
		for _, withdrawn := range nodes[:bootnodeCount] {
			withdrawn.Stop()
			usage := uplink.ComputeMaxUsage(limit, time.Now())
			usage.SentBytes -= limit * 15 / 1000
			opened := withdrawn.OpenStore()
			testmesh.RequireNoError(t, opened.WriteMetadata("upload", wire.Encode(&usage)))
			testmesh.RequireNoError(t, opened.Close())
			withdrawn.Config.MonthlyUpload = limit
			withdrawn.Start()
		}
		time.Sleep(10 * time.Second)
		networkFile, wrapSocket := *mesh.Config, mesh.NewSocketWrapper(mesh.AllocateHost())
		networkFile.Bootnodes = networkFile.Bootnodes[:bootnodeCount]

		wallet, err := client.New(&networkFile, client.Options{WrapSocket: wrapSocket})
		testmesh.RequireNoError(t, err)
		defer wallet.Close()
		piece, err := wallet.Fetch(t.Context(), content.KindBlock, content.ByNumber(1))
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "block", piece.Block, history.Blocks[1])

		auditor, err := audit.New(t.Context(), &networkFile, audit.Options{WrapSocket: wrapSocket})
		testmesh.RequireNoError(t, err)
		defer auditor.Close()
		if report, err := auditor.Audit(t.Context(), audit.Request{Last: blockCount - 1}); err != nil || !report.Passed {
			t.Errorf("the audit failed with error %v:\n%v", err, report)
		}

		for range 10_000 {
			call, err := mesh.Requester.Endpoint.Start(nodes[0].Contact, &wire.Get{ReferralCount: 8}, 0, func(transport.Fragment) {})
			testmesh.RequireNoError(t, err)
			time.Sleep(time.Millisecond)
			call.Close()
		}
		testmesh.RequireEqual(t, "leaving flag of a node that has spent only its referrals", nodes[0].FetchStatus().Flags.Has(wire.FlagLeaving), true)
	})
}

func TestMonthlyUploadIsSavedWithoutFreeSpace(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		holder := mesh.StartNodes(2, func(config *node.Config) { config.Cap, config.MonthlyUpload = node.MinCap, 100_000_000 })[0]
		history := testmesh.NewLedger(t, mesh.Signers, 1, 1, 100_000)
		holder.StoreRecords(history.State, history.Records...)
		// A foreign file that takes the whole cap keeps the store from creating files.
		foreignPath := filepath.Join(holder.Config.DataDirectory, "foreign")
		testmesh.RequireNoError(t, os.WriteFile(foreignPath, make([]byte, node.MinCap), 0o600))
		for range 40 {
			call, err := mesh.Requester.Endpoint.Start(holder.Contact, &wire.Get{Kind: content.KindBlock, Credit: 50_000}, 0, func(transport.Fragment) {})
			testmesh.RequireNoError(t, err)
			time.Sleep(200 * time.Millisecond)
			call.Close()
		}
		holder.Stop()
		testmesh.RequireNoError(t, os.Remove(foreignPath))

		opened := holder.OpenStore()
		defer opened.Close()
		encoded, err := opened.ReadMetadata("upload")
		testmesh.RequireNoError(t, err)
		var usage uplink.Usage
		testmesh.RequireNoError(t, wire.Decode(encoded, &usage))
		if counters, _ := mesh.GetLinkCounters(holder.Address.Addr()); usage.SentBytes < counters.OfferedBytes*9/10 {
			t.Errorf("the stored count is %d after %d sent bytes", usage.SentBytes, counters.OfferedBytes)
		}
	})
}

func TestFirstMonthlyUploadWithoutFreeSpaceStillServes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(2, useMinCap), testmesh.NewLedger(t, mesh.Signers, 1, 1, 100_000)
		nodes[0].StoreRecords(history.State, history.Records...)
		nodes[0].Stop()
		nodes[0].Config.MonthlyUpload = 300e9
		restartWithoutSpace(t, nodes[0])
		time.Sleep(10 * time.Second)
		nodes[1].Stop()
		wallet, err := client.New(mesh.Config, client.Options{WrapSocket: mesh.NewSocketWrapper(mesh.AllocateHost())})
		testmesh.RequireNoError(t, err)
		defer wallet.Close()
		piece, err := wallet.Fetch(t.Context(), content.KindBlock, content.ByNumber(0))
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "block", piece.Block, history.Blocks[0])
	})
}
