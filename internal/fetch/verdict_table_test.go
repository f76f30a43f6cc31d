package fetch_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// verdictCase is an entry of testdata/verdicts.json, which the TypeScript client runs too.
type verdictCase struct {
	// Request is "latest", "number N", or "hash N" for the hash of block N.
	Request string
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
}

// peerGroup is Count peers with the same checkpoint and blocks.
type peerGroup struct {
	Count int
	// AgeMs is the true age of the checkpoint, which has these block counts.
	AgeMs                       int64 `json:"age_ms"`
	Final, Pending, Unconfirmed int
	// Missing is the number of newest committed blocks that the peers lack.
	Missing int
	// HeldUnconfirmed is the number of unconfirmed blocks that the peers have.
	HeldUnconfirmed int `json:"held_unconfirmed"`
	// IsForked replaces the newest committed block with a non-canonical one.
	IsForked bool  `json:"is_forked"`
	IsSilent bool  `json:"is_silent"`
	DelayMs  int64 `json:"delay_ms"`
}

const verdictBlockCount = 21

func newVerdictFixture(t *testing.T, mesh *testmesh.Mesh) *fixture {
	f := newFixture(t, mesh, 100)
	f.history = testmesh.NewLedger(t, mesh.Signers, verdictBlockCount, verdictBlockCount, 100)
	return f
}

func (f *fixture) addPeerGroup(group peerGroup) {
	hashes, records, committedCount := slices.Clone(f.history.Hashes), slices.Clone(f.history.Records), group.Final+group.Pending
	if last := committedCount - 1; group.IsForked {
		orphan := testmesh.NewBlock(f.t, last, 101)
		hashes[last], records[last] = ledger.HashHeader(orphan.Header), record.FromBlock(uint64(last), orphan, nil)
	}
	delta := f.mesh.Signers.BuildDelta(hashes[:group.Final], hashes[group.Final:committedCount], hashes[committedCount:][:group.Unconfirmed]...)
	delta.Checkpoint.Time = time.Now().UnixMilli() - group.AgeMs
	f.mesh.Signers.Sign(delta.Checkpoint)
	state, err := new(commitment.State).Apply(f.mesh.Config.Policy(), delta)
	testmesh.RequireNoError(f.t, err)
	contacts := make([]wire.Contact, group.Count)
	answerRequest := func(request *transport.Request) {
		get, isGet := request.Message.(*wire.Get)
		if !isGet || group.IsSilent {
			return
		}
		script := behavior{state: state, delay: time.Duration(group.DelayMs) * time.Millisecond}
		for number, hash := range hashes[:committedCount+group.HeldUnconfirmed] {
			if reference := get.Key().Reference; reference == content.ByHash(hash) || number < committedCount && reference == content.ByNumber(uint64(number)) {
				script.held = records[number]
			}
		}
		if script.held == nil || int(script.held.Number) >= committedCount-group.Missing+group.HeldUnconfirmed {
			script.modifyReply = func(reply *wire.GetReply) {
				reply.Availability, reply.Payload, reply.Contacts = wire.AvailabilityAbsent, nil, contacts
			}
		}
		go script.answerRequest(request)
	}
	for index := range contacts {
		contacts[index] = f.mesh.StartPeer(testmesh.Script{OnRequest: answerRequest}).Contact
	}
	f.seeds = append(f.seeds, contacts...)
}

func classifyOutcome(err error) string {
	switch {
	case err == nil:
		return "ok"
	case errors.Is(err, fetch.ErrNotYetAvailable):
		return "not_yet_available"
	case errors.Is(err, fetch.ErrNotFound):
		return "not_found"
	case !errors.Is(err, fetch.ErrUnavailable):
		return "other"
	case errors.Is(err, context.DeadlineExceeded):
		return "timeout"
	default:
		return "unavailable"
	}
}

func (f *fixture) requireVerdict(expected verdictCase) {
	f.t.Helper()
	form, argument, _ := strings.Cut(expected.Request, " ")
	number, _ := strconv.ParseUint(argument, 10, 64)
	references := map[string]content.Reference{"latest": content.Latest(), "number": content.ByNumber(number), "hash": content.ByHash(f.history.Hashes[number])}
	result, err := f.fetchBlock(references[form], wire.PurposeInteractive)
	if classifyOutcome(err) != expected.Outcome || err != nil && !strings.Contains(err.Error(), expected.Message) {
		f.t.Fatalf("error is %v, expected outcome %s with %q", err, expected.Outcome, expected.Message)
	}
	if err == nil {
		testmesh.RequireEqual(f.t, "hash", result.Hash, f.history.Hashes[expected.Number])
	}
}

func TestVerdictTable(t *testing.T) {
	file, err := os.Open("testdata/verdicts.json")
	testmesh.RequireNoError(t, err)
	defer file.Close()
	var cases map[string]verdictCase
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	testmesh.RequireNoError(t, decoder.Decode(&cases))
	for name, test := range cases {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			f := newVerdictFixture(t, mesh)
			for _, group := range test.Peers {
				f.addPeerGroup(group)
			}
			// The wall clock advances in steps of 3 s, so that ages at a limit are exact.
			start := time.Now()
			f.fetcher.Now = func() time.Time {
				return start.Add(time.Duration(test.ClockOffsetMs)*time.Millisecond + time.Since(start).Truncate(3*time.Second))
			}
			if test.HasCheckpoint {
				_, err := f.fetcher.FetchCheckpoint(f.fetcher.BindEndpoint(t.Context(), mesh.Requester.Endpoint), 0)
				testmesh.RequireNoError(t, err)
			}
			f.requireVerdict(test)
			f.requireBans(0)
			if elapsed := time.Since(start); elapsed > time.Second && test.Outcome != "timeout" && test.Outcome != "not_found" {
				t.Errorf("the verdict took %v, expected at most 1s", elapsed)
			}
		})
	}
}

// By the slow wall clock, the second checkpoint is 0 s old when the client first sees it.
func TestEarlierCheckpointExposesStalenessThatSlowClockHides(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newVerdictFixture(t, mesh)
		f.fetcher.Now = func() time.Time { return time.Now().Add(-10 * time.Minute) }
		f.addPeerGroup(peerGroup{Count: 3, Final: 5})
		f.requireVerdict(verdictCase{Request: "number 0", Outcome: "ok"})
		time.Sleep(10 * time.Second)
		f.seeds = nil
		f.addPeerGroup(peerGroup{Count: 3, Final: 6})
		time.Sleep(10 * time.Minute)
		f.requireVerdict(verdictCase{Request: "latest", Outcome: "unavailable", Message: "600 s old"})

		f.seeds, f.fetcher.Now = nil, time.Now
		f.addPeerGroup(peerGroup{Count: 3, Final: 7})
		f.requireVerdict(verdictCase{Request: "latest", Outcome: "ok", Number: 6})
	})
}
