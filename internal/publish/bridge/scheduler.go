package bridge

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// A peer that was full or had a small radius gets offers again after statusLifetime,
// or after blockedStatusLifetime while publishing is blocked.
const (
	statusLifetime        = 30 * time.Second
	blockedStatusLifetime = 8 * time.Second
)

// lastResortDelay lets full owners trim before a record goes to farther nodes.
const lastResortDelay = 10 * time.Second

// scheduler decides which records go to which peers. Its methods take the
// current time and do no I/O.
//
// Invariant: every unfinished task is blocked, awaits a poll, or has a copy in a
// queue or in a transfer, and whatever removes that copy plans the task again.
type scheduler struct {
	saving
	view placement.View
	// peers is parallel to view.Members.
	peers     []*peer
	suspended map[*peer]time.Time
	tasks     map[*task]struct{}
	// blocked has the tasks that lack owners, and the state that gives the reason.
	// An unsaved task stays in it during retries, so that the state is stable.
	blocked map[*task]string
	// waiting lists the peers with queued copies, oldest first.
	waiting   [priorityCount][]*peer
	transfers map[*transfer]struct{}
	admission admission
	hedging   hedging
	plan      placement.Plan
	// forwardCount requests to forwarders are in progress, and forwardTimes has the durations of the latest ones.
	forwardCount int
	forwardTimes hedging
}

func newScheduler(limits network.SubnetLimits) *scheduler {
	return &scheduler{
		view: placement.View{SubnetLimits: limits}, admission: newAdmission(), saving: saving{awaiting: map[*task]struct{}{}},
		suspended: map[*peer]time.Time{}, tasks: map[*task]struct{}{}, blocked: map[*task]string{}, transfers: map[*transfer]struct{}{},
	}
}

func (s *scheduler) addTask(added *task, now time.Time) {
	s.tasks[added] = struct{}{}
	added.copies = map[*peer]*copyAttempt{}
	s.planTask(added, now)
}

// planTask queues a task for the owners that lack it, and notes when it is
// saved, finished or blocked.
func (s *scheduler) planTask(planned *task, now time.Time) {
	if planned.isFinished() {
		return
	}
	for _, attempt := range planned.copies {
		attempt.isOwner = false
	}
	if planned.isRevoked() {
		s.finishTask(planned)
		return
	}
	goal, requiredCount := s.view.GetPublishGoal(), network.SavedCopies
	canRelease := s.isCutOff() && planned.onSent != nil
	if canRelease && !planned.isSaved {
		// More copies would be surplus after a partition. No number of them saves the record, so any owner is worth sending to.
		goal.Copies, goal.LiveCopies, requiredCount = network.SavedCopies, network.SavedCopies, 1
	}
	goal.HasLastResort = !planned.blockedTime.IsZero() && now.Sub(planned.blockedTime) >= lastResortDelay
	s.view.PlanRecord(&s.plan, planned.position, goal, func(index int) placement.Holding {
		return planned.getHolding(s.peers[index])
	})
	s.updateSaved(planned, now)
	if !planned.isSaved && len(s.plan.Holders)+len(s.plan.Offers) < requiredCount {
		s.blocked[planned], planned.blockedTime = s.diagnoseShortage(planned), cmp.Or(planned.blockedTime, now)
		return
	}
	if len(s.plan.Holders) >= network.SavedCopies {
		delete(s.blocked, planned)
	}
	if s.plan.IsSettled() && (planned.isSaved || canRelease) {
		if !planned.isSaved {
			planned.onSent()
		}
		s.finishTask(planned)
	}
	s.enqueueOffers(planned, now)
}

func (s *scheduler) finishTask(finished *task) {
	delete(s.tasks, finished)
	delete(s.blocked, finished)
	delete(s.awaiting, finished)
	finished.item, finished.copies, finished.forwarders = nil, nil, nil
	finished.onFinished()
}

// enqueueOffers queues the idle copies of the latest plan, except those that wait for a forwarder.
func (s *scheduler) enqueueOffers(planned *task, now time.Time) {
	offered := make([]*copyAttempt, len(s.plan.Offers))
	for offerIndex, index := range s.plan.Offers {
		owner := s.peers[index]
		attempt := planned.copies[owner]
		if attempt == nil {
			attempt = &copyAttempt{task: planned, peer: owner}
			planned.copies[owner] = attempt
		}
		attempt.isOwner = true
		attempt.ranking.Rank = s.plan.OfferRanks[offerIndex]
		attempt.ranking.IsLastResort = owner.Position^planned.position > owner.Status.Radius
		offered[offerIndex] = attempt
	}
	planned.chooseForwarders(offered, now)
	for _, attempt := range offered {
		if attempt.state != copyIdle {
			continue
		}
		if level, isDue := attempt.selectQueue(now); isDue {
			attempt.peer.queues[level].addCopy(attempt, now)
			s.listWaitingPeer(attempt.peer, level)
		}
	}
}

// diagnoseShortage tells whether a record lacks nodes or lacks space on them.
func (s *scheduler) diagnoseShortage(blocked *task) string {
	subnets, nodeCount := placement.SubnetCounter{Limits: s.view.SubnetLimits}, 0
	getPosition := func(index int) uint64 { return s.peers[index].Position }
	for index := range placement.WalkClosest(len(s.peers), getPosition, blocked.position) {
		node := s.peers[index]
		if attempt := blocked.copies[node]; attempt != nil && attempt.hasFailed {
			continue
		}
		if node.Liveness == placement.Live && !node.Status.Flags.Has(wire.FlagLeaving) && subnets.Admit(node.Address.Addr()) {
			nodeCount++
			if nodeCount == network.SavedCopies {
				return StateMeshFull
			}
		}
	}
	return StateTooFewNodes
}

