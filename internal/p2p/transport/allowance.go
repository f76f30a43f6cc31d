package transport

import (
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// freeFragmentCount fragments are what a fully padded request earns. A token replaces the padding.
	freeFragmentCount = amplificationFactor
	// reserveFragmentCount fragments, 128 KiB, let a returning wallet get a typical body in one round trip.
	reserveFragmentCount = 112
	// allowedFragmentCount adds 37 kB that need no acknowledgment, so that a small fetch costs no further request.
	allowedFragmentCount = reserveFragmentCount + 32
	// fragmentRefillTime renews an allowance in 72 s if no receipt arrives, as from a client of an earlier release.
	fragmentRefillTime = 500 * time.Millisecond
)

// allowances bounds the long replies to each host's sessions that have a token but no receipt.
// Anybody behind a shared address can get its token, and name another's port as the source.
// It is safe for concurrent use.
type allowances struct {
	mutex sync.Mutex
	// fullTimes holds the time at which each host's token bucket is full again.
	fullTimes *simplelru.LRU[netip.Prefix, time.Time]
}

// allowanceDebt is what a session has taken from an allowance. allowances.mutex guards it.
type allowanceDebt struct {
	to            netip.AddrPort
	fragmentCount int
}

// addFragments changes the allowance of host by fragmentCount, unless that
// would make it negative, and returns the sum. It requires a.mutex.
func (a *allowances) addFragments(host netip.Addr, fragmentCount int, now time.Time) (remainingCount int) {
	prefix := wire.GetHostPrefix(host)
	fullTime, _ := a.fullTimes.Get(prefix)
	refillTime := max(0, max(0, fullTime.Sub(now))-time.Duration(fragmentCount)*fragmentRefillTime)
	if remainingCount = allowedFragmentCount - int(refillTime/fragmentRefillTime); remainingCount >= 0 && fragmentCount != 0 {
		a.fullTimes.Add(prefix, now.Add(refillTime))
	}
	return remainingCount
}

// getMaxCredit returns the payload bytes that can follow the reply to a Get from host.
func (a *allowances) getMaxCredit(host netip.Addr, now time.Time) uint32 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return uint32(max(0, a.addFragments(host, 0, now)-freeFragmentCount) * FragmentSize)
}

// takeFragments moves fragmentCount from the allowance of the address to into debt, unless remainingCount is negative.
func (a *allowances) takeFragments(debt *allowanceDebt, to netip.AddrPort, fragmentCount int, now time.Time) (remainingCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if remainingCount = a.addFragments(to.Addr(), -fragmentCount, now); remainingCount < 0 {
		return remainingCount
	}
	if debt.to != to {
		*debt = allowanceDebt{to: to}
	}
	debt.fragmentCount += fragmentCount
	return remainingCount
}

// repayDebt acts on a receipt from the address from. One from another port repays nothing.
func (a *allowances) repayDebt(debt *allowanceDebt, from netip.AddrPort, now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if debt.to == from {
		a.addFragments(from.Addr(), debt.fragmentCount, now)
		*debt = allowanceDebt{}
	}
}
