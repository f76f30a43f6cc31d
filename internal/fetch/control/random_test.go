package control_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

var seedCount = flag.Uint64("seeds", 20_000, "number of random event sequences")

const (
	// These are the figures of docs/trust-model.md.
	promisedQuorumWait = 1200 * time.Millisecond
	promisedFreshness  = 46 * time.Second
	// maxSilentTime is the timeout, and the wait for the requests in flight or for both quorums.
	maxSilentTime       = 14 * time.Second
	maxRandomEventCount = 40
)

// randomFetch applies random events to a machine, and checks its actions against the trust model.
type randomFetch struct {
	*replay
	t      *testing.T
	seed   uint64
	random *rand.Rand
	// running has the action that has started each running search.
	running map[control.Search]control.StartSearch
	// concluded has those of them that have reported an outcome.
	concluded map[control.Search]bool
	// voters have shown a checkpoint, and leaseVoters a lease version, by route.
	voters, leaseVoters [2]map[string]bool
	// states maps the time of each signed checkpoint to its content.
	states map[int64]checkpointState
	// holdTime is that of the first outcome, postponed by the pauses since.
	holdTime time.Time
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func newRandomFetch(t *testing.T, seed uint64) *randomFetch {
	random := rand.New(rand.NewPCG(seed, 0))
	routes := pickElement(random, []string{"nodes"}, []string{"entries"}, []string{"nodes", "entries"})
	script := trace{
		Request:       pickElement(random, "3", "7", "11", "latest"),
		Confirmations: new(pickElement[uint64](random, 0, 1, 5)),
		Routes:        routes,
		Lease:         leaseState{Version: 1, Generation: 1, Size: pickElement[uint64](random, 0, 0, 4)},
		IsUDPBlocked:  len(routes) == 2 && random.IntN(3) == 0,
		NeedsSeeds:    random.IntN(2) == 0,
	}
	return &randomFetch{
		replay: newReplay(t, script), t: t, seed: seed, random: random,
		running: map[control.Search]control.StartSearch{}, concluded: map[control.Search]bool{},
		voters: [2]map[string]bool{{}, {}}, leaseVoters: [2]map[string]bool{{}, {}},
		states: map[int64]checkpointState{},
	}
}

func (f *randomFetch) require(isTrue bool, invariant string) {
	if !isTrue {
		f.t.Fatalf("seed %d, request %s: expected that %s\n%s",
			f.seed, f.Request, invariant, strings.Join(f.actions, "\n"))
	}
}

func (f *randomFetch) logLine(line string) {
	f.actions = append(f.actions, fmt.Sprint(f.now.Sub(f.startTime).Milliseconds(), " ", line))
}

func (f *randomFetch) stepMachine(event control.Event) {
	if f.isFinished {
		return
	}
	actions, dueTime := f.machine.Step(f.now, event)
	for _, action := range actions {
		f.logLine(formatAction(action))
		f.checkAction(action)
	}
	if _, isTimeout := event.(control.Timeout); isTimeout && !f.isFinished {
		f.require(dueTime.After(f.now), "a running fetch has a future deadline")
		f.dueTime = dueTime
	}
}

func (f *randomFetch) checkAction(action control.Action) {
	f.require(!f.isFinished, "no action follows Finish")
	switch action := action.(type) {
	case control.StartSearch:
		_, isRunning := f.running[action.Search]
		f.require(!isRunning, "a running search is not started")
		f.running[action.Search] = action
		f.concluded[action.Search] = false
		f.searchTime = f.now
	case control.StopSearch:
		_, isRunning := f.running[action.Search]
		f.require(isRunning, "only a running search is stopped")
		delete(f.running, action.Search)
	case control.Finish:
		f.isFinished = true
		f.require(len(f.running) == 0, "no search outlives the fetch")
		f.require(f.session.GetTrialCount() == 0, "no trial of HTTPS outlives the fetch")
		if action.Err == nil {
			f.checkResult(action.Outcome)
		}
	}
}

func (f *randomFetch) checkResult(result control.Outcome) {
	piece := result.Piece
	lease := f.getLease()
	hasWaited := f.now.Sub(f.holdTime) >= promisedQuorumWait
	hasQuorum := func(voters [2]map[string]bool) bool {
		return max(len(voters[0]), len(voters[1])) >= lookup.QuorumSize
	}
	if piece.Number >= lease.Size {
		f.require(result.Evidence.SignerGeneration == lease.Generation, "the result rests on no revoked signers")
		f.require(lease.ExpiryErr == nil, "the result rests on no expired lease")
		f.require(hasWaited || hasQuorum(f.leaseVoters), "the result has waited for a lease quorum")
	}
	if f.Request != "latest" {
		f.require(fmt.Sprint(piece.Number) == f.Request, "the result has the requested number")
	}
	if piece.Finalized {
		return
	}
	newest := f.memory.GetNewestCheckpoint()
	state := f.states[newest.Time]
	f.require(piece.Hash == state.computeHash(piece.Number), "the newest checkpoint has the result")
	f.require(f.now.Sub(time.UnixMilli(newest.Time)) <= promisedFreshness, "the newest checkpoint is fresh")
	f.require(hasWaited || hasQuorum(f.voters), "the result has waited for a checkpoint quorum")
	f.require(piece.Number < control.CountEligibleBlocks(newest, *f.Confirmations), "the result has its confirmations")
}

// waitUntil sends the timeouts that are due up to endTime.
func (f *randomFetch) waitUntil(endTime time.Time) {
	for !f.isFinished && !f.dueTime.After(endTime) {
		f.now = f.dueTime
		f.stepMachine(control.Timeout{})
	}
	f.now = endTime
}

func (f *randomFetch) pauseProcess(duration time.Duration) {
	f.now = f.now.Add(duration)
	if lateness := f.now.Sub(f.dueTime); lateness > 0 {
		f.logLine(fmt.Sprint("  pause of ", lateness))
		f.stepMachine(control.Paused{Duration: lateness})
		if !f.holdTime.IsZero() {
			f.holdTime = f.holdTime.Add(lateness)
		}
	}
}

func (f *randomFetch) applyRandomEvent() {
	delay := pickElement[time.Duration](f.random, 0, 0, 1, 10, 10, 40, 40, 150, 700, 3000) * time.Millisecond
	if f.waitUntil(f.now.Add(delay)); f.isFinished {
		return
	}
	switch choice := f.random.IntN(100); {
	case choice < 8:
		f.pauseProcess(pickElement[time.Duration](f.random, 60, 400, 2000, 12_000, 60_000) * time.Millisecond)
	case choice < 12:
		f.Lease.Version++
		f.Lease.Generation += f.random.IntN(2)
		f.Lease.IsExpired = false
		f.logLine(fmt.Sprintf("  lease %+v", f.Lease))
	case choice < 13:
		f.Lease.IsExpired = true
	case choice < 15:
		f.logLine("  socket failure")
		f.stepMachine(control.NodesFailed{Err: lookup.ErrUnavailable})
	case choice < 16:
		f.stepMachine(control.Canceled{Err: context.Canceled})
	case choice < 19:
		f.stepMachine(control.SeedResolved{})
	case choice < 22:
		f.hasConnection = true
	case len(f.running) > 0 && !f.Lease.IsExpired:
		searches := slices.SortedFunc(maps.Keys(f.running), func(a, b control.Search) int {
			return strings.Compare(formatSearch(a), formatSearch(b))
		})
		f.answerSearch(f.running[pickElement(f.random, searches...)])
	}
	f.stepMachine(control.Timeout{})
}

// drawCheckpoint returns one of three successive checkpoints of the current signers. Each generation has two forks.
func (f *randomFetch) drawCheckpoint() *checkpointState {
	index := pickElement[int64](f.random, 0, 0, 0, 0, 1, 2)
	state := checkpointState{
		Final: 5, Pending: 5, Unconfirmed: 3, Generation: f.Lease.Generation,
		Fork:  byte(2*int64(f.Lease.Generation) + index/2),
		AgeMs: 3000 - 1000*index - int64(f.Lease.Generation),
	}
	f.states[f.startTime.UnixMilli()-state.AgeMs] = state
	return &state
}

func (f *randomFetch) answerSearch(search control.StartSearch) {
	state := f.drawCheckpoint()
	answer := control.Answered{
		Peer: control.Peer{Name: fmt.Sprint(search.Route, "-", f.random.IntN(5))}, AskTime: f.searchTime,
		Evidence: f.buildEvidence(state), LeaseVersion: f.Lease.Version + pickElement[uint32](f.random, 0, 0, 0, 0, 1),
	}
	if search.Route == control.RouteEntries {
		answer.Peer.EntryCount = 8
		f.receipts.EntryBytes++
	} else {
		f.receipts.DatagramBytes++
	}
	if search.AsksForHead && f.random.IntN(2) == 0 {
		answer.Head = new(f.buildOutcome(state, pickElement[uint64](f.random, 9, 11, 12)))
	}
	f.voters[search.Route][answer.Peer.Name] = true
	f.leaseVoters[search.Route][answer.Peer.Name] = true
	f.logLine(fmt.Sprintf("  answer of %s, lease %d, %+v", answer.Peer.Name, answer.LeaseVersion, *state))
	f.stepMachine(answer)
	if search.Goal != control.GoalPiece || f.concluded[search.Search] || f.random.IntN(2) == 0 {
		return
	}
	if outcome, isConcluded := f.concludeSearch(search, state); isConcluded {
		f.concluded[search.Search] = true
		if f.holdTime.IsZero() {
			f.holdTime = f.now
		}
		f.logLine("  outcome " + formatOutcome(outcome))
		f.stepMachine(control.SearchEnded{Route: search.Route, Outcome: outcome})
	}
}

// concludeSearch returns what a lookup would make of a reply with state. It ignores the proof of a replaced block.
func (f *randomFetch) concludeSearch(search control.StartSearch, state *checkpointState) (control.Outcome, bool) {
	newest := f.memory.GetNewestCheckpoint()
	isCurrent := f.states[newest.Time].Fork == state.Fork
	hasWitnesses := len(f.voters[search.Route]) >= lookup.QuorumSize
	if hash, isByHash := search.Key.Reference.Hash(); isByHash {
		if number := uint64(hash[0]); state.computeHash(number) == hash {
			return f.buildOutcome(state, number), isCurrent
		}
		return control.Outcome{Err: errorsByName["not_found"]}, isCurrent && hasWitnesses
	}
	if number, _ := search.Key.Reference.Number(); number < newest.CommittedCount() {
		return f.buildOutcome(state, number), isCurrent || number < state.Final
	}
	return control.Outcome{Err: lookup.ErrNotYetAvailable}, hasWitnesses
}

func TestRandomEventsKeepTheInvariants(t *testing.T) {
	outcomeCounts := map[string]int{}
	for seed := range *seedCount {
		f := newRandomFetch(t, seed)
		for range f.random.IntN(maxRandomEventCount) {
			f.applyRandomEvent()
		}
		f.waitUntil(f.now.Add(maxSilentTime))
		f.require(f.isFinished, "a fetch ends once its peers are silent")
		outcomeCounts[strings.Fields(f.actions[len(f.actions)-1])[2]]++
	}
	t.Log(outcomeCounts)
	if count := uint64(outcomeCounts["block"]); count < *seedCount/4 {
		t.Errorf("%d of %d fetches returned a block, expected at least a quarter", count, *seedCount)
	}
}
