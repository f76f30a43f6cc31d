package replication_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const (
	confirmed = replication.OutcomeConfirmed
	declined  = replication.OutcomeDeclined
	retry     = replication.OutcomeRetry
)

// fixture is an empty receiver behind a real transport.
type fixture struct {
	t        *testing.T
	mesh     *testmesh.Mesh
	history  *testmesh.Ledger
	archive  *replication.Archive
	receiver *replication.Receiver
	contact  wire.Contact
	flags    atomic.Uint32
	// results receives the result of each ReceiveOffer.
	results chan error
}

func newFixture(t *testing.T, mesh *testmesh.Mesh, capBytes int64, blockCount int) *fixture {
	f := &fixture{
		t: t, mesh: mesh, archive: mesh.OpenArchive(capBytes, new(commitment.State)), results: make(chan error, 32),
		history: testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, blockCount, 20_000),
	}
	receiver := replication.NewReceiver(f.archive, mesh.Config.ID, func() wire.Status {
		return wire.Status{Flags: wire.Flags(f.flags.Load()), Version: wire.NewVersion(f.archive.GetState().Version())}
	})
	f.receiver = receiver
	f.contact = mesh.StartPeer(testmesh.Script{
		PrivateKey: f.archive.PrivateKey(),
		OnRequest: func(request *transport.Request) {
			request.Reply(receiver.AnswerChallenge(request.Message.(*wire.Challenge), request.From))
		},
		OnStream: func(request wire.Request, stream transport.Stream) {
			f.results <- receiver.ReceiveOffer(request.(*wire.Offer), transport.EnforceProgress(t.Context(), stream, nil))
		},
	}).Contact
	return f
}

func (f *fixture) offerItems(isPublished bool, items []replication.Item) []replication.Outcome {
	f.t.Helper()
	result, err := f.mesh.Requester.Offer(f.t.Context(), f.contact, f.history.State, items, isPublished)
	testmesh.RequireNoError(f.t, err)
	return result.Outcomes
}

// checkOffer offers one leading block for each expected outcome.
func (f *fixture) checkOffer(expected ...replication.Outcome) {
	f.t.Helper()
	testmesh.RequireEqual(f.t, "offer result", f.offerItems(true, testmesh.NewItems(f.history.Records[:len(expected)]...)), expected)
}

func (f *fixture) checkChallenge(expected ...replication.Outcome) {
	f.t.Helper()
	result, err := replication.Challenge(f.t.Context(), f.mesh.Requester.Endpoint, f.contact, testmesh.NewItems(f.history.Records[:len(expected)]...))
	testmesh.RequireNoError(f.t, err)
	testmesh.RequireEqual(f.t, "challenge result", result.Outcomes, expected)
}

// startIdleOffer offers item from another peer, which never sends the record.
func (f *fixture) startIdleOffer(item wire.OfferItem) {
	stream, err := f.mesh.StartPeer(testmesh.Script{}).Streams.Open(f.t.Context(), f.contact, &wire.Offer{Items: []wire.OfferItem{item}})
	testmesh.RequireNoError(f.t, err)
	testmesh.RequireNoError(f.t, wire.ReadMessage(stream, wire.MaxControlFrameSize, new(wire.OfferReply)))
}

// replacedItem announces one record and sends other bytes.
type replacedItem struct {
	replication.Item
	encoded []byte
}

func (i replacedItem) ReadEncoded() ([]byte, error) { return i.encoded, nil }

func TestOfferStoresRecordsWithTheirState(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, testmesh.DefaultCap, 2)
		items := testmesh.NewItems(f.history.Records[0], f.history.Records[1], f.history.GetTile(0))
		items[1] = replacedItem{items[1], nil} // The sender has lost this record.
		testmesh.RequireEqual(t, "offer result", f.offerItems(false, items), []replication.Outcome{confirmed, declined, confirmed})
		f.checkChallenge(confirmed, declined)

		reloaded := statesync.NewKeeper(mesh.Config.Policy(), f.archive.Store, nil)
		testmesh.RequireNoError(t, reloaded.Load())
		testmesh.RequireEqual(t, "stored version", reloaded.GetState().Version(), f.history.State.Version())
		if byteCount := testmesh.CountBytesTo(mesh.CaptureDatagrams(func() { f.checkOffer(confirmed) }), f.contact.Address); byteCount > 5000 {
			t.Errorf("an offer of a held record took %d bytes", byteCount)
		}
	})
}

