package fetch_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const fetchTimeout = 10 * time.Second

// fixture is a fetcher, and its directory, which lists seeds in a fixed order.
type fixture struct {
	*routing.ContactCache
	t       *testing.T
	mesh    *testmesh.Mesh
	history *testmesh.Ledger
	fetcher *fetch.Fetcher
	seeds   []wire.Contact
	// onStep, if set, traces the fetch of requireVerdict.
	onStep func(fetch.TraceEvent)
}

func newFixture(t *testing.T, mesh *testmesh.Mesh, dataSize int) *fixture {
	f := &fixture{ContactCache: routing.NewContactCache(nil), t: t, mesh: mesh, history: testmesh.NewSegmentedLedger(t, mesh.Signers, 2, 2, dataSize)}
	f.fetcher = &fetch.Fetcher{Directory: f, Anchor: content.TrustSigners(mesh.Config.Policy()), Now: time.Now}
	return f
}

func (f *fixture) FindClosest(uint64, int) []wire.Contact { return slices.Clone(f.seeds) }
func (f *fixture) SampleContacts(int) []wire.Contact      { return slices.Clone(f.seeds) }

// behavior is the script of a peer. The zero value is a dead peer.
type behavior struct {
	state *commitment.State
	// held is the record with which the peer answers every request, or nil.
	held        *record.Record
	delay       time.Duration
	modifyReply func(*wire.GetReply)
	sendRange   func(replier transport.Replier, chunks [][]byte)
}

func (f *fixture) newHolder() behavior {
	return behavior{state: f.history.State, held: f.history.Records[0], sendRange: sendChunks}
}

// newSizeForger returns a holder with a valid manifest that claims one body segment of size bytes.
func (f *fixture) newSizeForger(size int) behavior {
	forger := f.newHolder()
	receiptsManifest, _ := forger.held.SplitPayload(content.KindReceipts)
	forger.held = new(*forger.held)
	forger.held.Payload = slices.Concat(testmesh.EncodeWholeManifest(size, size), receiptsManifest)
	return forger
}

func sendChunks(replier transport.Replier, chunks [][]byte) {
	replier.ReplyFragments(0, len(chunks), slices.Concat(chunks...))
}

func (b behavior) buildReply() *wire.GetReply {
	reply := &wire.GetReply{Envelope: content.Envelope{Checkpoint: b.state.Checkpoint().Encode()}}
	if envelope := &reply.Envelope; b.held != nil {
		proof, _ := b.state.ProveBlock(b.held.Number, nil)
		envelope.IsProven, envelope.Number, envelope.Header, envelope.Proof = true, b.held.Number, b.held.Header, commitment.AppendHashes(nil, proof)
		reply.Availability, reply.Layout = wire.AvailabilityHeld, buildLayout(b.held)
		if reply.Layout.GetSize() < transport.FragmentSize {
			reply.Payload = b.held.Payload
		}
	}
	if b.modifyReply != nil {
		b.modifyReply(reply)
	}
	return reply
}

func buildLayout(source *record.Record) wire.PayloadLayout {
	manifest, err := content.ParseManifest(content.KindBlock, source.Payload)
	if err != nil {
		return wire.PayloadLayout{}
	}
	return wire.NewPayloadLayout(manifest, source.Payload)
}

func includePayload(reply *wire.GetReply, source *record.Record) {
	reply.Layout, reply.Payload = buildLayout(source), source.Payload
}

func (b behavior) answerRequest(request *transport.Request) {
	time.Sleep(b.delay)
	switch message := request.Message.(type) {
	case *wire.Get:
		request.Reply(b.buildReply())
	case *wire.GetRange:
		if len(message.Spans) == 0 {
			return // A cancellation has no reply.
		}
		data := message.JoinSpans(func(start, end int) []byte {
			return slices.Concat(b.held.Payload[min(start, len(b.held.Payload)):], make([]byte, end-start))[:end-start]
		})
		b.sendRange(request, slices.Collect(slices.Chunk(data, transport.FragmentSize)))
	}
}

func (f *fixture) startPeers(count int, script behavior) (contacts []wire.Contact) {
	for range count {
		contacts = append(contacts, f.mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
			if script.state != nil {
				go script.answerRequest(request)
			}
		}}).Contact)
	}
	return contacts
}

func (f *fixture) addSeeds(count int, script behavior) {
	f.seeds = append(f.seeds, f.startPeers(count, script)...)
}

func (f *fixture) addReferrer(delay time.Duration, contacts []wire.Contact) {
	f.addSeeds(1, behavior{state: f.history.State, delay: delay, modifyReply: func(reply *wire.GetReply) { reply.Contacts = contacts }})
}

func (f *fixture) fetchBlock(reference content.Reference, purpose wire.Purpose) (*fetch.Result, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), fetchTimeout)
	defer cancel()
	return f.fetcher.Fetch(ctx, f.mesh.Requester.Endpoint, fetch.Request{Key: content.Key{Kind: content.KindBlock, Reference: reference}, Purpose: purpose})
}

// requireBlock requires that block 0 arrives within maxLatency of virtual time.
func (f *fixture) requireBlock(purpose wire.Purpose, maxLatency time.Duration) *fetch.Result {
	f.t.Helper()
	start := time.Now()
	result, err := f.fetchBlock(content.ByNumber(0), purpose)
	testmesh.RequireNoError(f.t, err)
	testmesh.RequireEqual(f.t, "block", result.Block, f.history.Blocks[0])
	if time.Since(start) > maxLatency {
		f.t.Errorf("the fetch took %v, expected at most %v", time.Since(start), maxLatency)
	}
	return result
}

// requireFailure requires an error that matches exactly the expected ones of the package's errors.
func (f *fixture) requireFailure(reference content.Reference, expected ...error) {
	f.t.Helper()
	_, err := f.fetchBlock(reference, wire.PurposeInteractive)
	for _, candidate := range []error{fetch.ErrNotYetAvailable, fetch.ErrUnavailable, fetch.ErrNotFound} {
		if errors.Is(err, candidate) != slices.Contains(expected, candidate) {
			f.t.Fatalf("block %v: error is %v, expected %v", reference, err, expected)
		}
	}
}

// requireBans requires that exactly the first bannedCount seeds are banned and counted.
func (f *fixture) requireBans(bannedCount int) {
	f.t.Helper()
	for index, seed := range f.seeds {
		testmesh.RequireEqual(f.t, fmt.Sprintf("ban of seed %d", index), f.IsBanned(seed), index < bannedCount)
	}
	testmesh.RequireEqual(f.t, "rejected count", f.fetcher.RejectedCount.Load(), uint64(bannedCount))
}

func (*fixture) ReportReferral([]wire.Contact) {}
