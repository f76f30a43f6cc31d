package fetch_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// verdictCase is an entry of testdata/verdicts.json, which the TypeScript client runs too.
type verdictCase struct {
	// Request is "latest", "number N", "hash N" for the hash of block N, or "replaced N" for that of a fork from N on.
	Request string
	// Confirmations is the client's option, or nil for the default.
	Confirmations *uint64
	// ClockOffsetMs is added to the client's wall clock.
	ClockOffsetMs int64 `json:"clock_offset_ms"`
	// HasCheckpoint makes the client fetch the checkpoint before the request.
	HasCheckpoint bool `json:"has_checkpoint"`
	Peers         []peerGroup
	// Outcome is a result of classifyOutcome. Number is the expected canonical
	// block, and Message is a part of the expected error.
	Outcome string
	Number  uint64
	Message string
	// Labels, if set, are those of the expected block.
	Labels *pieceLabels
}

type pieceLabels struct {
	Unconfirmed   bool
	Confirmations uint64
}

const verdictBlockCount = 21

func newVerdictFixture(t *testing.T, mesh *testmesh.Mesh) *fixture {
	f := newFixture(t, mesh, 100)
	f.history = testmesh.NewLedger(t, mesh.Signers, verdictBlockCount, verdictBlockCount, 100)
	return f
}

func classifyOutcome(err error) string {
	switch {
	case err == nil:
		return "ok"
	case errors.Is(err, fetch.ErrNotFound) && errors.Is(err, fetch.ErrUnavailable):
		return "other"
	case errors.Is(err, fetch.ErrNotFound) && errors.Is(err, fetch.ErrNotYetAvailable):
		return "not_found"
	case errors.Is(err, fetch.ErrNotYetAvailable):
		return "not_yet_available"
	case !errors.Is(err, fetch.ErrUnavailable):
		return "other"
	case errors.Is(err, context.DeadlineExceeded):
		return "timeout"
	default:
		return "unavailable"
	}
}

func (f *fixture) requireVerdict(route fetch.Routes, expected verdictCase) {
	f.t.Helper()
	form, argument, _ := strings.Cut(expected.Request, " ")
	number, _ := strconv.Atoi(argument)
	references := map[string]content.Reference{
		"latest": content.Latest(), "number": content.ByNumber(uint64(number)),
		"hash": content.ByHash(f.history.Hashes[number]), "replaced": content.ByHash(ledger.HashHeader(f.newOrphan(number).Header)),
	}
	request := fetch.Request{Key: content.Key{Kind: content.KindBlock, Reference: references[form]}, ProgressTimeout: fetchTimeout}
	request.Confirmations = cmp.Or(expected.Confirmations, new(uint64(commitment.PendingConfirmations)))
	ctx := f.t.Context()
	if f.onStep != nil {
		ctx = fetch.WithTrace(ctx, f.onStep)
	}
	result, err := f.fetcher.FetchOnRoutes(ctx, route, request)
	if classifyOutcome(err) != expected.Outcome || err != nil && !strings.Contains(err.Error(), expected.Message) {
		f.t.Fatalf("error is %v, expected outcome %s with %q", err, expected.Outcome, expected.Message)
	}
	if err == nil {
		testmesh.RequireEqual(f.t, "hash", result.Hash, f.history.Hashes[expected.Number])
	}
	if expected.Labels != nil {
		testmesh.RequireEqual(f.t, "labels", pieceLabels{result.Unconfirmed, result.Confirmations}, *expected.Labels)
	}
}

func loadVerdictCases(t *testing.T) (cases map[string]verdictCase) {
	data, err := os.ReadFile("testdata/verdicts.json")
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	testmesh.RequireNoError(t, errors.Join(err, decoder.Decode(&cases)))
	return cases
}

var routeOpeners = map[string]func(*fixture, []peerGroup) fetch.Routes{"datagrams": (*fixture).openDatagramRoute, "HTTPS": (*fixture).openHTTPSRoute}

func TestVerdictTable(t *testing.T) {
	for name, test := range loadVerdictCases(t) {
		for routeName, openRoute := range routeOpeners {
			testmesh.RunSubtest(t, name+"/"+routeName, func(t *testing.T, mesh *testmesh.Mesh) {
				f := newVerdictFixture(t, mesh)
				// The wall clock advances in steps of 3 s, so that ages at a limit are exact.
				route, start := openRoute(f, test.Peers), time.Now()
				f.fetcher.Now = func() time.Time {
					return start.Add(time.Duration(test.ClockOffsetMs)*time.Millisecond + time.Since(start).Truncate(3*time.Second))
				}
				if test.HasCheckpoint {
					_, err := f.fetcher.FetchCheckpoint(t.Context(), route, fetchTimeout)
					testmesh.RequireNoError(t, err)
				}
				f.requireVerdict(route, test)
				f.requireBans(0)
				if elapsed := time.Since(start); elapsed > time.Second && test.Outcome != "timeout" {
					t.Errorf("the verdict took %v, expected at most 1s", elapsed)
				}
			})
		}
	}
}

// By the slow wall clock, the second checkpoint is 0 s old when the client first sees it.
func TestEarlierCheckpointExposesStalenessThatSlowClockHides(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newVerdictFixture(t, mesh)
		f.fetcher.Now = func() time.Time { return time.Now().Add(-10 * time.Minute) }
		f.addPeerGroup(peerGroup{Count: 3, Final: 5})
		f.requireVerdict(f.openDatagramRoute(nil), verdictCase{Request: "number 0", Outcome: "ok"})
		time.Sleep(10 * time.Second)
		f.seeds = nil
		f.addPeerGroup(peerGroup{Count: 3, Final: 6})
		time.Sleep(10 * time.Minute)
		f.requireVerdict(f.openDatagramRoute(nil), verdictCase{Request: "latest", Outcome: "unavailable", Message: "600 s old"})

		f.seeds, f.fetcher.Now = nil, time.Now
		f.addPeerGroup(peerGroup{Count: 3, Final: 7})
		f.requireVerdict(f.openDatagramRoute(nil), verdictCase{Request: "latest", Outcome: "ok", Number: 6})
	})
}
