// Package lookup decides whom to ask for a piece, and when a fetch ends without
// one. It does no I/O and verifies nothing: its caller reports what replies prove.
//
// A lookup asks several peers at once and acts on the first useful answer, so it
// never waits out a dead peer. It continues for as long as the transfer needs holders.
package lookup

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/transfer"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// wideWaveCount waves at the start of a round ask for long referral lists.
	wideWaveCount = 3
	// A busy reply without an envelope proves nothing, so it extends a fetch by at most maxUnprovenBusyRounds.
	maxUnprovenBusyRounds = 2
	// A busy holder is the last resort for about 3 send times of its payload at 20 Mbit/s, in which a swarm forms.
	fallbackDelayPerByte = 1200 * time.Nanosecond
	// The pause between rounds grows by roundPauseStep up to maxWaveDelay.
	roundPauseStep = 250 * time.Millisecond
	// A saturated holder still sends within its announced backlog, so minFalseHolderCount
	// stalls without a single segment are not an overload.
	minFalseHolderCount = 3
)

// referralCounts is the referral length by round; the last entry repeats. Later
// rounds go past the owners, to former owners that kept their copies.
var referralCounts = []uint8{10, 48, wire.MaxReferralCount}

// Directory is the peers that a lookup starts from.
type Directory interface {
	// FindClosest returns up to count contacts, closest to target first.
	FindClosest(target uint64, count int) []wire.Contact
	// SampleContacts returns up to count random contacts.
	SampleContacts(count int) []wire.Contact
}

// Config describes one lookup.
type Config struct {
	Key content.Key
	// Purpose selects how many peers are raced.
	Purpose wire.Purpose
	// Seeds are asked before the contacts of Directory.
	Seeds []wire.Contact
	// MaxRounds limits how often all known candidates are asked, unless it is 0.
	MaxRounds int
	// HasCurrentCheckpoint is true if Memory follows the mesh's checkpoints, so that one answer suffices for a verdict.
	HasCurrentCheckpoint bool

	Directory Directory
	Memory    *Memory
	// BlockCountHint is a lower bound of the ledger's length.
	BlockCountHint uint64
	// ReadWallClock returns the time that checkpoint timestamps are compared with.
	ReadWallClock func() time.Time
	// IsExcluded reports whether a peer must not be asked.
	IsExcluded func(wire.Contact) bool
}

// Query is one Get.
type Query struct {
	Contact wire.Contact
	Request wire.Get

	peer       *candidate
	sendTime   time.Time
	isAnswered bool
}

// busyHolder is a holder that redirected the lookup. It is used if the
// redirection finds nothing better by fallbackTime.
type busyHolder struct {
	query        *Query
	fallbackTime time.Time
}

// Lookup is one lookup in progress. It is not safe for concurrent use.
type Lookup struct {
	config Config
	// question is the key that peers are asked for. It changes from a number to
	// a hash once a final hash is proven, because the holders of an old block
	// know it by hash only.
	question content.Key
	// resolution is the newest evidence of the block's number and hash.
	resolution *content.Evidence
	// foundSeeds are the contacts of all SeedsFound events.
	foundSeeds []wire.Contact

	search      *search
	round       int
	queries     []*Query
	verdict     verdict
	busyHolders []busyHolder
	// busyTime is when a holder was first busy, or zero.
	busyTime time.Time
	actions  []Action

	demand           transfer.Demand
	falseHolderCount int
	// recruitCount waves have sought further holders, and the next may from recruitTime on.
	recruitCount int
	recruitTime  time.Time
}

// New returns a lookup, which its first Timeout starts.
func New(config Config) *Lookup {
	l := &Lookup{config: config, question: config.Key, verdict: verdict{key: config.Key}}
	if config.HasCurrentCheckpoint {
		l.verdict.waivedWitnessCount = minWitnessCount - 1
	}
	l.startRound()
	return l
}

// Step applies event, and returns what to do and when to send Timeout, which is
// zero for never. Only Timeout starts a wave or gives a verdict, so a caller can
// first report all replies that have arrived. No event may follow a Fail.
func (l *Lookup) Step(now time.Time, event Event) (actions []Action, deadline time.Time) {
	l.actions, deadline = nil, now
	switch event := event.(type) {
	case Answered:
		l.recruitTime = now.Add(max(l.recruitTime.Sub(now), hedgeMargin)) // The same wave may find more holders.
		if count := len(l.queries); count > 0 {
			dueTime := l.queries[count-1].sendTime.Add(min(event.RoundTrip, maxRoundTrip) + hedgeMargin)
			l.recruitTime = now.Add(max(l.recruitTime.Sub(now), dueTime.Sub(now))) // So may a later one.
		}
		l.handleAnswer(now, event)
	case Discarded:
		event.Query.isAnswered = true
		l.search.markAnswered(event.Query.peer)
	case SeedsFound:
		l.addFoundSeeds(now, event.Contacts)
	case DemandChanged:
		if !l.needsHolder() {
			l.search.nextWaveTime = now
		}
		l.demand = event.Demand
	case HolderStalled:
		if l.falseHolderCount++; event.HasProgress {
			l.falseHolderCount = 0
		}
	case Timeout:
		var err error
		if deadline, err = l.advance(now); err != nil {
			l.actions = append(l.actions, Fail{Err: err})
		}
	case Closed:
		l.closeQueries(now, 0)
		deadline = time.Time{}
	}
	return l.actions, deadline
}

