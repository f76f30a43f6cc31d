package transport

import (
	"errors"
	"net/netip"
	"sync"

	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// ErrBusy means that a peer is alive, but had no capacity for the request.
var ErrBusy = errors.New("peer is busy")

// groupPercent is the share of a group of senders. It is large because all
// clients of a lab may be one group.
const groupPercent = 75

// Quota divides the slots of one resource among senders. A sender is a public
// host, or one port of a loopback or private host. Its group is the public
// subnet, or all ports of that host. Each may hold only a share of the slots
// that the others leave, so shares shrink as the resource fills, and the last
// slots go to senders that hold none. It is safe for concurrent use.
type Quota struct {
	capacity, senderLimit int

	mutex         sync.Mutex
	usedCount     int
	countBySender map[netip.AddrPort]int
	countByGroup  map[netip.Prefix]int
}

// NewQuota returns a quota of capacity slots, of which a sender may hold
// senderLimit while no other holds any.
func NewQuota(capacity, senderLimit int) *Quota {
	return &Quota{
		capacity: capacity, senderLimit: senderLimit,
		countBySender: make(map[netip.AddrPort]int), countByGroup: make(map[netip.Prefix]int),
	}
}

func getQuotaKeys(from netip.AddrPort) (sender netip.AddrPort, group netip.Prefix) {
	if wire.IsPublic(from.Addr()) {
		return wire.GetSenderKey(from), wire.GetSubnetPrefix(from.Addr())
	}
	return wire.GetSenderKey(from), wire.GetHostPrefix(from.Addr())
}

// TryAcquire reports whether the sender at from got a slot. If so, call Release after its use.
func (q *Quota) TryAcquire(from netip.AddrPort) bool {
	sender, group := getQuotaKeys(from)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	freeCount, senderCount, groupCount := q.capacity-q.usedCount, q.countBySender[sender], q.countByGroup[group]
	if senderCount*q.capacity >= q.senderLimit*(freeCount+senderCount) || groupCount*100 >= groupPercent*(freeCount+groupCount) {
		return false
	}
	q.usedCount++
	q.countBySender[sender]++
	q.countByGroup[group]++
	return true
}

// Release returns a slot of the sender at from.
func (q *Quota) Release(from netip.AddrPort) {
	sender, group := getQuotaKeys(from)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.usedCount--
	decrementCount(q.countBySender, sender)
	decrementCount(q.countByGroup, group)
}

func decrementCount[K comparable](counts map[K]int, key K) {
	counts[key]--
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// IsHalfUsed reports whether half of the capacity, or of the limit of the sender at from, is in use.
func (q *Quota) IsHalfUsed(from netip.AddrPort) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.usedCount >= q.capacity/2 || q.countBySender[wire.GetSenderKey(from)] >= q.senderLimit/2
}
