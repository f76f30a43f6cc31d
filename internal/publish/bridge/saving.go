package bridge

import (
	"time"

	"github.com/nuvola-mesh/nuvola/network"
)

// On the smaller side of a partition, the owners time out and other nodes confirm
// in their stead. Confirmations therefore save a record only once a poll that
// began after them has reached a quorum. Polls also run during all transfers, so
// a partition that heals just before the last poll is noticed too.
// Without a quorum the bridge still sends every record, and then releases it: see unsaved.go.

// pollInterval bounds polls to about 1,000 pings per second, and the delay of "saved".
const pollInterval = 250 * time.Millisecond

// saving is the scheduler's knowledge of the quorum.
type saving struct {
	// awaiting has the tasks that only lack a poll.
	awaiting map[*task]struct{}
	// quorumTime is the start of the latest poll with a quorum.
	quorumTime time.Time
	// cutOffTime is the end of the latest poll without one, or zero once the bridge has resumed.
	cutOffTime time.Time
}

func (s *saving) isCutOff() bool { return !s.cutOffTime.IsZero() }

func (s *scheduler) needsPoll() bool {
	return !s.isCutOff() && len(s.awaiting)+len(s.transfers) > 0
}

// updateSaved advances a task toward saved, from its latest plan.
func (s *scheduler) updateSaved(planned *task, now time.Time) {
	delete(s.awaiting, planned)
	isConfirmed := len(s.plan.Holders) >= network.SavedCopies
	if isConfirmed && !planned.isConfirmed() {
		planned.confirmedTime = now
	}
	switch {
	case planned.isSaved:
	// In a crowd, the first confirmations may all come from chosen IDs.
	case !isConfirmed || !s.plan.IsSettled() && s.countHoldersOutsideCrowds() < network.SavedCopies:
		planned.readyTime = time.Time{}
	case planned.readyTime.IsZero():
		planned.readyTime, s.awaiting[planned] = now, struct{}{}
	case s.isCutOff() || s.quorumTime.Before(planned.readyTime):
		s.awaiting[planned] = struct{}{}
	default:
		planned.isSaved = true
		planned.onSaved()
	}
}

func (s *scheduler) countHoldersOutsideCrowds() (holderCount int) {
	for _, index := range s.plan.Holders {
		if !s.peers[index].isInCrowd {
			holderCount++
		}
	}
	return holderCount
}

// finishPoll applies the result of a poll that began at startTime.
func (s *scheduler) finishPoll(startTime time.Time, hasQuorum bool, now time.Time) {
	switch {
	case !hasQuorum:
		s.cutOffTime = now
	case startTime.After(s.quorumTime):
		s.quorumTime = startTime
	default:
		return
	}
	awaiting := s.awaiting
	s.awaiting = map[*task]struct{}{}
	for ready := range awaiting {
		s.planTask(ready, now)
	}
}

// resumePublishing discards what a partition may have distorted: the suspensions,
// the transfers in progress, and the confirmations of unsaved records. The caller plans all tasks.
func (s *scheduler) resumePublishing() {
	s.cutOffTime = time.Time{}
	clear(s.blocked)
	for _, listed := range s.peers {
		listed.suspension = 0
		s.resumePeer(listed)
	}
	for active := range s.transfers {
		active.isDiscarded = true
	}
	for pending := range s.tasks {
		if !pending.isSaved {
			pending.confirmedTime = time.Time{}
			pending.resetCopies(copyConfirmed)
		}
	}
}
