package gateway

import (
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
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
	isSlow       bool
}

func newLookupGate() *lookupGate {
	return &lookupGate{
		lateCount:   timing.DecayingSum{HalfLife: outcomeHalfLife},
		promptCount: timing.DecayingSum{HalfLife: outcomeHalfLife},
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

// admittedLookup reports its outcome once.
type admittedLookup struct {
	gate      *lookupGate
	lateTimer *time.Timer
}

// startLookup returns nil if no lookup may start.
func (g *lookupGate) startLookup() *admittedLookup {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.updateSlowness(time.Now()) && g.pendingCount >= trialLookupCount {
		return nil
	}
	g.pendingCount++
	return &admittedLookup{g, time.AfterFunc(lateLookupTime, func() { g.recordOutcome(&g.lateCount) })}
}

// recordOutcome ends a pending lookup. count is nil if that shows nothing about the mesh.
func (g *lookupGate) recordOutcome(count *timing.DecayingSum) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pendingCount--
	if count != nil {
		count.AddValue(1, time.Now())
	}
}

// end does nothing if the lookup is late or has ended. Without data, it was denied or canceled.
func (l *admittedLookup) end(hasData bool) {
	if !l.lateTimer.Stop() {
		return
	}
	if hasData {
		l.gate.recordOutcome(&l.gate.promptCount)
	} else {
		l.gate.recordOutcome(nil)
	}
}
