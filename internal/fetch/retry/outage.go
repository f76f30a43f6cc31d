package retry

import "time"

// OutageTime without any answer is an outage. After its first one, a fetch without a deadline has at least as long
// to finish, because nodes that have just returned are slow. It exceeds the two backoffs around one request to a dead peer.
const OutageTime = 5 * time.Second

// lastAttemptLeads precede a deadline. The first lets a fetch follow a referral and transfer a block, and the second ask a holder.
var lastAttemptLeads = []time.Duration{800 * time.Millisecond, 400 * time.Millisecond}

// FindLastAttemptTime returns when a fetch that meets silence must try again whatever its backoff,
// at the earliest now. previous is the latest such attempt. It returns zero if none is left, or if deadline is zero.
func FindLastAttemptTime(deadline, previous, now time.Time) time.Time {
	for _, lead := range lastAttemptLeads {
		if start := deadline.Add(-lead); !deadline.IsZero() && start.After(previous) {
			return now.Add(max(start.Sub(now), 0))
		}
	}
	return time.Time{}
}
