// Package lookup decides whom to ask for a piece, and when a fetch ends without
// one. It does no I/O and verifies nothing: its caller reports what replies prove.
//
// A lookup asks several peers at once and acts on the first useful answer, so it
// never waits out a dead peer. It continues for as long as the transfer needs holders.
//
// Its first wave, and the few that follow referrals, are free. All others cost the
// tokens of package retry. A round ends when tokens or candidates run out, and the
// next starts after a backoff, with a token for each answer, or for each owner left if some are busy.
package lookup

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// wideWaveCount waves at the start of a search ask for long referral lists.
	wideWaveCount = 3
	// A busy reply proves nothing, so it delays a verdict by at most maxBusyRounds.
	maxBusyRounds = 4
	// minRoundTokens pay for a round after one in which nobody answered. With 30% of nodes down, 91% of such rounds reach a live one.
	minRoundTokens = 2
	// routeTokens are left for another route of the fetch.
	routeTokens = retry.MaxFetchTokens / 3
	// Each of the first rounds starts with swarmQueryCount free requests from the latest redirect, which names the newest caches of a hot block.
	swarmQueryCount = 3
	// A round that would start within maxRoundShift before one of the last rounds is merged with it.
	maxRoundShift = 500 * time.Millisecond
	// QueryTimeout exceeds a round trip through a full queue.
	QueryTimeout = 2 * time.Second
)

// referralCounts is the referral length by search; the last entry repeats. Later
// searches go past the owners, to former owners that kept their copies.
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
	// NumberHint, unless it is 0, is the number of a block that Key names by hash. It selects the slot.
	NumberHint uint64
	// Purpose selects how many peers are raced.
	Purpose wire.Purpose
	// Seeds are asked before the contacts of Directory.
	Seeds []wire.Contact
	// MinHedgeDelay, if set, saves bytes at the cost of time: until a holder answers, no further peer is asked sooner
	// after a silent one, and near peers replace none.
	MinHedgeDelay time.Duration
	// MaxRounds limits the rounds, unless it is 0.
	MaxRounds int
	// HasCurrentCheckpoint is true if Memory follows the mesh's checkpoints, so that one answer suffices for a verdict.
	HasCurrentCheckpoint bool
	// NeedsQuorum adds peers to the first wave that no referrer has chosen: random ones, or the LateSeedCount seeds that are about to be found.
	NeedsQuorum   bool
	LateSeedCount int
	// IsEndless leaves the end of a lookup for CheckpointKey to the caller.
	IsEndless bool

	Directory Directory
	Memory    *Memory
	// Account, if set, is that of the fetch.
	Account *retry.Account
	// BlockCountHint is a lower bound of the ledger's length.
	BlockCountHint uint64
	// ReadWallClock returns the time that checkpoint timestamps are compared with.
	ReadWallClock func() time.Time
	// IsExcluded reports whether a peer must not be asked.
	IsExcluded func(wire.Contact) bool
	// GetDeadline, if set, returns when the fetch times out unless it progresses, or zero.
	GetDeadline func() time.Time
	// WasLinkFullSince, if set, reports whether the client's downloads have filled its link after an instant.
	WasLinkFullSince func(time.Time) bool
}

// Query is one Get.
type Query struct {
	Contact wire.Contact
	Request wire.Get
	// IsCheckpointOnly is true if Request is for CheckpointKey in place of the piece.
	IsCheckpointOnly bool
	// SeeksRegion is true if Request must leave KnownCheckpoint zero, which makes the peer name nodes of all regions.
	SeeksRegion bool

	peer       *candidate
	sendTime   time.Time
	isAnswered bool
}

