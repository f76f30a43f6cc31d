package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway/gatewaytest"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// ledgerServer is a gateway whose backend fetches from a ledger of 3 segmented blocks.
type ledgerServer struct {
	*gatewaytest.Server
	*testmesh.Ledger
	signers    *commitmenttest.Signers
	fetchCount atomic.Int32
	// beforeResult, if set, runs after the first segment of each fetch.
	beforeResult func(context.Context) error
}

func startLedgerServer(t *testing.T, hashCount int, beforeResult func(context.Context) error) *ledgerServer {
	s := &ledgerServer{signers: commitmenttest.NewSigners(1), beforeResult: beforeResult}
	s.Ledger = testmesh.NewSegmentedLedger(t, s.signers, hashCount, 3, 200_000)
	s.Server = (&gatewaytest.Server{Fetch: s.fetchReply}).Start(t)
	s.SetState(s.State)
	return s
}

func (s *ledgerServer) adoptState(state *commitment.State) {
	s.State = state
	s.SetState(state)
}

func (s *ledgerServer) fetchReply(ctx context.Context, key content.Key, onSegment func(fetch.Segment)) (*content.Reply, error) {
	s.fetchCount.Add(1)
	number, _ := key.Reference.Number()
	if hash, isByHash := key.Reference.Hash(); isByHash {
		number, _ = s.State.FindNumber(hash)
	}
	stored := s.Records[number]
	proof, err := s.State.ProveBlock(number, stored.TileProof)
	reply := &content.Reply{Payload: stored.GetPayload(key.Kind), Envelope: content.Envelope{
		Checkpoint: s.State.Checkpoint().Encode(), IsProven: true, Number: number, Proof: commitment.AppendHashes(nil, proof), Header: stored.Header,
	}}
	if manifest, _ := content.ParseManifest(key.Kind, reply.Payload); key.Kind != content.KindHeader {
		encoding := &fetch.Encoding{Envelope: reply.Envelope, Manifest: manifest, EncodedManifest: reply.Payload[:manifest.Size]}
		onSegment(fetch.Segment{Encoding: encoding, Compressed: reply.Payload[manifest.Size:][:manifest.Segments[0].Size]})
	}
	if s.beforeResult != nil {
		err = s.beforeResult(ctx)
	}
	return reply, err
}

// checkReply requires a reply that proves the current block at number with the current checkpoint.
func (s *ledgerServer) checkReply(t *testing.T, encoded []byte, kind content.Kind, number uint64) {
	t.Helper()
	reply, err := content.DecodeReply(encoded)
	testmesh.RequireNoError(t, err)
	piece, err := content.VerifyReply(content.TrustSigners(s.signers.Network.Policy()), content.Key{Kind: kind, Reference: content.ByNumber(number)}, reply)
	testmesh.RequireNoError(t, err)
	testmesh.RequireEqual(t, "header", piece.Header, s.Records[number].Header)
	testmesh.RequireEqual(t, "checkpoint", reply.Envelope.Checkpoint, s.State.Checkpoint().Encode())
}

// openResponse returns once the response's headers have arrived.
func (s *ledgerServer) openResponse(t *testing.T, path string) (body io.ReadCloser, cacheControl string) {
	response, err := http.Get(s.URL + path)
	testmesh.RequireNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	return response.Body, response.Header.Get("Cache-Control")
}

func (s *ledgerServer) readResponse(t *testing.T, path string) []byte {
	_, body, err := connectHTTP(t, s.Server)(t.Context(), path)
	testmesh.RequireNoError(t, err)
	return body
}

func TestRequestsShareOneStreamedFetchThatOutlivesItsInitiator(t *testing.T) {
	resumed := make(chan struct{})
	server := startLedgerServer(t, 3, func(ctx context.Context) error {
		<-resumed
		return ctx.Err()
	})
	initiator, _ := server.openResponse(t, "/v1/body/1")
	follower, _ := server.openResponse(t, "/v1/body/1")
	early := make([]byte, 30_000)
	_, err := io.ReadFull(follower, early)
	testmesh.RequireNoError(t, err)
	testmesh.RequireNoError(t, initiator.Close())
	server.readResponse(t, "/v1/ping")
	close(resumed)
	late, err := io.ReadAll(follower)
	testmesh.RequireNoError(t, err)
	server.checkReply(t, append(early, late...), content.KindBody, 1)
	server.checkReply(t, server.readResponse(t, "/v1/body/"+server.Hashes[1].Hex()), content.KindBody, 1)
	testmesh.RequireEqual(t, "fetch count", server.fetchCount.Load(), 1)
}

