package fetch_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

var blockKey = content.Key{Kind: content.KindBlock}

// addHoldingNode makes a real node with block 0 the only seed.
func (f *fixture) addHoldingNode() {
	holder := f.mesh.StartNodes(2, nil)[0]
	holder.StoreRecords(f.history.State, f.history.Records[0])
	f.seeds = []wire.Contact{holder.Contact}
	time.Sleep(time.Minute) // The offer's connection closes.
}

// addSoleHoldingNode leaves a node that has no live peer to refer to.
func (f *fixture) addSoleHoldingNode() {
	f.addHoldingNode()
	f.mesh.Nodes[1].Stop()
	time.Sleep(time.Minute)
}

func (f *fixture) requireValidReply(result *fetch.Result) {
	f.t.Helper()
	piece, err := content.VerifyReply(f.fetcher.Anchor, blockKey, result.BuildReply(content.KindBlock))
	testmesh.RequireNoError(f.t, err)
	testmesh.RequireEqual(f.t, "block of the reply", piece.Block, f.history.Blocks[0])
}

func TestSegmentsAreDeliveredAsTheyVerify(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 500_000)
		f.addSeeds(3, f.newHolder())
		mesh.SetLink(mesh.Requester.Address.Addr(), netsim.Cellular)
		var arrivals []time.Duration
		streamed, start := make([]byte, len(f.history.Records[0].Payload)), time.Now()
		result, err := f.fetcher.Fetch(t.Context(), mesh.Requester.Endpoint, fetch.Request{Key: blockKey, OnSegment: func(segment fetch.Segment) {
			copy(streamed, segment.EncodedManifest)
			copy(streamed[segment.Manifest.Segments[segment.Index].Offset:], segment.Compressed)
			arrivals = append(arrivals, time.Since(start))
		}})
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "streamed payload", streamed, f.history.Records[0].Payload)
		testmesh.RequireEqual(t, "segment count", len(arrivals), len(buildLayout(f.history.Records[0]).PartSizes)-1)
		if f.requireValidReply(result); arrivals[0] > time.Since(start)/2 {
			t.Errorf("the first segment arrived after %v of %v", arrivals[0], time.Since(start))
		}
	})
}

// newReencodedHolder returns a holder whose first segment has other compressed bytes, as another compressor's would.
func (f *fixture) newReencodedHolder() behavior {
	holder, emptySkippableFrame := f.newHolder(), []byte{0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0}
	bodyManifest, body := holder.held.SplitPayload(content.KindBody)
	receiptsManifest, receipts := holder.held.SplitPayload(content.KindReceipts)
	var manifest struct {
		Entries    [][3]uint
		References rlp.RawValue
	}
	testmesh.RequireNoError(f.t, rlp.DecodeBytes(bodyManifest, &manifest))
	manifest.Entries[0][0] += uint(len(emptySkippableFrame))
	bodyManifest, _ = rlp.EncodeToBytes(manifest)
	holder.held = new(*holder.held)
	holder.held.Payload = slices.Concat(bodyManifest, receiptsManifest, emptySkippableFrame, body, receipts)
	return holder
}

func TestSegmentsOfDifferentEncodingsCombine(t *testing.T) {
	const dataSize = 600_000
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, dataSize)
		var sentSize atomic.Int64
		sendUpTo := func(limit int64) func(transport.Replier, [][]byte) {
			return func(replier transport.Replier, chunks [][]byte) {
				if sentSize.Load() < limit {
					sentSize.Add(int64(len(slices.Concat(chunks...))))
					sendChunks(replier, chunks)
				}
			}
		}
		first, second := f.newHolder(), f.newReencodedHolder()
		first.sendRange, second.sendRange = sendUpTo(dataSize*2/3), sendUpTo(dataSize*4/3)
		f.addSeeds(1, first)
		f.addSeeds(1, second)
		f.requireValidReply(f.requireBlock(wire.PurposeInteractive, time.Second))
		f.requireBans(0)
	})
}

func TestForgerOfManifestAloneIsBanned(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 200_000)
		forger, honest := f.newReencodedHolder(), f.newHolder()
		forger.modifyReply, honest.delay = func(reply *wire.GetReply) { reply.Layout = honest.buildReply().Layout }, time.Millisecond
		f.addSeeds(1, forger)
		f.addSeeds(2, honest)
		f.requireBlock(wire.PurposeInteractive, time.Second)
		f.requireBans(1)
	})
}

func TestReturningClientGetsPayloadWithFirstReply(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 30_000)
		f.addSoleHoldingNode()
		f.requireBlock(wire.PurposeInteractive, 3*testmesh.RoundTrip)
		time.Sleep(time.Minute)
		requestCount := mesh.Requester.Counters.SentRequests.Load()
		f.requireBlock(wire.PurposeInteractive, 2*testmesh.RoundTrip-time.Millisecond)
		testmesh.RequireEqual(t, "request count", mesh.Requester.Counters.SentRequests.Load()-requestCount, 1)
	})
}

func TestKnownCheckpointIsOmitted(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 100)
		f.addSoleHoldingNode()
		measureBytes := func() int {
			return testmesh.CountBytesTo(mesh.CaptureDatagrams(func() {
				f.requireValidReply(f.requireBlock(wire.PurposeInteractive, time.Second))
			}), mesh.Requester.Address)
		}
		if first, second, size := measureBytes(), measureBytes(), len(f.history.State.Checkpoint().Encode()); first-second < size {
			t.Errorf("the replies have %d and %d bytes, with a checkpoint of %d", first, second, size)
		}
	})
}

func TestOnlyProgressExtendsTheTimeout(t *testing.T) {
	for downlink, expected := range map[string]error{"0.3Mbit": nil, "0.02Mbit": context.DeadlineExceeded} {
		testmesh.RunSubtest(t, downlink, func(t *testing.T, mesh *testmesh.Mesh) {
			f, start := newFixture(t, mesh, 1_000_000), time.Now()
			f.addSeeds(1, f.newHolder())
			mesh.SetLink(mesh.Requester.Address.Addr(), netsim.MustParse("queue=1s,downlink="+downlink))
			_, err := f.fetcher.Fetch(t.Context(), mesh.Requester.Endpoint, fetch.Request{Key: blockKey, ProgressTimeout: fetchTimeout})
			testmesh.RequireError(t, err, expected)
			testmesh.RequireEqual(t, "extension", time.Since(start) > fetchTimeout, expected == nil)
		})
	}
}

func TestBusyRepliesAreNeitherSilenceNorForgery(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 100)
		for range 5 {
			f.seeds = append(f.seeds, mesh.StartPeer(testmesh.Script{OnRequest: (*transport.Request).ReplyBusy}).Contact)
		}
		f.addSeeds(1, f.newHolder())
		f.requireBlock(wire.PurposeInteractive, 4*testmesh.RoundTrip)
		f.requireBans(0)
	})
}
