package fetch_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func (f *fixture) requireNoBan() {
	f.t.Helper()
	testmesh.RequireEqual(f.t, "index of a banned seed", slices.IndexFunc(f.seeds, f.IsBanned), -1)
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one that contains %q", err, expected)
	}
}

func TestReplyWithUnknownFieldIsUsed(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 100)
		var fields []rlp.RawValue
		testmesh.RequireNoError(t, rlp.DecodeBytes(wire.Encode(f.newHolder().buildReply()), &fields))
		extended := append(fields, rlp.RawValue{1})
		f.seeds = append(f.seeds, mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) { request.Reply(extended) }}).Contact)
		f.requireBlock(wire.PurposeInteractive, 2*testmesh.RoundTrip)
		f.requireBans(0)
	})
}

func TestUnverifiableReplyIsRejectedWithoutBan(t *testing.T) {
	for expectedCause, modify := range map[string]func(*wire.GetReply, *fixture){
		"may lack a newer signer set": func(reply *wire.GetReply, f *fixture) {
			reply.Envelope.Checkpoint = commitmenttest.NewSigners(2).BuildCheckpoint(f.history.Hashes, nil).Encode()
		},
		"signatures do not match": func(reply *wire.GetReply, _ *fixture) { reply.Envelope.Checkpoint[20]++ },
		"may need an upgrade":     func(reply *wire.GetReply, _ *fixture) { reply.Envelope.Checkpoint[0] = math.MaxUint8 },
		"exceeds the limit":       func(reply *wire.GetReply, _ *fixture) { reply.Layout.PartSizes[1] = math.MaxUint32 },
	} {
		testmesh.RunSubtest(t, expectedCause, func(t *testing.T, mesh *testmesh.Mesh) {
			f := newFixture(t, mesh, 100)
			var requestCount atomic.Uint64
			unverifiable, honest := f.newHolder(), f.newHolder()
			unverifiable.modifyReply = func(reply *wire.GetReply) {
				requestCount.Add(1)
				modify(reply, f)
			}
			f.addSeeds(2, unverifiable)
			_, err := f.fetchBlock(content.ByNumber(0), wire.PurposeInteractive)
			f.requireNoBan()
			testmesh.RequireError(t, err, fetch.ErrUnavailable)
			requireErrorText(t, err, expectedCause)
			testmesh.RequireEqual(t, "request count", requestCount.Load(), 2)
			testmesh.RequireEqual(t, "rejected count", f.fetcher.RejectedCount.Load(), 2)

			honest.delay = time.Millisecond
			f.addSeeds(1, honest)
			f.requireBlock(wire.PurposeInteractive, 2*testmesh.RoundTrip)
		})
	}
}

func TestUnknownForkNeedsUpgradeForThatBlockAlone(t *testing.T) {
	for _, number := range []uint64{testmesh.UnknownReceiptLayoutNumber, testmesh.UnknownHeaderFormatNumber, testmesh.UnknownHeaderFieldNumber} {
		testmesh.RunSubtest(t, fmt.Sprint(number), func(t *testing.T, mesh *testmesh.Mesh) {
			f := newFixture(t, mesh, 0)
			f.history = testmesh.NewForkedLedger(t, mesh.Signers)
			for range 3 {
				f.seeds = append(f.seeds, mesh.StartPeer(testmesh.Script{OnRequest: f.history.AnswerGet}).Contact)
			}
			for _, reference := range []content.Reference{content.ByNumber(number), content.ByHash(f.history.Hashes[number]), content.Latest()} {
				start := time.Now()
				_, err := f.fetchBlock(reference, wire.PurposeInteractive)
				f.requireBans(0)
				requireErrorText(t, err, "upgrade required")
				if errors.Is(err, fetch.ErrUnavailable) || time.Since(start) > 3*testmesh.RoundTrip {
					t.Errorf("block %v: error is %v after %v, expected a prompt permanent error", reference, err, time.Since(start))
				}
			}
			f.requireBlock(wire.PurposeInteractive, 2*testmesh.RoundTrip)
		})
	}
}