func TestFetchThatFailsMidwayTruncatesItsResponseAndIsNotCached(t *testing.T) {
	server := startLedgerServer(t, 3, func(context.Context) error { return fetch.ErrUnavailable })
	for name, connect := range connectors {
		if status, body, err := connect(t, server.Server)(t.Context(), "/v1/body/1"); err == nil && status != http.StatusGatewayTimeout {
			t.Errorf("%s: got status %d and a complete body of %d bytes", name, status, len(body))
		}
	}
	testmesh.RequireEqual(t, "fetch count", server.fetchCount.Load(), 2)
}

func TestResumedResponseOmitsLeadingSegments(t *testing.T) {
	server := startLedgerServer(t, 3, nil)
	payload := server.Records[0].GetPayload(content.KindBlock)
	manifest, err := content.ParseManifest(content.KindBlock, payload)
	testmesh.RequireNoError(t, err)
	for index, offset := range map[int]int{0: manifest.Size, 2: manifest.Segments[2].Offset, 1000: len(payload)} {
		reply, err := content.DecodeReply(server.readResponse(t, fmt.Sprint("/v1/block/0/from/", index)))
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "payload", string(reply.Payload) == string(payload[:manifest.Size])+string(payload[offset:]), true)
	}
}

func TestCachedPieceGetsTheCurrentCheckpointUnlessItWasReplaced(t *testing.T) {
	server := startLedgerServer(t, testmesh.LongLedgerSize, nil)
	for _, finalCount := range []int{testmesh.LongLedgerSize - 1, testmesh.LongLedgerSize} {
		server.adoptState(server.signers.BuildState(t, server.Hashes[:finalCount], nil))
		server.checkReply(t, server.readResponse(t, "/v1/receipts/0"), content.KindReceipts, 0)
	}
	testmesh.RequireEqual(t, "fetches of an old block", server.fetchCount.Swap(0), 1)
	for _, dataSize := range []int{10, 10, 20} {
		server.Records[2] = record.FromBlock(2, testmesh.NewBlock(t, 2, dataSize), nil)
		server.adoptState(server.signers.BuildState(t, server.Hashes[:2], []ledger.Hash{ledger.HashHeader(server.Records[2].Header)}))
		server.checkReply(t, server.readResponse(t, "/v1/body/2"), content.KindBody, 2)
	}
	testmesh.RequireEqual(t, "fetches of a pending block and its replacement", server.fetchCount.Load(), 2)
}

func TestCacheSizeBoundsTheCachedPieces(t *testing.T) {
	for cacheSize, expectedCount := range map[int]int32{0: 2, 1: 4} {
		server := startLedgerServer(t, testmesh.LongLedgerSize, nil)
		server.Server = (&gatewaytest.Server{Fetch: server.fetchReply, CacheSize: cacheSize}).Start(t)
		server.SetState(server.State)
		for _, path := range []string{"/v1/body/0", "/v1/body/1", "/v1/body/0", "/v1/body/1"} {
			server.readResponse(t, path)
		}
		testmesh.RequireEqual(t, "fetches", server.fetchCount.Load(), expectedCount)
	}
}

func TestOnlyFinalBlocksAreCacheableForLong(t *testing.T) {
	server := startLedgerServer(t, 3, nil)
	server.adoptState(server.signers.BuildState(t, server.Hashes[:1], server.Hashes[1:2]))
	for expected, paths := range map[string][]string{
		"public, max-age=86400":         {"/v1/body/0", "/v1/body/0", "/v1/header/0", "/v1/body/0/from/1"},
		"public, s-maxage=1, max-age=0": {"/v1/body/1", "/v1/body/1", "/v1/checkpoint", "/v1/head/0", "/v1/ping"},
		"no-store":                      {"/v1/header/2", "/v1/body/0/nonce/1", "/v1/peers", "/v1/unknown"},
	} {
		for _, path := range paths {
			_, actual := server.openResponse(t, path)
			testmesh.RequireEqual(t, "Cache-Control of "+path, actual, expected)
		}
	}
}

func TestHeadWaitsForANewerCheckpointAndItsHeader(t *testing.T) {
	const waiterCount = 20
	for name, connect := range connectors {
		t.Run(name, func(t *testing.T) {
			var hasReachedOwners atomic.Bool
			server := startLedgerServer(t, 3, func(context.Context) error {
				if hasReachedOwners.Swap(true) {
					return nil
				}
				return fetch.ErrNotYetAvailable
			})
			known := server.signers.BuildCheckpoint(server.Hashes[:2], nil)
			server.SetState(new(commitment.State))
			request, bodies := connect(t, server.Server), make([][]byte, waiterCount)
			var waiters sync.WaitGroup
			for index := range bodies {
				waiters.Go(func() { _, bodies[index], _ = request(t.Context(), fmt.Sprint("/v1/head/", known.Time)) })
			}
			testmesh.WaitUntil(t, time.Minute, "all requests wait", func() bool { return server.Gateway.RequestCount.Load() == waiterCount })
			server.SetState(server.State) // It is older than the known checkpoint.
			server.checkReply(t, server.readResponse(t, "/v1/head/0"), content.KindHeader, 2)
			server.adoptState(server.signers.BuildState(t, server.Hashes, nil))
			waiters.Wait()
			for _, body := range bodies {
				server.checkReply(t, body, content.KindHeader, 2)
			}
			testmesh.RequireEqual(t, "fetch count", server.fetchCount.Load(), 2)
		})
	}
}

