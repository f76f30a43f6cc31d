package liveness

import "time"

// The budget is a token bucket, in probes. In t seconds a node starts at most
// BudgetBurst + t*BudgetRate probes that time out, and 1/answeredPingCost times
// as many that are answered.
const (
	// BudgetBurst covers the dead peers among all partners and neighbors after a 30% outage, twice.
	BudgetBurst = 192
	// BudgetRate, per second, is ten times a node's routine probes. It costs at most 10 kB/s.
	BudgetRate = 8
	// answeredPingCost is what remains of the charge after an answer, per ping
	// sent. It lets a joining node fill its table from one burst.
	answeredPingCost = 0.1
	// latePingCost replaces answeredPingCost while the node is late, which limits it to 16 answered pings per second.
	latePingCost = 0.5
	// budgetReserve is available only to ClassLive, so that gossip and the
	// detection of a partner's failure never wait for other probes.
	budgetReserve = 32
)

// Probes that only spread or collect a status are also paced, because an outage
// or a restart changes the status of every node at once. Each earns a ping back.
const (
	// paceBurst covers the closest peers, which hold most of a node's records.
	paceBurst = 24
	// paceRate, per second, informs a neighborhood in about 2 minutes.
	paceRate = 2
)

// tokenBucket holds the time at which it is full. It starts full.
type tokenBucket struct {
	// rate is in tokens per second.
	rate, burst float64
	fullTime    time.Time
}

func (b *tokenBucket) computeRefillTime(tokenCount float64) time.Duration {
	return time.Duration(tokenCount * float64(time.Second) / b.rate)
}

// getAvailableTime returns the earliest time at which the bucket holds tokenCount tokens.
func (b *tokenBucket) getAvailableTime(tokenCount float64) time.Time {
	return b.fullTime.Add(-b.computeRefillTime(b.burst - tokenCount))
}

// chargeTokens removes tokenCount tokens, or refunds them if it is negative.
func (b *tokenBucket) chargeTokens(tokenCount float64, now time.Time) {
	if b.fullTime.Before(now) {
		b.fullTime = now
	}
	b.fullTime = b.fullTime.Add(b.computeRefillTime(tokenCount))
}
