package routing

// QueryState is the progress of one request of a lookup or a crawl.
type QueryState uint8

const (
	// QueryUnsent means that the request has not been sent.
	QueryUnsent QueryState = iota
	// QueryPending means that the reply is awaited.
	QueryPending
	// QueryOverdue means that the reply is late, but may still arrive.
	QueryOverdue
	// QueryFailed means that there is no usable reply.
	QueryFailed
	// QueryAnswered means that the reply has arrived.
	QueryAnswered
)

// QueryCounts is the number of requests in each state.
type QueryCounts [QueryAnswered + 1]int

// ReferralScore counts how the contacts of one reply behaved when they were asked.
type ReferralScore struct {
	AnsweredCount, SilentCount int
}

// IsDiscredited reports whether the reply probably consists of invented
// contacts. With 30% of nodes down, an honest one is misjudged 0.1% of the time.
// A nil score, which a seed has, is never discredited.
func (s *ReferralScore) IsDiscredited() bool {
	const silenceAllowance = 6
	return s != nil && s.SilentCount >= silenceAllowance+2*s.AnsweredCount
}
