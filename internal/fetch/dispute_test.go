package fetch_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestForkThatChangesTrieValuesBansNoHolder(t *testing.T) {
	for _, dataSize := range []int{100, 200_000} {
		for _, holderCount := range []int{2, 3} {
			name := fmt.Sprintf("%d bytes, %d holders", dataSize, holderCount)
			testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
				f := newFixture(t, mesh, 0)
				f.history = testmesh.NewLaterLedger(t, mesh.Signers, dataSize)
				holder := f.newHolder()
				holder.held = f.history.Records[testmesh.RehashedNumber]
				f.addSeeds(holderCount, holder)
				_, err := f.fetchBlock(content.ByNumber(testmesh.RehashedNumber), wire.PurposeInteractive)
				f.requireNoBan()
				testmesh.RequireError(t, err, fetch.ErrUnavailable)
				requireErrorText(t, err, "may need an upgrade")
				testmesh.RequireEqual(t, "upgrade required", errors.Is(err, ledger.ErrUpgradeRequired), holderCount == 3)
				testmesh.RequireEqual(t, "rejected count", f.fetcher.RejectedCount.Load(), uint64(holderCount))
			})
		}
	}
}

// newPayloadForger returns a holder of block 0 that sends the payload of block 2.
func (f *fixture) newPayloadForger() behavior {
	forger := f.newHolder()
	forger.held = new(*forger.held)
	forger.held.Payload = f.history.Records[2].Payload
	return forger
}

func TestForgersOfARecentBlockAreBannedOnceItVerifies(t *testing.T) {
	const forgerCount = 4
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 0)
		f.history = testmesh.NewLaterLedger(t, mesh.Signers, 100)
		honest := f.newHolder()
		honest.delay = time.Millisecond
		f.addSeeds(forgerCount, f.newPayloadForger())
		f.addSeeds(1, honest)
		f.requireBlock(wire.PurposeInteractive, 2*testmesh.RoundTrip)
		f.requireBans(forgerCount)
	})
}

// scriptedEntries is an in-memory http.RoundTripper. It returns the script of a request.
type scriptedEntries func(*http.Request) behavior

func (s scriptedEntries) RoundTrip(request *http.Request) (*http.Response, error) {
	script := s(request)
	if !timing.Sleep(request.Context(), script.delay) {
		return nil, request.Context().Err()
	}
	reply := content.Reply{Envelope: script.buildReply().Envelope, Payload: script.held.Payload}
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/vnd.nuvola.reply")
	_, _ = recorder.Write(reply.Encode())
	return recorder.Result(), nil
}

func TestEntryNodesAreBannedForADisputedPayloadOnlyOnceItVerifies(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 0)
		f.history = testmesh.NewLaterLedger(t, mesh.Signers, 100)
		findScript := func(request *http.Request) behavior {
			script := f.newHolder()
			switch {
			case !strings.HasPrefix(request.URL.Path, "/v1/block/0"):
				script.held = f.history.Records[testmesh.RehashedNumber]
			case request.URL.Host == "honest.invalid":
				script.delay = 2 * time.Second
			default:
				script = f.newPayloadForger()
			}
			return script
		}
		urls := []string{"http://honest.invalid", "http://a.invalid", "http://b.invalid", "http://c.invalid"}
		entries := gatewayclient.NewPool(urls, &http.Client{Transport: scriptedEntries(findScript)})
		fetchBlock := func(number uint64) error {
			ctx, cancel := context.WithTimeout(t.Context(), fetchTimeout)
			defer cancel()
			key := content.Key{Kind: content.KindBlock, Reference: content.ByNumber(number)}
			_, err := f.fetcher.FetchOnRoutes(ctx, fetch.Routes{Entries: entries}, fetch.Request{Key: key})
			return err
		}
		testmesh.RequireError(t, fetchBlock(testmesh.RehashedNumber), ledger.ErrUpgradeRequired)
		testmesh.RequireEqual(t, "usable entry nodes at the fork", len(entries.RankPeers()), len(urls))
		testmesh.RequireNoError(t, fetchBlock(0))
		testmesh.RequireEqual(t, "usable entry nodes after the forgeries", len(entries.RankPeers()), 1)
	})
}
