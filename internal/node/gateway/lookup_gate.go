package gateway

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
)

const (
	// A lookup is late without data after lateLookupTime, which is twice its p99 with 30% of the nodes down.
	lateLookupTime = 1500 * time.Millisecond
	// outcomeHalfLife ends the refusals within a few seconds of an overload.
	outcomeHalfLife = time.Second
	// minLateCount recent lookups are more than the requests for one block that has yet to reach its owners.
	minLateCount = 8
	// While the mesh is slow, trialLookupCount lookups at a time show when it has recovered.
	trialLookupCount = 4
)

// lookupGate refuses lookups while most recent ones were late. Native clients fall back to entry nodes when
// the mesh is overloaded, and each lookup for them would add to its load. It is safe for concurrent use.
type lookupGate struct {
	mutex                  sync.Mutex
	lateCount, promptCount timing.DecayingSum
	// pendingCount lookups are neither late nor ended.
	pendingCount int
	// pendingByHost counts one lookup of a public host at a time, because a host can ask for blocks that are late.
	pendingByHost *budget
	isSlow        bool
}

func newLookupGate() *lookupGate {
	return &lookupGate{
		lateCount:     timing.DecayingSum{HalfLife: outcomeHalfLife},
		promptCount:   timing.DecayingSum{HalfLife: outcomeHalfLife},
		pendingByHost: newBudget(maxFetchCount, 1),
	}
}

func (g *lookupGate) isMeshSlow() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.updateSlowness(time.Now())
}

// updateSlowness returns the new value of isSlow.
func (g *lookupGate) updateSlowness(now time.Time) bool {
	lateCount := g.lateCount.GetValue(now)
	isSignificant := lateCount >= minLateCount || g.isSlow && lateCount >= 1 // The trials alone stay below minLateCount.
	g.isSlow = isSignificant && lateCount > g.promptCount.GetValue(now)
	return g.isSlow
}

// admittedLookup reports its outcome once. The zero value is a lookup that does not count.
type admittedLookup struct {
	gate      *lookupGate
	client    netip.Addr
	lateTimer *time.Timer
	// referralLead is the number of referrals minus that of busy replies and refusals.
	referralLead atomic.Int64
}

// observeStep is the lookup's observer for fetch.WithTrace.
func (l *admittedLookup) observeStep(event fetch.TraceEvent) {
	switch event.Step {
	case fetch.StepReferred:
		l.referralLead.Add(1)
	case fetch.StepBusy:
		l.referralLead.Add(-1)
	default:
	}
}

// recordLateness does not count a lookup that nodes mostly refer. It lacks a holder, and anybody can ask for such a block.
func (l *admittedLookup) recordLateness() {
	if l.referralLead.Load() > 0 {
		l.gate.recordOutcome(l.client, nil)
	} else {
		l.gate.recordOutcome(l.client, &l.gate.lateCount)
	}
}

// startLookup returns nil if no lookup may start.
func (g *lookupGate) startLookup(client netip.Addr) *admittedLookup {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isSlow := g.updateSlowness(time.Now())
	if isSlow && g.pendingCount >= trialLookupCount {
		return nil
	}
	if !g.pendingByHost.tryAcquire(client, 1) {
		if isSlow {
			return nil
		}
		return new(admittedLookup)
	}
	g.pendingCount++
	admitted := &admittedLookup{gate: g, client: client}
	admitted.lateTimer = time.AfterFunc(lateLookupTime, admitted.recordLateness)
	return admitted
}

// recordOutcome ends a pending lookup. count is nil if that shows nothing about the mesh.
func (g *lookupGate) recordOutcome(client netip.Addr, count *timing.DecayingSum) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pendingCount--
	g.pendingByHost.release(client, 1)
	if count != nil {
		count.AddValue(1, time.Now())
	}
}

// end does nothing if the lookup is late or has ended. Without data, it was denied or canceled.
func (l *admittedLookup) end(hasData bool) {
	if l.gate == nil || !l.lateTimer.Stop() {
		return
	}
	if hasData {
		l.gate.recordOutcome(l.client, &l.gate.promptCount)
	} else {
		l.gate.recordOutcome(l.client, nil)
	}
}
