// Package retry bounds the extra requests of a client: hedges, repetitions after
// silence or "busy", and fallbacks to another route. An overloaded mesh looks like
// one with dead peers, so without a bound those requests would sustain the overload.
//
// An extra request costs tokens. A fetch draws a few from its client's Budget,
// which only successes refill. Without tokens it must wait for a backoff, which doubles.
package retry

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxFetchTokens is the most that one search of a fetch draws. A token pays for one request to one node.
	MaxFetchTokens = 9
	// maxAccountTokens is the most that all searches for one piece draw together: enough for one on each route.
	maxAccountTokens = 2 * MaxFetchTokens
	// budgetCapacity covers the concurrent fetches of a wallet when a third of its contacts vanish.
	budgetCapacity = 8 * MaxFetchTokens
	// successTokens is about twice the mean need of a fetch while 30% of nodes are down.
	successTokens = 4
	// maxBackoff lets a waiting fetch notice the end of an outage within its timeout.
	maxBackoff = 2 * time.Second
)

// Budget is the tokens of one client. The zero value is full, and it is safe for concurrent use.
type Budget struct {
	mutex        sync.Mutex
	spentCount   int
	successCount atomic.Uint64
}

// RecordSuccess refills the budget after a fetch that has got a verified answer.
func (b *Budget) RecordSuccess() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentCount = max(0, b.spentCount-successTokens)
	b.successCount.Add(1)
}

func (b *Budget) takeTokens(maxCount int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count := min(maxCount, budgetCapacity-b.spentCount)
	b.spentCount += count
	return count
}

// Account counts the tokens of all searches for one piece. The zero value is ready to use.
type Account struct{ drawnCount int }

// Allowance is the tokens and the backoff of one search. Create it with Budget set. It is not safe for concurrent use.
type Allowance struct {
	Budget *Budget
	// Account is nil if the search shares no limit with others.
	Account *Account
	// ReservedTokens of MaxFetchTokens are not drawn.
	ReservedTokens int

	drawnCount, balance int
	backoff             time.Duration
	// successCount is that of Budget at the latest RenewTokens.
	successCount uint64
}

// TakeTokens spends as many of maxCount tokens as the fetch can get, and returns
// their number. If that would be below minCount, it spends none.
func (a *Allowance) TakeTokens(minCount, maxCount int) int {
	if a.Account == nil {
		a.Account = new(Account)
	}
	limit := min(MaxFetchTokens-a.ReservedTokens-a.drawnCount, maxAccountTokens-a.Account.drawnCount)
	drawnCount := a.Budget.takeTokens(max(0, min(maxCount-a.balance, limit)))
	a.Account.drawnCount += drawnCount
	a.drawnCount, a.balance = a.drawnCount+drawnCount, a.balance+drawnCount
	if a.balance < minCount {
		return 0
	}
	count := min(a.balance, maxCount)
	a.balance -= count
	return count
}

// RenewTokens lets the fetch draw from the budget again if another one has succeeded since the previous call.
// The mesh then works, and the client's own link has probably lost the replies.
func (a *Allowance) RenewTokens() {
	if count := a.Budget.successCount.Load(); count != a.successCount {
		if a.Account != nil {
			a.Account.drawnCount -= a.drawnCount
		}
		a.successCount = count
		a.drawnCount = 0
	}
}

// HasTokens reports whether TakeTokens would yield at least one token.
func (a *Allowance) HasTokens() bool {
	a.AddTokens(a.TakeTokens(1, 1))
	return a.balance > 0
}

// AddTokens gives the fetch tokens that the budget does not pay for, such as those of the attempt after a backoff.
func (a *Allowance) AddTokens(count int) {
	a.balance += count
}

// StartBackoff returns the pause before the next attempt. The first is 1 to 2 times
// replyTimeout. The jitter keeps clients that failed together from returning together.
func (a *Allowance) StartBackoff(replyTimeout time.Duration) time.Duration {
	a.backoff = min(2*max(a.backoff, replyTimeout), maxBackoff)
	return a.backoff - rand.N(min(a.backoff/2, maxBackoff/4)+1)
}

// HasBackedOff reports whether StartBackoff has been called.
func (a *Allowance) HasBackedOff() bool { return a.backoff > 0 }
