package serving_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

func sendGet(asked *testmesh.Node, kind content.Kind, reference content.Reference) *wire.GetReply {
	request, reply := wire.NewGet(content.Key{Kind: kind, Reference: reference}), new(wire.GetReply)
	request.ReferralCount = 8
	asked.Exchange(request, reply)
	return reply
}

// readRange returns the bytes of a range that arrive within timeout.
func readRange(t *testing.T, mesh *testmesh.Mesh, holder *testmesh.Node, request wire.GetRange, timeout time.Duration) (data []byte) {
	chunks := make(chan []byte, transport.CountFragments(wire.MaxCreditSize))
	call, err := mesh.Requester.Endpoint.Start(holder.Contact, &request, 0, func(fragment transport.Fragment) { chunks <- bytes.Clone(fragment.Data) })
	testmesh.RequireNoError(t, err)
	defer call.Close()
	for time.Sleep(timeout); len(chunks) > 0; {
		data = append(data, <-chunks...)
	}
	return data
}

func TestEveryReplyIsSelfContained(t *testing.T) {
	for _, hashCount := range []int{1, testmesh.LongLedgerSize} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			holder, history := mesh.StartNodes(2, nil)[0], testmesh.NewLedger(t, mesh.Signers, hashCount, 1, 100)
			holder.StoreRecords(history.State, history.Records...)
			if hashCount > 1 {
				testmesh.RequireEqual(t, "referral without the tile", sendGet(holder, content.KindBody, content.ByNumber(0)).Contacts, []wire.Contact{mesh.Nodes[1].Contact})
				holder.StoreRecords(history.State, history.GetTile(0))
			}
			for kind := range content.KindTile {
				for _, reference := range []content.Reference{content.ByNumber(0), content.ByHash(history.Hashes[0])} {
					reply, key := sendGet(holder, kind, reference), content.Key{Kind: kind, Reference: reference}
					piece, err := content.VerifyReply(content.TrustSigners(mesh.Config.Policy()), key, &content.Reply{Envelope: reply.Envelope, Payload: reply.Payload})
					testmesh.RequireNoError(t, err)
					testmesh.RequireEqual(t, key.String(), piece.Block, history.GetPiece(kind, 0))
				}
			}
		})
	}
}

func TestReplacedBlockIsNoLongerServed(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		holder, history := mesh.StartNodes(2, nil)[0], testmesh.NewLedger(t, mesh.Signers, 2, 1, 100)
		holder.StoreRecords(mesh.Signers.BuildState(t, nil, history.Hashes[:1]), history.Records...)
		for _, isServed := range []bool{true, false} {
			for _, reference := range []content.Reference{content.ByNumber(0), content.ByHash(history.Hashes[0])} {
				testmesh.RequireEqual(t, "availability of "+reference.String(), sendGet(holder, content.KindBlock, reference).Availability == wire.AvailabilityHeld, isServed)
			}
			holder.StoreRecords(mesh.Signers.BuildState(t, nil, history.Hashes[1:]))
		}
	})
}

func TestNoAbsenceWithoutProofAfterStartOrWithOwnersDown(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartNodes(network.SavedCopies+1, nil), testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
		getAvailability := func() wire.Availability {
			return sendGet(nodes[0], content.KindHeader, content.ByHash(ledger.Hash{1})).Availability
		}
		testmesh.RequireEqual(t, "availability after the start", getAvailability(), wire.AvailabilityUnknown)
		nodes[0].StoreRecords(history.State, history.Records...) // Nodes that share a record probe each other every minute.
		for index := range 2 {
			for _, stopped := range nodes[1 : network.SavedCopies+index] {
				stopped.Stop()
			}
			time.Sleep(2 * time.Minute)
			testmesh.RequireEqual(t, fmt.Sprintf("availability with %d owners down", network.SavedCopies-1+index), getAvailability(), wire.AvailabilityUnknown)
		}
	})
}

func TestRangesAreExactAndBounded(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		holder, history := mesh.StartNodes(2, nil)[0], testmesh.NewLedger(t, mesh.Signers, 1, 1, 100_000)
		holder.StoreRecords(history.State, history.Records...)
		checksum, body := sendGet(holder, content.KindBody, content.ByNumber(0)).Layout.Checksum, history.Records[0].GetPayload(content.KindBody)
		for request, expected := range map[*wire.GetRange][]byte{
			{Checksum: checksum, Spans: []wire.Span{{Size: uint32(len(body))}}}:                        body,
			{Checksum: checksum, Spans: []wire.Span{{Offset: 3, Size: 3000}, {Offset: 5000, Size: 7}}}: slices.Concat(body[3:3003], body[5000:5007]),
			{Checksum: checksum, Spans: []wire.Span{{Offset: 1, Size: uint32(len(body))}}}:             nil,
			{Checksum: checksum, Spans: []wire.Span{{Offset: math.MaxUint32, Size: 1}}}:                nil,
			{Checksum: checksum + 1, Spans: []wire.Span{{Size: 1}}}:                                    nil,
		} {
			request.Kind, request.ID = content.KindBody, history.Records[0].ID()
			testmesh.RequireEqual(t, fmt.Sprintf("range %+v", request), readRange(t, mesh, holder, *request, time.Second), expected)
		}
	})
}

const uploadLimit = 100_000

func startLimitedHolder(t *testing.T, mesh *testmesh.Mesh, dataSize int) (*testmesh.Node, content.ID) {
	holder := mesh.StartNodes(2, func(config *node.Config) { config.UploadLimit = uploadLimit })[0]
	history := testmesh.NewLedger(t, mesh.Signers, 1, 1, dataSize)
	holder.StoreRecords(history.State, history.Records...)
	return holder, history.Records[0].ID()
}

func TestSaturatedNodePacesRedirectsAndRecovers(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		holder, id := startLimitedHolder(t, mesh, uploadLimit)
		getBody := func() *wire.GetReply { return sendGet(holder, content.KindBody, content.ByNumber(0)) }
		request := wire.GetRange{Kind: content.KindBody, ID: id, Checksum: getBody().Layout.Checksum, Spans: []wire.Span{{Size: uploadLimit}}}
		if byteCount := len(readRange(t, mesh, holder, request, 400*time.Millisecond)); byteCount == 0 || byteCount > uploadLimit*3/4 {
			t.Errorf("%d bytes arrived in 400 ms at a limit of %d bytes/s", byteCount, uploadLimit)
		}
		testmesh.RequireEqual(t, "availability under load", getBody().Availability, wire.AvailabilityBusy)
		time.Sleep(time.Second)
		testmesh.RequireEqual(t, "availability after the load", getBody().Availability, wire.AvailabilityHeld)
	})
}

func TestInlinePayloadsRespectUploadLimit(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const seconds, requestsPerSecond = 10, 50
		holder, _ := startLimitedHolder(t, mesh, 20_000)
		byteCount := testmesh.CountBytesTo(mesh.CaptureDatagrams(func() {
			for range seconds * requestsPerSecond {
				_, err := mesh.Requester.Endpoint.Start(holder.Contact, &wire.Get{Kind: content.KindBody, Credit: wire.MaxCreditSize}, 0, func(transport.Fragment) {})
				testmesh.RequireNoError(t, err)
				time.Sleep(time.Second / requestsPerSecond)
			}
		}), mesh.Requester.Address)
		if byteCount > seconds*uploadLimit*6/5 {
			t.Fatalf("the node sent %d bytes/s at a limit of %d", byteCount/seconds, uploadLimit)
		}
	})
}