type busyPeer struct {
	contact   wire.Contact
	retryTime time.Time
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
	// spareSeeds is their path in the current search.
	spareSeeds *path
	// regionProbeCount requests have followed the later referrals of far seeds.
	regionProbeCount int

	// startTime is that of the first wave.
	startTime time.Time

	search *search
	// round counts the backoffs, and failedSearchCount the searches whose owners had nothing to offer.
	round, failedSearchCount int
	// startedRound is the latest whose backoff has ended.
	startedRound              int
	allowance                 retry.Allowance
	hasCrowdTokens, hasAnswer bool
	// skippedBackoff is what BackoffEnded has cut from the latest backoff.
	skippedBackoff time.Duration
	// isAfterSilence is true from the second round without any answer until the next answer, and hasMetSilence for good.
	isAfterSilence, hasMetSilence bool
	// lastRoundTime is the start of the latest round that was timed by the deadline, or zero.
	lastRoundTime time.Time
	// answeredCount requests of this round were answered, apart from busyCount with "busy".
	answeredCount, busyCount int
	// busyPeers are to be asked again, earliest first.
	busyPeers []busyPeer
	// holders were passed to the transfer.
	holders []wire.Contact
	// busyTime is when a holder was first busy, or zero.
	busyTime time.Time
	// isContended is true once minBusyHolderCount more holders were busy than have offered the payload.
	isContended bool

	// replacementCount waves have replaced silent peers, and slotListCount requests have asked for slot peers.
	replacementCount, slotListCount int
	// lacksSlotPeers is true if the block is in a slot of which the client knows too few nodes.
	lacksSlotPeers bool
	// isConcluded is true once the fetch has an outcome, and needs only answers for a quorum.
	isConcluded bool

	refusals     refusals
	redirects    redirects
	seedFallback seedFallback

	queries []*Query
	verdict verdict
	actions []Action

	demand transfer.Demand
	// extensionCount waves have sought further holders, and the next may from extensionTime on.
	extensionCount int
	extensionTime  time.Time
}

// New returns a lookup, which its first Timeout starts.
func New(config Config) *Lookup {
	l := &Lookup{config: config, question: config.Key, verdict: verdict{key: config.Key}}
	if config.HasCurrentCheckpoint {
		l.verdict.waivedWitnessCount = QuorumSize - 1
	}
	l.allowance = retry.Allowance{Budget: &config.Memory.Budget, Account: config.Account, ReservedTokens: routeTokens}
	if config.Memory.HasAnswer() {
		l.allowance.ReservedTokens += minRoundTokens // Two silent waves show an outage, whose last rounds need them more.
	}
	l.allowance.RenewTokens()
	l.startSearch()
	return l
}

