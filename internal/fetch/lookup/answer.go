package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func (l *Lookup) handleAnswer(now time.Time, answer Answered) {
	query, evidence := answer.Query, answer.Evidence
	query.isAnswered, query.peer.isPending, l.hasAnswer = true, false, true
	l.endRefusals(now)
	l.releaseRedirectors()
	l.allowance.ReservedTokens = min(l.allowance.ReservedTokens, routeTokens)
	if l.isAfterSilence {
		l.isAfterSilence = false
		l.search.forgetSilence(query.peer.wave)
	}
	answer.resolveDelay = l.config.Memory.getResolveDelay()
	l.config.Memory.observeAnswer(now, answer, l.IsSeed(query.Contact))
	reported := answer
	answer.Contacts = promoteEquidistant(answer)
	l.verdict.isOutsideAnchor = l.verdict.isOutsideAnchor || answer.IsOutsideAnchor
	if evidence.Checkpoint != nil {
		l.config.Memory.ObserveCheckpoint(now, evidence)
		l.verdict.addWitness(query.Contact.Position, evidence)
	}
	if l.isConcluded {
		return
	}
	if query.IsCheckpointOnly {
		l.planSeedFallback(now, query)
		return
	}
	l.seedFallback.isDone = true

	isProven, wasByHash := evidence.IsProven && l.verdict.isCurrent(evidence, l.getView(now)), query.Request.Hash != nil
	if err := evidence.CheckFork(); isProven && err != nil {
		l.actions = append(l.actions, Fail{Err: err, Proof: query})
		return
	}
	hasResolved := isProven && l.resolution == nil && !wasByHash
	if isProven && l.resolution == nil {
		l.adoptResolution(answer)
		if hasResolved && !answer.IsComplete && !l.startsWithSlot(answer.Contacts) {
			answer.Contacts = l.improveReferral(answer.Contacts, answer.Position)
		}
	}
	if isProven && evidence.Checkpoint.Version().IsNewerThan(l.resolution.Checkpoint.Version()) {
		l.resolution = evidence
	}
	if _, isByHash := l.question.Reference.Hash(); isByHash && !wasByHash && !isProven {
		query.peer.wave = 0 // It did not know the hash, so it may still hold the block.
		return
	}
	l.classifyPeer(now, answer, isProven && answer.IsComplete, !hasResolved && l.expectsBetterAnswer(answer))
	l.probeOwnRegion(now, reported)
}

// expectsBetterAnswer reports whether an owner or one of its neighbors may answer the same wave just after answer,
// which names only a route. Across regions, such a peer is probably far.
func (l *Lookup) expectsBetterAnswer(answer Answered) bool {
	isPending := func(other *Query) bool { return !other.isAnswered && other.peer.wave == answer.Query.peer.wave }
	return answer.ReferralKind == wire.ReferralRoute && !l.config.Memory.hasRegions() &&
		slices.ContainsFunc(l.queries, isPending)
}

// classifyPeer acts on the availability in an answer. isUsable is true if its evidence can verify a payload.
// isProvisional is that of search.addReferral.
func (l *Lookup) classifyPeer(now time.Time, answer Answered, isUsable, isProvisional bool) {
	query := answer.Query
	if answer.ReferralKind == wire.ReferralCrowd && !l.hasCrowdTokens {
		l.hasCrowdTokens = true
		l.allowance.AddTokens(crowdTokens)
	}
	switch {
	case isUsable && (answer.Availability == wire.AvailabilityHeld || answer.Availability == wire.AvailabilityPartial):
		l.actions = append(l.actions, UseHolder{query})
		l.verdict.hasHolder, l.holders = true, append(l.holders, query.Contact)
		l.answeredCount++
		l.search.addContacts(query.peer, answer.Contacts, answer.ReferralKind)
		return
	case answer.Availability == wire.AvailabilityBusy:
		l.addBusyPeer(now, answer)
	default:
		l.answeredCount++
	}
	// A key beyond the checkpoint needs only witnesses, and those are already asked.
	isBeyond := answer.Evidence.Checkpoint != nil && l.verdict.isBeyond(l.config.Memory.GetNewestCheckpoint())
	if l.needsHolder() && !isBeyond {
		l.askPeers(now, l.search.addReferral(now, answer, isProvisional), l.getCause())
	} else {
		l.search.addContacts(query.peer, answer.Contacts, answer.ReferralKind)
	}
}

func (l *Lookup) addBusyPeer(now time.Time, answer Answered) {
	l.busyPeers = append(l.busyPeers, busyPeer{answer.Query.Contact, now.Add(answer.RetryDelay)})
	slices.SortStableFunc(l.busyPeers, func(a, b busyPeer) int { return a.retryTime.Compare(b.retryTime) })
	answer.Query.peer.isBusy = true
	l.busyCount, l.busyTime, l.search.hasBusyPeer = l.busyCount+1, cmp.Or(l.busyTime, now), true
	l.isContended = l.isContended || len(l.busyPeers) >= len(l.holders)+minBusyHolderCount
	if l.round == 0 && !slices.ContainsFunc(l.queries, func(query *Query) bool { return !query.isAnswered }) {
		l.search.nextWaveTime = now
	}
}

// adoptResolution redirects a search by number to the holders of the proven hash.
func (l *Lookup) adoptResolution(answer Answered) {
	l.resolution = answer.Evidence
	_, isByNumber := l.question.Reference.Number()
	if !isByNumber || l.question.Kind == content.KindTile || isRecent(l.resolution) {
		return
	}
	l.question.Reference = content.ByHash(l.resolution.Hash)
	l.search.retarget(answer.Query.peer, l.selectSeeds())
	// A wave toward the tile does not make a near resolver's referral a late one. A far resolver leaves the next wave
	// to the near ones of that wave.
	if answer.RoundTrip <= l.config.Memory.GetNearTimeout() {
		l.search.referralWave = 0
	}
}
