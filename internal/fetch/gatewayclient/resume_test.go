package gatewayclient_test

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// payloadConnection stalls after stallSize bytes, unless that is 0.
type payloadConnection struct {
	payload   []byte
	stallSize int
}

func (c *payloadConnection) SendRequest(ctx context.Context, request gatewayclient.Request) (gatewayclient.Response, error) {
	if request.Path == "/v1/ping" {
		return gatewayclient.Response{}, nil
	}
	_, text, _ := strings.Cut(request.Path, "/from/")
	firstIndex, _ := strconv.Atoi(text)
	manifest, _ := content.ParseManifest(content.KindBlock, c.payload)
	body := (&content.Reply{Payload: slices.Concat(c.payload[:manifest.Size], c.payload[manifest.Segments[firstIndex].Offset:])}).Encode()
	if c.stallSize > 0 {
		request.OnProgress(body[:c.stallSize], int64(len(body)))
		<-ctx.Done()
		return gatewayclient.Response{}, ctx.Err()
	}
	request.OnProgress(body, int64(len(body)))
	return gatewayclient.Response{Status: http.StatusOK, Body: body}, nil
}

func TestQueryResumesAfterAStallAndDoesNotBlameTheSuccessor(t *testing.T) {
	payload := content.EncodeBlockPayload(testmesh.NewSegmentedBlock(t, 1, 300_000))
	forged := slices.Clone(payload)
	forged[50_000] ^= 1
	for maxReceivedSize, stalled := range map[uint64]payloadConnection{350_000: {payload, 200_000}, 310_000: {payload, 20}, 650_000: {forged, 200_000}} {
		synctest.Test(t, func(t *testing.T) {
			pool := gatewayclient.NewPool(nil, http.DefaultClient)
			pool.AddSession("stalled", &stalled)
			pool.AddSession("honest", &payloadConnection{payload: payload})
			query := gatewayclient.NewPieceQuery(content.Key{Kind: content.KindBlock, Reference: content.ByNumber(1)}, content.TrustHash(ledger.Hash{}))
			query.Accept = func(_ string, response gatewayclient.Response) (bool, error) {
				if !slices.Equal(response.Body, (&content.Reply{Payload: payload}).Encode()) {
					return false, content.ErrForged
				}
				return true, nil
			}
			testmesh.RequireNoError(t, pool.RunQuery(t.Context(), query))
			if size, best := pool.ReceivedBytes.Load(), pool.RankPeers()[0].URL; size > maxReceivedSize || best != "honest" {
				t.Errorf("received %d bytes and prefers the %s peer, expected at most %d and the honest one", size, best, maxReceivedSize)
			}
		})
	}
}

func TestQueryKeepsTheSegmentsOfAResumedResponse(t *testing.T) {
	payload := content.EncodeBlockPayload(testmesh.NewSegmentedBlock(t, 1, 600_000))
	synctest.Test(t, func(t *testing.T) {
		pool := gatewayclient.NewPool(nil, http.DefaultClient)
		for index, stallSize := range []int{200_000, 200_000, 0} {
			pool.AddSession(strconv.Itoa(index), &payloadConnection{payload, stallSize})
		}
		query := gatewayclient.NewPieceQuery(content.Key{Kind: content.KindBlock, Reference: content.ByNumber(1)}, content.TrustHash(ledger.Hash{}))
		query.Accept = func(_ string, response gatewayclient.Response) (bool, error) {
			testmesh.RequireEqual(t, "reply", response.Body, (&content.Reply{Payload: payload}).Encode())
			return true, nil
		}
		testmesh.RequireNoError(t, pool.RunQuery(t.Context(), query))
		if size := pool.ReceivedBytes.Load(); size > 700_000 {
			t.Errorf("received %d bytes, expected at most 700000", size)
		}
	})
}
