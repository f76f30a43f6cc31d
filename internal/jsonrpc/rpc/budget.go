package rpc

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// budgetSize is the memory that all requests share. It admits 96 fetches at once.
	budgetSize = 96 << 20
	// growthLimit is the part of the budget for requests that already hold some. The
	// rest lets requests for one block pass while log queries and batches wait.
	growthLimit = budgetSize / 2
	// maxBudgetWait exceeds the time for which a client that stopped reading holds memory.
	maxBudgetWait = time.Minute
)

var errBusy = codedError{codeLimitExceeded, fmt.Sprintf("the endpoint is busy: other requests have occupied its memory for %s", maxBudgetWait)}

// memoryBudget bounds the memory of all HTTP requests together. A request reserves
// bytes before it allocates them, and waits while the budget is full.
//
// The size of a reply is known only when it is complete, so unfinished replies
// could fill the budget and wait for each other. Therefore one request at a time
// is exempt: its bytes are not counted, and only maxResponseSize bounds them.
//
// The zero value is ready to use.
type memoryBudget struct {
	mutex sync.Mutex
	// usedSize is the size of all accounts, the exempt one included.
	usedSize int
	exempt   *memoryAccount
	// waiters is in order of arrival.
	waiters []*budgetWaiter
}

// memoryAccount holds the reservations of one HTTP request.
type memoryAccount struct {
	budget *memoryBudget
	size   int
	// replySize is the size of the results that the request holds or is reading, from the mesh and the upstream.
	replySize atomic.Int64
	// fetchSlots bounds the blocks in progress, also while the account is exempt. Only openAccount sets it.
	fetchSlots chan struct{}
}

type budgetWaiter struct {
	*reservation
	targetSize int
	granted    chan struct{}
}

// reservation is the memory of one block or request body. It lasts until its
// account is released. Only one goroutine may use it.
type reservation struct {
	account *memoryAccount
	size    int
	// limit, if set, replaces budgetSize as the shared size up to which it is granted.
	limit int
}

func (b *memoryBudget) getSharedSize() int {
	if b.exempt == nil {
		return b.usedSize
	}
	return b.usedSize - b.exempt.size
}

// admitWaiter decides whether waiter may proceed, and exempts its account if necessary.
func (b *memoryBudget) admitWaiter(waiter *budgetWaiter) bool {
	limit := cmp.Or(waiter.limit, budgetSize)
	if waiter.account.size > waiter.size {
		limit = min(limit, growthLimit)
	}
	if growth := waiter.targetSize - waiter.size; growth <= 0 || b.getSharedSize()+growth <= limit {
		return true
	}
	// Moving the exemption to a larger account only lowers the shared size.
	if b.exempt == nil || waiter.account.size > b.exempt.size {
		b.exempt = waiter.account
	}
	return b.exempt == waiter.account
}

func (b *memoryBudget) hasWaiters() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.waiters) > 0
}

func (b *memoryBudget) grantWaiters() {
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter *budgetWaiter) bool {
		if !b.admitWaiter(waiter) {
			return false
		}
		growth := waiter.targetSize - waiter.size
		b.usedSize += growth
		waiter.account.size += growth
		waiter.size = waiter.targetSize
		close(waiter.granted)
		return true
	})
}

// setSize waits until the reservation has size bytes. Shrinking never waits or fails.
func (r *reservation) setSize(ctx context.Context, size int) error {
	budget, waiter := r.account.budget, &budgetWaiter{r, size, make(chan struct{})}
	budget.mutex.Lock()
	// A reservation that shrinks goes first, so that the others can use its bytes.
	index := len(budget.waiters)
	if size <= r.size {
		index = 0
	}
	budget.waiters = slices.Insert(budget.waiters, index, waiter)
	budget.grantWaiters()
	budget.mutex.Unlock()

	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	case <-time.After(maxBudgetWait):
	}
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if index = slices.Index(budget.waiters, waiter); index < 0 {
		return nil
	}
	budget.waiters = slices.Delete(budget.waiters, index, index+1)
	return cmp.Or(wrapFetchError(ctx.Err()), error(errBusy))
}

// releaseAll frees the account's reservations, after their last use.
func (a *memoryAccount) releaseAll() {
	budget := a.budget
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.usedSize -= a.size
	if budget.exempt == a {
		budget.exempt = nil
	}
	budget.grantWaiters()
}