func TestForgerCannotClaimUnknownFork(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 0)
		f.history = testmesh.NewForkedLedger(t, mesh.Signers)
		headerForger, receiptForger, honest := f.newHolder(), f.newHolder(), f.newHolder()
		headerForger.modifyReply = func(reply *wire.GetReply) {
			reply.Envelope.Header = f.history.Blocks[testmesh.UnknownHeaderFieldNumber].Header
		}
		receiptForger.modifyReply = func(reply *wire.GetReply) {
			block := f.history.Blocks[0]
			block.Receipts = f.history.Blocks[testmesh.UnknownReceiptLayoutNumber].Receipts
			includePayload(reply, record.FromBlock(0, block, nil))
		}
		honest.delay = time.Millisecond
		for _, script := range []behavior{headerForger, receiptForger, honest} {
			f.addSeeds(1, script)
		}
		f.requireBlock(wire.PurposeInteractive, 2*testmesh.RoundTrip)
		testmesh.RequireEqual(t, "ban of the header's forger", f.IsBanned(f.seeds[0]), true)
		testmesh.RequireEqual(t, "rejected count", f.fetcher.RejectedCount.Load(), 2)
	})
}

func TestUnderstatedSizeDelaysNoOtherDownload(t *testing.T) {
	// A bulk fetch asks one peer first, so the liar starts as its only holder.
	for purpose, maxLatency := range map[wire.Purpose]time.Duration{wire.PurposeInteractive: 3 * testmesh.RoundTrip, wire.PurposeBulk: time.Second} {
		testmesh.RunSubtest(t, fmt.Sprint("purpose ", purpose), func(t *testing.T, mesh *testmesh.Mesh) {
			f := newFixture(t, mesh, 200_000)
			var tailCount atomic.Int32
			liar := f.newSizeForger(32 * transport.FragmentSize)
			liar.modifyReply = func(reply *wire.GetReply) { reply.BacklogMilliseconds = 150 }
			// It sends the least that still resembles packet loss: a quarter of each range, just before the deadline.
			liar.sendRange = func(replier transport.Replier, chunks [][]byte) {
				if len(chunks) > 4 || tailCount.Add(1)%4 == 0 {
					time.Sleep(170 * time.Millisecond)
					first := len(chunks) * 3 / 4
					replier.ReplyFragments(first, len(chunks), slices.Concat(chunks[first:]...))
				}
			}
			f.addSeeds(1, liar)
			f.addSeeds(4, f.newHolder())
			start := time.Now()
			f.requireBlock(purpose, maxLatency)
			t.Log("latency:", time.Since(start))
			time.Sleep(time.Second) // The liar's last reply must end inside the test.
		})
	}
}

func TestDisputedSizeWastesLessThanThePayload(t *testing.T) {
	const dataSize = 30_000
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, dataSize)
		var wastedBytes atomic.Int64
		liar := f.newSizeForger(ledger.MaxPieceSize)
		liar.sendRange = func(_ transport.Replier, chunks [][]byte) { wastedBytes.Add(int64(len(slices.Concat(chunks...)))) }
		liar.delay = time.Millisecond
		f.addSeeds(1, liar)
		f.addSeeds(4, f.newHolder())
		f.requireBlock(wire.PurposeInteractive, 3*testmesh.RoundTrip)
		if wastedBytes.Load() > dataSize {
			t.Errorf("the liar was asked for %d bytes, expected at most %d", wastedBytes.Load(), dataSize)
		}
	})
}

func TestValidEncodingWithAnotherHoldersTagBansNoHonestHolder(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 0)
		f.history = testmesh.NewLedger(t, mesh.Signers, 1, 1, 200_000)
		_, body := f.history.Records[0].SplitPayload(content.KindBody)
		receiptsManifest, receipts := f.history.Records[0].SplitPayload(content.KindReceipts)
		newPaddedHolder := func(paddedBody []byte) behavior {
			script := f.newHolder()
			script.held = new(*script.held)
			script.held.Payload = slices.Concat(testmesh.EncodeWholeManifest(len(paddedBody), len(f.history.Blocks[0].Body)), receiptsManifest, paddedBody, receipts)
			return script
		}
		emptySkippableFrame := []byte{0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0}
		honest, attacker := newPaddedHolder(slices.Concat(body, emptySkippableFrame)), newPaddedHolder(slices.Concat(emptySkippableFrame, body))
		honest.delay = time.Millisecond
		attacker.modifyReply = func(reply *wire.GetReply) { reply.Layout = honest.buildReply().Layout }
		f.addSeeds(1, honest)
		f.addSeeds(1, attacker)
		f.requireBlock(wire.PurposeInteractive, time.Second)
		f.requireNoBan()
	})
}