// ExplainFailure returns an ErrUnavailable with the most likely reason why the lookup has not succeeded.
func (l *Lookup) ExplainFailure(now time.Time) error {
	return fmt.Errorf("%w: %s", ErrUnavailable, l.verdict.explainFailure(l.getView(now)))
}

func (l *Lookup) getView(now time.Time) view {
	return l.config.Memory.getView(now, l.config.ReadWallClock())
}

func (l *Lookup) needsHolder() bool { return l.demand <= transfer.DemandReplacement }

func (l *Lookup) advance(now time.Time) (deadline time.Time, err error) {
	if err := l.verdict.checkCommitment(l.getView(now)); err != nil || l.demand == transfer.DemandNone {
		return time.Time{}, err
	}
	if l.needsHolder() {
		err := l.advanceSearch(now)
		return l.search.nextWaveTime, err
	}
	if !now.Before(l.recruitTime) {
		l.recruitHolders(now)
	}
	return l.recruitTime, nil
}

// startRound forgets whom the previous round asked, and starts again from the directory.
func (l *Lookup) startRound() {
	l.search = newSearch(l.config.Purpose, l.question.Kind)
	l.search.addPath(slices.Concat(l.config.Seeds, l.selectSeeds()))
	l.search.addPath(l.foundSeeds)
}

func (l *Lookup) advanceSearch(now time.Time) error {
	if now.Before(l.search.nextWaveTime) {
		return nil
	}
	if len(l.busyHolders) > 0 && now.After(l.busyHolders[0].fallbackTime) {
		for _, busy := range l.busyHolders {
			l.actions = append(l.actions, UseHolder{busy.query})
		}
		l.busyHolders = nil
		return nil
	}
	l.search.isOverloadFalse = l.falseHolderCount >= minFalseHolderCount
	if wave := l.search.takeWave(now, l.config.Memory.GetHedgeDelay()); len(wave) > 0 {
		l.askPeers(now, wave)
		return nil
	}
	l.round++
	if err := l.checkRoundEnd(now); err != nil {
		return err
	}
	l.closeQueries(now, maxWaveDelay)
	l.startRound()
	l.search.nextWaveTime = now.Add(min(time.Duration(l.round-1)*roundPauseStep, maxWaveDelay))
	return nil
}

// checkRoundEnd returns the error that ends the fetch after a round, or nil if it continues.
func (l *Lookup) checkRoundEnd(now time.Time) error {
	if len(l.busyHolders) > 0 || l.search.busyWave > 0 && l.round <= maxUnprovenBusyRounds {
		l.verdict.hasAskedAll = true
		return nil
	}
	if err := l.verdict.checkExhaustedRound(l.round, l.resolution, l.getView(now)); err != nil {
		return err
	}
	if l.config.MaxRounds > 0 && l.round >= l.config.MaxRounds && l.demand == transfer.DemandFirst {
		return l.ExplainFailure(now)
	}
	return nil
}

// recruitHolders asks one more wave. The pause after it lets new holders take effect, and grows in case there are none.
func (l *Lookup) recruitHolders(now time.Time) {
	hedgeDelay := l.config.Memory.GetHedgeDelay()
	l.recruitCount++
	l.recruitTime = now.Add(hedgeDelay * time.Duration(1+l.recruitCount*l.recruitCount))
	if !l.search.hasUnasked() {
		l.startRound()
	}
	l.askPeers(now, l.search.takeWave(now, hedgeDelay))
	if l.search.isOverloaded() {
		l.recruitTime = l.search.nextWaveTime.Add(hedgeDelay) // New holders are about to appear.
	}
}

func (l *Lookup) askPeers(now time.Time, peers []*candidate) {
	get := wire.NewGet(l.question)
	get.AcceptsAbsenceProof = get.Hash != nil && l.question == l.config.Key
	get.Purpose, get.ReferralCount = l.config.Purpose, referralCounts[0]
	if l.search.waveCount <= wideWaveCount {
		get.ReferralCount = referralCounts[min(l.round, len(referralCounts)-1)]
	}
	if !l.busyTime.IsZero() {
		get.WaitMilliseconds = uint16(min(now.Sub(l.busyTime).Milliseconds()+1, math.MaxUint16))
	}
	nearIndex := slices.IndexFunc(peers, func(peer *candidate) bool { return l.config.Memory.isNear(peer.contact) })
	for index, peer := range peers {
		if peer.isPending = !l.config.IsExcluded(peer.contact); peer.isPending {
			query := &Query{Contact: peer.contact, Request: *get, peer: peer, sendTime: now}
			l.queries, l.actions = append(l.queries, query), append(l.actions, Ask{query, index == nearIndex})
		}
	}
}

// closeQueries stops waiting for the queries older than minAge.
func (l *Lookup) closeQueries(now time.Time, minAge time.Duration) {
	l.queries = slices.DeleteFunc(l.queries, func(query *Query) bool {
		age := now.Sub(query.sendTime)
		if age >= minAge {
			isSilent := !query.isAnswered && age > l.config.Memory.getSilenceDelay(query.Contact)
			if l.actions = append(l.actions, CloseQuery{query, isSilent}); isSilent {
				l.config.Memory.markSilent(query.Contact)
			}
		}
		return age >= minAge
	})
}