func TestForgedOfferKeepsOnlyVerifiedRecords(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, testmesh.DefaultCap, 3)
		items, corrupted := testmesh.NewItems(f.history.Records...), f.history.Records[1].Encode()
		corrupted[len(corrupted)/2]++
		requireRejection := func(isForged bool) {
			t.Helper()
			err := <-f.results
			testmesh.RequireError(t, err, replication.ErrRejected)
			testmesh.RequireEqual(t, "proof of forgery in "+err.Error(), errors.Is(err, content.ErrForged), isForged)
		}
		for _, forged := range [][]byte{corrupted, corrupted[:100], f.history.Records[0].Encode()} {
			if _, err := mesh.Requester.Offer(t.Context(), f.contact, f.history.State, []replication.Item{items[2], replacedItem{items[1], forged}}, true); err == nil {
				t.Error("a forged offer was confirmed")
			}
			requireRejection(len(forged) > 100) // A record that does not decode may have a newer format.
			f.checkChallenge(declined, declined, confirmed)
		}
		_, _ = mesh.Requester.Offer(t.Context(), f.contact, commitmenttest.NewSigners(2).BuildState(t, f.history.Hashes, nil), nil, true)
		requireRejection(false)
		testmesh.RequireEqual(t, "version", f.archive.GetState().Version(), f.history.State.Version())
	})
}

func TestHeldRecordIsNotConfirmedWhileSyncingLeavingOrOutsideRadius(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, testmesh.DefaultCap, 2)
		f.checkOffer(confirmed)
		for flags, expected := range map[wire.Flags]replication.Outcome{wire.FlagSyncing: retry, wire.FlagLeaving: declined} {
			f.flags.Store(uint32(flags))
			f.checkOffer(expected, expected)
			f.checkChallenge(expected)
		}
		f.flags.Store(0)
		distance := f.archive.GetDistance(f.history.Records[0].ID().Position())
		for radius, expected := range map[uint64]replication.Outcome{distance: confirmed, distance - 1: declined} {
			testmesh.RequireNoError(t, f.archive.SetRadius(radius))
			f.checkOffer(expected)
			f.checkChallenge(expected)
		}
		testmesh.RequireEqual(t, "record count", f.archive.GetUsage().RecordCount, 1)
	})
}

func TestOnlyLowRanksUseReserve(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, store.MinCap, 100)
		for _, rank := range []uint8{8, 7} {
			items := testmesh.NewItems(f.history.Records...)
			for index, item := range items {
				items[index] = replication.RankItem(item, rank)
			}
			var outcomes []replication.Outcome
			for range 4 { // Each offer packs its records, which makes room for some of the postponed ones.
				outcomes = f.offerItems(true, items)
			}
			testmesh.RequireEqual(t, "index of the first postponed record", slices.Index(outcomes, retry), -1)
			testmesh.RequireEqual(t, "index of the first declined record", slices.Index(outcomes, declined), f.archive.GetUsage().RecordCount)
			if fill := f.archive.GetFill(); fill.Used == 0 || fill.Used > fill.Capacity || fill.HasRoom(0, placement.PriorityOptional) != (rank == 8) {
				t.Fatalf("fill is %+v after an offer of rank %d", fill, rank)
			}
		}
	})
}

func TestOfferDeclinesNoRecordThatFits(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, store.MinCap, 100)
		items := testmesh.NewItems(f.history.Records...)
		firstOutcomes := f.offerItems(true, items)
		for range 5 {
			f.offerItems(true, items)
		}
		if recordCount := f.archive.GetUsage().RecordCount; recordCount == 0 || slices.Contains(firstOutcomes[:recordCount], declined) {
			t.Errorf("the first offer has the outcomes %v, although %d records fit", firstOutcomes, recordCount)
		}
	})
}

func TestStalledSenderDelaysOnlyItsRecord(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, testmesh.DefaultCap, 2)
		f.startIdleOffer(testmesh.NewItems(f.history.Records[0])[0].Describe())
		f.checkOffer(retry, confirmed)
		time.Sleep(6 * time.Second)
		f.checkOffer(confirmed, confirmed)
	})
}

func TestChallengeRejectsCopiedAndStaleProofs(t *testing.T) {
	for variant, expected := range map[string]error{"correct": nil, "copied": record.ErrInvalidConfirmation, "stale": record.ErrInvalidConfirmation} {
		testmesh.RunSubtest(t, variant, func(t *testing.T, mesh *testmesh.Mesh) {
			block, key := testmesh.NewBlock(t, 0, 10), mesh.Requester.PrivateKey
			peer := mesh.StartPeer(testmesh.Script{PrivateKey: key, OnRequest: func(request *transport.Request) {
				challenge, canonical := request.Message.(*wire.Challenge), record.GetCanonicalBlock(block)
				proof := map[string][]byte{
					"correct": canonical.ProveStorage(challenge.Nonce, mesh.Requester.ID()),
					"copied":  canonical.ProveStorage(challenge.Nonce, content.ID{}),
					"stale":   canonical.ProveStorage(wire.Nonce{}, mesh.Requester.ID()),
				}[variant]
				request.Reply(record.SignConfirmation(key, mesh.Config.ID, wire.Status{}, challenge, [][]byte{proof}))
			}})
			_, err := replication.Challenge(t.Context(), mesh.Requester.Endpoint, peer.Contact, testmesh.NewItems(record.FromBlock(0, block, nil)))
			testmesh.RequireError(t, err, expected)
		})
	}
}

func TestIdleOfferDoesNotBlockOthers(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, testmesh.DefaultCap, 1)
		f.startIdleOffer(wire.OfferItem{ID: content.ID{1}, Size: wire.MaxRecordSize})
		f.checkOffer(confirmed)
	})
}