// getBlockedState returns why publishing is blocked, or "".
func (s *scheduler) getBlockedState() (state string) {
	if s.isCutOff() {
		return StateCutOff
	}
	for _, state = range s.blocked {
		if state == StateTooFewNodes {
			break
		}
	}
	return state
}

// removeRevokedTasks must follow every revocation of claims.
func (s *scheduler) removeRevokedTasks(now time.Time) {
	for candidate := range s.tasks {
		if candidate.isRevoked() {
			s.planTask(candidate, now)
		}
	}
}

// setMembership applies a crawl and its poll. Only this ends a cut-off, because
// the node list from before it may be outdated.
func (s *scheduler) setMembership(current membership, targetCopies int, now time.Time) {
	hasQuorum := current.rule.isMetBy(current.poll)
	storingCount, medianCoreRadius := current.poll.MeasureStorage()
	s.view.TargetCopies, s.view.CoreRadius = targetCopies, placement.ComputeCoreRadius(targetCopies, storingCount)
	// Cores are smaller than the count implies on full nodes, and soon after a loss of nodes.
	s.setNodes(current.nodes, min(s.view.CoreRadius, medianCoreRadius), now)
	for index, isInCrowd := range population.MarkCrowds(current.nodes) {
		s.peers[index].isInCrowd = isInCrowd
	}
	if !hasQuorum {
		s.cutOffTime = now
	} else if s.isCutOff() && current.pollTime.After(s.cutOffTime) {
		s.resumePublishing()
	}
	for planned := range s.tasks {
		s.planTask(planned, now)
	}
	s.finishPoll(current.pollTime, hasQuorum, now)
}

// setNodes replaces the members of the view. While publishing is blocked it also
// discards refusals and suspensions, so that every node is tried again.
func (s *scheduler) setNodes(nodes []crawl.Node, coreRadius uint64, now time.Time) {
	isBlocked := len(s.blocked) > 0
	removed := make(map[wire.Contact]*peer, len(s.peers))
	for _, known := range s.peers {
		removed[known.Contact] = known
	}
	s.view.Members, s.peers = make([]placement.Member, len(nodes)), make([]*peer, len(nodes))
	for index, node := range nodes {
		listed := removed[node.Contact]
		if listed == nil {
			listed = &peer{Member: &placement.Member{Contact: node.Contact}}
		}
		delete(removed, node.Contact)
		s.view.Members[index] = *listed.Member
		listed.Member, s.peers[index] = &s.view.Members[index], listed
		if age := now.Sub(listed.statusTime); age > statusLifetime || isBlocked && age > blockedStatusLifetime {
			// This stands for the peer's status until a reply shows it.
			listed.Status = wire.Status{Radius: placement.MaxRadius, CoreRadius: coreRadius}
		}
		if isBlocked {
			s.resumePeer(listed)
		}
	}
	for _, unlisted := range removed {
		unlisted.Member = &placement.Member{Contact: unlisted.Contact, Liveness: placement.Dead}
		delete(s.suspended, unlisted)
	}
	for retried := range s.blocked {
		retried.resetCopies(copyDeclined)
	}
}

// updateStatus records the status of a reply. A syncing node remains an owner:
// it asks for retries, which are bounded like any others.
func (s *scheduler) updateStatus(owner *peer, status wire.Status, now time.Time) {
	status.Flags &= wire.FlagNearlyFull | wire.FlagFull | wire.FlagLeaving
	isChanged := status.Radius != owner.Status.Radius || status.Flags != owner.Status.Flags || status.RankLimit != owner.Status.RankLimit
	owner.Status, owner.statusTime = status, now
	if isChanged {
		s.replanPeer(owner, now)
	}
}

// suspendPeer moves a peer's records to the next owners, for at least minDuration.
func (s *scheduler) suspendPeer(owner *peer, minDuration time.Duration, now time.Time) {
	if owner.Liveness == placement.Dead {
		return
	}
	owner.suspension = min(max(minDuration, owner.suspension*suspensionFactor), maxSuspension)
	owner.Liveness, s.suspended[owner] = placement.Dead, now.Add(owner.suspension)
	s.replanPeer(owner, now)
}

func (s *scheduler) resumePeer(owner *peer) {
	owner.Liveness = placement.Live
	delete(s.suspended, owner)
}

// resumeExpiredPeers keeps a peer suspended while its stalled transfers last.
func (s *scheduler) resumeExpiredPeers(now time.Time) {
	for owner, expiry := range s.suspended {
		if !now.Before(expiry) && !owner.hasTransfers() {
			s.resumePeer(owner)
		}
	}
}

// replanPeer plans every task that is queued for owner or in transfer to it.
func (s *scheduler) replanPeer(owner *peer, now time.Time) {
	attempts := slices.Concat(owner.queues[priorityLive].copies, owner.queues[priorityBackfill].copies, owner.queues[priorityCrowd].copies,
		owner.queues[priorityForwarded].copies)
	for active := range s.transfers {
		if active.peer == owner {
			attempts = append(attempts, active.copies...)
		}
	}
	for _, attempt := range attempts {
		s.planTask(attempt.task, now)
	}
}
