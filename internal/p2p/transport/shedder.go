package transport

import (
	"math"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// The load of a node is one delay: the mean time that its requests take inside the host, or the equivalent for the
// reads that its uplink turns away. See journal/overload.md.
const (
	// Above targetDelay, the admitted share of the initial requests falls with the third power of the delay.
	targetDelay   = 25 * time.Millisecond
	shareExponent = 3
	// That share of baseRate per second is admitted too: 8 at a delay of 50 ms, and 1 at 100 ms. So a node with an
	// ordinary load keeps serving it when something else delays the host.
	baseRate = 64
	// Each served request earns servedCredit, so that a flood of other requests does not lock initial ones out.
	servedCredit = 1.0 / 64
	// maxCredit initial requests are admitted at once. Each second of its job's age takes ageCredit of that from a
	// request, so the newest go first, and an overload leaves no backlog.
	maxCredit = 5
	ageCredit = 0.5

	// Shedding starts after entryTime at twice entryDelay, or sooner at a longer delay. A queue absorbs a shorter
	// burst, such as the work for a new block, with fewer failures. It ends exitTime after the last refusal.
	entryDelay = 50 * time.Millisecond
	entryTime  = 2 * time.Second
	exitTime   = 3 * time.Second

	// delayHalfLife is a few round trips, which an admitted job takes to send its further requests.
	delayHalfLife = 500 * time.Millisecond
	// The mean includes delayPriorCount delays of 0, and so decays within 2 s without requests.
	delayPriorCount = 0.15
	// A delay of pauseDelay is that of a ping which has waited for a paused process, and shows no load.
	pauseDelay = 2 * time.Second
	// staleDelay stands for the requests that a queue has dropped at once.
	staleDelay = 250 * time.Millisecond

	// The uplink's delay is saturatedUplinkDelay times the fourth power of the share of refused reads. That is
	// entryDelay at 47%. Slow holders refuse 14% in an idle mesh.
	saturatedUplinkDelay = time.Second
	readShareExponent    = 4
	// readPriorCount admitted reads keep a few refusals from counting.
	readPriorCount = 2
	// countHalfLife covers several reads of a slow node.
	countHalfLife = time.Second
	// admittedPriorCount bounds the overload ratio of a node that has admitted nothing.
	admittedPriorCount = 0.5
)

// decayingMean is the mean of recent samples.
type decayingMean struct{ sum, count timing.DecayingSum }

func newDecayingMean(halfLife time.Duration) decayingMean {
	return decayingMean{timing.DecayingSum{HalfLife: halfLife}, timing.DecayingSum{HalfLife: halfLife}}
}

func (m *decayingMean) addSample(value float64, now time.Time) {
	m.sum.AddValue(value, now)
	m.count.AddValue(1, now)
}

// getValue includes priorCount samples of 0.
func (m *decayingMean) getValue(priorCount float64, now time.Time) float64 {
	return m.sum.GetValue(now) / (m.count.GetValue(now) + priorCount)
}

// shedder decides which initial requests an overloaded node serves. It sheds no other request, so that the jobs which
// any node has admitted finish. It does no I/O and is safe for concurrent use.
type shedder struct {
	mutex sync.Mutex
	// delays are in seconds. The samples of refusedReads and admissions are 0 or 1.
	delays, refusedReads, admissions decayingMean
	lastReader                       netip.AddrPort
	// excessTime is the integral of the delay's excess over entryDelay, relative to that, up to excessUpdateTime.
	excessTime       time.Duration
	excessUpdateTime time.Time
	// spentCredit of maxCredit was missing at creditTime.
	spentCredit float64
	creditTime  time.Time
	refusalTime time.Time
}

func newShedder() *shedder {
	return &shedder{
		delays:       newDecayingMean(delayHalfLife),
		refusedReads: newDecayingMean(countHalfLife),
		admissions:   newDecayingMean(countHalfLife),
	}
}

// computeDelay requires s.mutex.
func (s *shedder) computeDelay(now time.Time) (seconds float64) {
	refusedShare := s.refusedReads.getValue(readPriorCount, now)
	uplinkSeconds := saturatedUplinkDelay.Seconds() * math.Pow(refusedShare, readShareExponent)
	return max(s.delays.getValue(delayPriorCount, now), uplinkSeconds)
}

func computeAdmittedShare(delaySeconds float64) float64 {
	return math.Pow(targetDelay.Seconds()/max(delaySeconds, targetDelay.Seconds()), shareExponent)
}

// observeDelay takes the time from the arrival of a request to the end of its handler.
func (s *shedder) observeDelay(delay time.Duration, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delay < pauseDelay {
		s.delays.addSample(min(delay, maxRequestAge).Seconds(), now)
	}
	s.spentCredit = max(0, s.spentCredit-servedCredit)
}

func (s *shedder) observeRead(host netip.AddrPort, isRefused bool, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if host == s.lastReader {
		return // One host then gives at most half of the samples.
	}
	s.lastReader = host
	sample := 0.0
	if isRefused {
		sample = 1
	}
	s.refusedReads.addSample(sample, now)
}

// exceedsDelay ignores the uplink.
func (s *shedder) exceedsDelay(limit time.Duration, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.delays.getValue(delayPriorCount, now) > limit.Seconds()
}

// isShedding reports whether the node has recently refused an initial request.
func (s *shedder) isShedding(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return now.Sub(s.refusalTime) < exitTime
}

// admitRequest decides on an initial request whose job is ageSeconds old. With a refusal, it returns how many initial
// requests arrive for each admitted one.
func (s *shedder) admitRequest(ageSeconds int, now time.Time) (isAdmitted bool, overloadRatio float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delaySeconds := s.computeDelay(now)
	elapsed := min(now.Sub(s.excessUpdateTime), delayHalfLife) // The delay says nothing about an earlier time.
	s.excessTime += time.Duration((delaySeconds/entryDelay.Seconds() - 1) * float64(elapsed))
	s.excessTime = min(max(s.excessTime, 0), entryTime)
	s.excessUpdateTime = now

	earnedCredit := computeAdmittedShare(delaySeconds) * (1 + baseRate*now.Sub(s.creditTime).Seconds())
	s.spentCredit = max(0, s.spentCredit-earnedCredit)
	s.creditTime = now
	isOverloaded := s.excessTime == entryTime || now.Sub(s.refusalTime) < exitTime
	if isOverloaded && s.spentCredit+1+ageCredit*float64(ageSeconds) > maxCredit {
		s.refusalTime = now
		s.admissions.addSample(0, now)
		return false, s.admissions.count.GetValue(now) / max(s.admissions.sum.GetValue(now), admittedPriorCount)
	}
	s.spentCredit = min(s.spentCredit+1, maxCredit)
	s.admissions.addSample(1, now)
	return true, 0
}

func (s *shedder) getAdmissionInterval(now time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Duration(float64(time.Second) / (baseRate * computeAdmittedShare(s.computeDelay(now))))
}

// AdmitConnection reports whether the node has capacity for a new client of another protocol. It counts as an
// initial request.
func (e *Endpoint) AdmitConnection() bool {
	isAdmitted, _ := e.shedder.admitRequest(0, time.Now())
	if !isAdmitted {
		e.counters.AddDrops(DropShed, 1)
	}
	return isAdmitted
}

// ObserveRead notes whether the node's uplink had capacity for a read. The endpoint sheds initial requests while it
// mostly has none.
func (e *Endpoint) ObserveRead(reader netip.AddrPort, isRefused bool) {
	e.shedder.observeRead(wire.GetSenderKey(reader), isRefused, time.Now())
}

// IsShortOfCPU reports whether recent requests have taken over 50 ms inside this host, on average.
func (e *Endpoint) IsShortOfCPU() bool { return e.shedder.exceedsDelay(entryDelay, time.Now()) }

// IsAboveTargetDelay is like IsShortOfCPU for 25 ms, from which a node that sheds admits fewer initial requests.
func (e *Endpoint) IsAboveTargetDelay() bool { return e.shedder.exceedsDelay(targetDelay, time.Now()) }

// GetAdmissionInterval returns the mean time between the initial requests that the node admits at any demand. It is
// 16 ms without an overload, and 1 s when requests wait for 100 ms.
func (e *Endpoint) GetAdmissionInterval() time.Duration {
	return e.shedder.getAdmissionInterval(time.Now())
}
