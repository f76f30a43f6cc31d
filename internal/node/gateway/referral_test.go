package gateway_test

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway/gatewaytest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestReferralAndStripesFormTheRelayedReply(t *testing.T) {
	history := testmesh.NewSegmentedLedger(t, commitmenttest.NewSigners(1), 1, 1, 300_000)
	envelope := content.Envelope{Header: history.Blocks[0].Header}
	reply := &content.Reply{Envelope: envelope, Payload: history.Records[0].Payload}
	var lookupCount atomic.Int32
	fetchReply := func(context.Context, content.Key, func(fetch.Segment)) (*content.Reply, error) {
		lookupCount.Add(1)
		return reply, nil
	}
	holder := (&gatewaytest.Server{BuildLocalReply: func(content.Key) *content.Reply { return reply }}).Start(t)
	holders := []gateway.Holder{{Address: holder.Peer.Address, CertificateHashes: holder.Peer.CertificateHashes}}
	referrer := (&gatewaytest.Server{
		Fetch:       fetchReply,
		FindHolders: func(context.Context, content.Key) ([]gateway.Holder, int) { return holders, len(reply.Payload) },
		BuildLocalReply: func(key content.Key) *content.Reply {
			if key.Kind == content.KindHeader {
				return &content.Reply{Envelope: envelope}
			}
			return nil
		},
	}).Start(t)
	requireStatus := func(server *gatewaytest.Server, path string, expected int) []byte {
		t.Helper()
		status, body, err := connectWebTransport(t, server)(t.Context(), path)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "status of "+path, status, expected)
		return body
	}

	var referral gateway.Referral
	encoded := requireStatus(referrer, "/v1/block/0/nonce/refer", gateway.StatusReferral)
	testmesh.RequireNoError(t, json.Unmarshal(encoded, &referral))
	testmesh.RequireEqual(t, "holders", referral.Holders, holders)
	testmesh.RequireEqual(t, "hash", referral.BlockHash, ledger.HashHeader(envelope.Header))
	for step := 1; step <= gateway.MaxHolderCount; step++ {
		var stripes [][][]byte
		for first := range step {
			path := gateway.FormatStripePath(content.KindBlock, referral.BlockHash, first, step)
			stripe := requireStatus(holder, path, http.StatusOK)
			stripes = append(stripes, slices.Collect(slices.Chunk(stripe, gateway.ChunkSize)))
		}
		joined := slices.Clone([]byte(referral.Prefix))
		for index := 0; index*gateway.ChunkSize < referral.PayloadSize; index++ {
			joined = append(joined, stripes[index%step][index/step]...)
		}
		testmesh.RequireEqual(t, "whether the joined reply is the whole one", slices.Equal(joined, reply.Encode()), true)
	}
	requireStatus(referrer, "/v1/stripe/block/0/0/1", http.StatusNotFound)
	for _, stripe := range []string{"block/0/0/0", "block/0/-1/1", "block/0/0", "header/0/0/1", "block/latest/0/1"} {
		requireStatus(holder, "/v1/stripe/"+stripe, http.StatusBadRequest)
	}
	testmesh.RequireEqual(t, "lookups", lookupCount.Load(), 0)

	// Wallets of earlier releases send other nonces, and a resumed download is a hedge.
	for _, path := range []string{"/v1/block/0", "/v1/block/0/nonce/abc", "/v1/block/0/from/1/nonce/refer"} {
		requireStatus(referrer, path, http.StatusOK)
	}
}