// Step applies event, and returns what to do and when to send Timeout, which is
// zero for never. Only Timeout starts a wave or gives a verdict, so a caller can
// first report all replies that have arrived. Only Concluded or Closed may follow a Fail.
func (l *Lookup) Step(now time.Time, event Event) (actions []Action, deadline time.Time) {
	l.actions, deadline = nil, now
	switch event := event.(type) {
	case Answered:
		l.extensionTime = now.Add(max(l.extensionTime.Sub(now), hedgeMargin)) // The same wave may find more holders.
		if count := len(l.queries); count > 0 && event.IsComplete {
			dueTime := l.queries[count-1].sendTime.Add(min(event.RoundTrip, maxRoundTrip) + hedgeMargin)
			l.extensionTime = now.Add(max(l.extensionTime.Sub(now), dueTime.Sub(now))) // So may a later one, at this holder's distance.
		}
		l.handleAnswer(now, event)
	case Discarded:
		event.Query.isAnswered, event.Query.peer.isPending = true, false
	case Refused:
		l.handleRefusal(now, event)
	case Redirected:
		l.handleRedirect(now, event)
	case SeedsFound:
		l.addFoundSeeds(now, event.Contacts)
	case DemandChanged:
		if !l.needsHolder() && l.round == 0 {
			l.search.nextWaveTime = now
		}
		l.demand = event.Demand
	case BackoffEnded:
		if l.startedRound < l.round && l.needsHolder() && !l.search.nextWaveTime.Equal(l.lastRoundTime) {
			l.skippedBackoff, l.search.nextWaveTime = max(l.search.nextWaveTime.Sub(now), 0), now
		}
	case Timeout:
		var err error
		if deadline, err = l.advance(now); err != nil {
			l.actions = append(l.actions, Fail{Err: err})
		}
	case AnswersMissing:
		if deadline = l.replaceSilentPeers(now, event.Count); deadline.IsZero() && l.isConcluded && event.Count > 0 {
			deadline = l.findAnswerDueTime(now)
		}
	case Concluded:
		l.isConcluded = true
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
	if err := l.verdict.checkCommitment(l.getView(now)); err != nil && !l.config.IsEndless {
		return time.Time{}, err
	}
	if l.demand == transfer.DemandNone {
		return time.Time{}, nil
	}
	if l.isRefused() {
		return l.advanceRefused(now), nil
	}
	if l.needsHolder() {
		fallbackTime := l.advanceSeedFallback(now)
		err := l.advanceSearch(now)
		return timing.GetEarlier(l.search.nextWaveTime, fallbackTime), err
	}
	if !now.Before(l.extensionTime) {
		l.extendSearch(now)
	}
	return l.extensionTime, nil
}

// startSearch forgets whom the previous search asked, and starts again from the directory.
func (l *Lookup) startSearch() {
	l.search = newSearch(l.config.Purpose, l.question.Kind, &l.allowance, l.search == nil)
	l.search.hasBusyPeer = !l.busyTime.IsZero()
	seeds := l.selectSeeds()
	if l.search.isFirst && !l.config.IsEndless {
		seeds = l.prependLikelyHolders(seeds)
	}
	seeds = slices.Concat(l.config.Seeds, seeds)
	if l.config.IsEndless {
		seeds = slices.DeleteFunc(seeds, l.config.IsExcluded) // They would take the positions of peers that can vote.
	}
	if l.search.isFirst && (l.config.NeedsQuorum || l.question == CheckpointKey && !l.config.HasCurrentCheckpoint) {
		seeds = l.planQuorumWave(seeds)
	}
	if l.search.isFirst {
		seeds = l.planBootstrapWave(seeds)
	}
	l.search.addPath(seeds)
	l.spareSeeds = l.search.addPath(l.foundSeeds)
}

func (l *Lookup) advanceSearch(now time.Time) error {
	if now.Before(l.search.nextWaveTime) {
		return nil
	}
	isFirstWave := l.search.waveCount == 0
	l.startTime = cmp.Or(l.startTime, now)
	if wave := l.takeWave(now); len(wave) > 0 || isFirstWave && l.isResolvingSeeds() {
		l.askPeers(now, wave, l.getCause())
		if l.isResolvingSeeds() {
			l.search.nextWaveTime = now.Add(resolveTimeout)
		}
		l.search.nextWaveTime = timing.GetEarlier(l.search.nextWaveTime, l.findLastRoundTime(now))
		return nil
	}
	l.round++
	if err := l.checkRoundEnd(now); err != nil {
		return err
	}
	l.scheduleRound(now)
	return nil
}

func (l *Lookup) takeWave(now time.Time) []*candidate {
	var due []wire.Contact
	for _, busy := range l.busyPeers {
		if !now.Before(busy.retryTime) {
			due = append(due, busy.contact)
		}
	}
	isRoundStart := l.startedRound < l.round
	if l.startedRound = l.round; isRoundStart {
		l.allowance.RenewTokens()
	}
	if seeds := l.selectSeedPath(); l.startsFromSeeds() && !l.hasAnswer && l.round == 0 && l.search.waveCount > 0 {
		l.search.followed = seeds // They are likelier to be live than bootnodes.
	}
	wave := l.search.takeWave(now, max(l.config.Memory.GetHedgeDelay(), l.config.MinHedgeDelay), due)
	if redirect := l.search.redirect; isRoundStart && l.round <= maxBusyRounds && redirect != nil && redirect.findUnasked() != nil {
		wave = slices.Concat(wave, l.search.takeSeveral(redirect, swarmQueryCount))
		if !l.search.isExhausted() { // Redirects must not keep the first holders from being asked again.
			wave = append(wave, l.search.takeRetries(due[:min(1, len(due))])...)
		}
	}
	l.busyPeers = slices.DeleteFunc(l.busyPeers, func(busy busyPeer) bool {
		return slices.ContainsFunc(wave, func(asked *candidate) bool { return asked.contact == busy.contact })
	})
	return wave
}

// scheduleRound starts a backoff.
func (l *Lookup) scheduleRound(now time.Time) {
	l.closeQueries(now, QueryTimeout)
	tokenCount := l.countRoundTokens()
	if l.allowance.AddTokens(tokenCount); !l.knowsLivePeers() {
		l.allowance.ReservedTokens = 0 // Most nodes of the network file may have left.
	}
	// The busy peers may be lying, so they only delay the next search.
	if l.search.isExhausted() && (len(l.busyPeers) == 0 || l.round%maxBusyRounds == 0) {
		// A full link drops the long replies of holders, and passes referrals. A wider search would ask them less often.
		if wasFull := l.config.WasLinkFullSince; wasFull == nil || !wasFull(now.Add(-QueryTimeout)) {
			l.failedSearchCount++
		}
		l.startSearch()
	}
	if l.demand == transfer.DemandFirst && len(l.busyPeers) == 0 {
		for _, holder := range routing.SampleSlice(l.holders, minRoundTokens) { // The client's own link may have cost the transfer its holders.
			l.busyPeers = append(l.busyPeers, busyPeer{holder, now})
		}
	}
	l.search.nextWaveTime, l.skippedBackoff = now.Add(l.skippedBackoff+l.allowance.StartBackoff(l.config.Memory.GetHedgeDelay())), 0
	l.isAfterSilence = l.round > 1 && l.answeredCount+l.busyCount == 0
	// The first nodes to return may be busy, or know no peers yet.
	l.hasMetSilence = l.hasMetSilence || l.isAfterSilence
	if start := l.findLastRoundTime(now); !start.IsZero() && start.Before(l.search.nextWaveTime.Add(maxRoundShift)) {
		minCount := minRoundTokens
		if l.knowsLivePeers() {
			minCount--
		}
		if !l.lastRoundTime.IsZero() {
			minCount++ // No further round follows.
		}
		l.lastRoundTime, l.search.nextWaveTime = start, start
		l.allowance.AddTokens(max(minCount-tokenCount, 0))
	}
	l.answeredCount, l.busyCount = 0, 0
}

// findLastRoundTime returns when the deadline next requires a round, to notice that an outage has ended, or zero.
func (l *Lookup) findLastRoundTime(now time.Time) time.Time {
	if !l.hasMetSilence || l.config.GetDeadline == nil {
		return time.Time{}
	}
	return retry.FindLastAttemptTime(l.config.GetDeadline(), l.lastRoundTime, now)
}

// countRoundTokens returns the requests of the next round. While holders are busy, only the other owners can help.
func (l *Lookup) countRoundTokens() int {
	switch ownerCount, isKnown := l.search.countUnaskedOwners(); {
	case l.config.IsEndless:
		return minRoundTokens // Answers that do not count toward the quorum would otherwise pay for ever more.
	case l.search.isOverloaded() && isKnown:
		return max(min(l.answeredCount+l.busyCount, ownerCount), 1)
	case !l.hasAnswer && l.knowsLivePeers():
		return 1 // One request detects the end of an outage.
	default:
		return max(l.answeredCount, minRoundTokens)
	}
}

// checkRoundEnd returns the error that ends the fetch after a round, or nil if it continues.
func (l *Lookup) checkRoundEnd(now time.Time) error {
	if l.busyCount > 0 && l.round <= maxBusyRounds {
		l.verdict.hasAskedAll = true
		return nil
	}
	// A lack of tokens says nothing about the owners.
	if l.search.isExhausted() || l.round > maxBusyRounds {
		if err := l.verdict.checkExhaustedRound(l.round, l.getView(now)); err != nil {
			return err
		}
	}
	if l.config.MaxRounds > 0 && l.round >= l.config.MaxRounds && l.demand == transfer.DemandFirst {
		return l.ExplainFailure(now)
	}
	return nil
}

// extendSearch asks one more wave for a transfer that progresses. The pause after it
// lets new holders take effect, and grows in case there are none.
func (l *Lookup) extendSearch(now time.Time) {
	wave := l.takeWave(now)
	if len(wave) == 0 {
		l.scheduleRound(now)
		l.extensionTime = l.search.nextWaveTime
		return
	}
	l.askPeers(now, wave, l.getCause())
	l.extensionCount++
	l.extensionTime = now.Add(l.config.Memory.GetHedgeDelay() * time.Duration(1+l.extensionCount*l.extensionCount))
}

func (l *Lookup) askPeers(now time.Time, peers []*candidate, cause transport.Cause) {
	get := wire.NewGet(l.question)
	get.AcceptsAbsenceProof = get.Hash != nil && l.question == l.config.Key
	get.Purpose, get.ReferralCount = l.config.Purpose, referralCounts[0]
	if l.search.waveCount <= wideWaveCount {
		get.ReferralCount = referralCounts[min(l.failedSearchCount, len(referralCounts)-1)]
	}
	// A reply arrives as one burst, so a link with a smaller buffer loses its end every time.
	if l.round > 0 && (get.ReferralCount == referralCounts[0] || !l.hasAnswer) {
		get.ReferralCount = wire.ShortReplyReferralCount
	}
	if newest := l.getView(now); l.verdict.isAbsent(newest) && newest.isFresh() {
		get.AcceptsAbsenceProof, get.ReferralCount = false, QuorumSize // Only witnesses are still missing.
	}
	if l.isContended || !l.busyTime.IsZero() && len(l.holders) == 0 {
		get.WaitMilliseconds = uint16(min(now.Sub(l.busyTime).Milliseconds()+1, math.MaxUint16))
	}
	firstIndex := len(l.queries)
	nearIndex := slices.IndexFunc(peers, func(peer *candidate) bool { return l.config.Memory.hasAnsweredNearby(peer.contact) })
	seeksRegion := l.isWalletRead() && l.search.isFirst && l.search.waveCount <= 2 && l.config.Memory.seeksRegion()
	for index, peer := range peers {
		if peer.isPending = !l.config.IsExcluded(peer.contact); peer.isPending {
			l.refusals.recordQuery(now)
			query := &Query{Contact: peer.contact, Request: *get, SeeksRegion: seeksRegion, peer: peer, sendTime: now}
			l.queries, l.actions = append(l.queries, query), append(l.actions, Ask{query, index == nearIndex, cause})
		}
	}
	if get.ReferralCount == referralCounts[0] {
		l.requestSlotLists(now, l.queries[firstIndex:])
	}
}

func (l *Lookup) getCause() transport.Cause {
	switch {
	case l.round > 0:
		return transport.CauseRetry
	case l.search.waveCount <= 1:
		return transport.CauseFirstWave
	case l.search.referralWave == l.search.waveCount:
		return transport.CauseReferral
	default:
		return transport.CauseHedge
	}
}

// closeQueries stops waiting for the queries older than minAge.
func (l *Lookup) closeQueries(now time.Time, minAge time.Duration) {
	l.queries = slices.DeleteFunc(l.queries, func(query *Query) bool {
		age := now.Sub(query.sendTime)
		if age >= minAge {
			l.actions = append(l.actions, CloseQuery{query, !query.isAnswered && l.config.Memory.checkSilence(query.Contact, age)})
		}
		return age >= minAge
	})
}