// A client bans a gateway that answers a hash with another block.
func TestReplacementIsNotServedForTheReplacedHash(t *testing.T) {
	server := startLedgerServer(t, 3, nil)
	replacedHash := ledger.Hash{1}
	server.SetState(server.signers.BuildState(t, server.Hashes[:2], []ledger.Hash{replacedHash}))
	server.checkReply(t, server.readResponse(t, "/v1/header/2"), content.KindHeader, 2) // The holders are ahead of the gateway.
	server.SetState(server.State)
	server.readResponse(t, "/v1/header/"+replacedHash.Hex())
	testmesh.RequireEqual(t, "fetch count", server.fetchCount.Load(), 2)
}

func TestUnconfirmedBlockIsCachedBrieflyAndOnlyUntilItIsReplaced(t *testing.T) {
	server := startLedgerServer(t, 3, nil)
	path := "/v1/header/" + server.Hashes[2].Hex()
	server.adoptState(server.signers.BuildState(t, server.Hashes[:2], nil, server.Hashes[2]))
	for range 2 {
		_, cacheControl := server.openResponse(t, path)
		testmesh.RequireEqual(t, "Cache-Control", cacheControl, "public, s-maxage=1, max-age=0")
	}
	testmesh.RequireEqual(t, "fetch count", server.fetchCount.Load(), 1)
	server.SetState(server.signers.BuildState(t, server.Hashes[:2], nil, ledger.Hash{1}))
	server.readResponse(t, path)
	testmesh.RequireEqual(t, "fetch count after the replacement", server.fetchCount.Load(), 2)
}

func TestHoldersPaddingIsNeitherStreamedNorCached(t *testing.T) {
	original := startLedgerServer(t, 3, nil).Records[1]
	for name, padded := range testmesh.ListPaddedPayloads(t, original) {
		server := startLedgerServer(t, 3, func(context.Context) error {
			time.Sleep(50 * time.Millisecond) // A streamed response starts meanwhile.
			return nil
		})
		server.Records[1].Payload = padded
		for range 2 {
			reply, err := content.DecodeReply(server.readResponse(t, "/v1/body/1"))
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, name+": payload is the node's own", string(reply.Payload) == string(original.GetPayload(content.KindBody)), true)
		}
	}
}

func TestErrorStatusIsWrappedOnRequest(t *testing.T) {
	server := startLedgerServer(t, 3, func(context.Context) error { return fetch.ErrUnavailable })
	for path, expected := range map[string]string{"/v1/header/1/nonce/1": "504 ", "/v1/header/1/nonce/wrapped1": "203 504"} {
		response, err := http.Get(server.URL + path)
		testmesh.RequireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		testmesh.RequireNoError(t, errors.Join(err, response.Body.Close()))
		testmesh.RequireEqual(t, path, fmt.Sprintf("%d %s", response.StatusCode, response.Header.Get("Nuvola-Status")), expected)
		_, err = content.DecodeReply(body)
		testmesh.RequireNoError(t, err)
	}
}

func TestLocalPieceIsServedWithoutAFetch(t *testing.T) {
	holder := startLedgerServer(t, 3, nil)
	key := content.Key{Kind: content.KindBody, Reference: content.ByNumber(1)}
	local, err := holder.fetchReply(t.Context(), key, func(fetch.Segment) {})
	testmesh.RequireNoError(t, err)
	holder.Server = (&gatewaytest.Server{Fetch: holder.fetchReply, BuildLocalReply: func(requested content.Key) *content.Reply {
		if requested == key {
			return local
		}
		return nil
	}}).Start(t)
	holder.SetState(holder.State)
	holder.fetchCount.Store(0)
	holder.checkReply(t, holder.readResponse(t, "/v1/body/1"), content.KindBody, 1)
	testmesh.RequireEqual(t, "fetch count after a local piece", holder.fetchCount.Load(), 0)
	holder.checkReply(t, holder.readResponse(t, "/v1/body/2"), content.KindBody, 2)
	testmesh.RequireEqual(t, "fetch count after another piece", holder.fetchCount.Load(), 1)
}
