package transport

import (
	"errors"
	"net/netip"
	"sync"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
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
	capacity, senderLimit, overflowCapacity int

	mutex         sync.Mutex
	usedCount     int
	countBySender map[netip.AddrPort]int
	countByGroup  map[netip.Prefix]int
}

// Usage is the amount of a resource that all senders hold, that one sender holds, and that its group holds.
type Usage struct {
	Total, Sender, Group int64
}

// HasShareLeft reports whether the sender may take more of capacity, by the rule of Quota.
func (u Usage) HasShareLeft(capacity, senderLimit int64) bool {
	free := capacity - u.Total
	return free > 0 && u.Sender*capacity < senderLimit*(free+u.Sender) && u.Group*100 < groupPercent*(free+u.Group)
}

// NewQuota returns a quota of capacity slots, of which a sender may hold
// senderLimit while no other holds any.
func NewQuota(capacity, senderLimit int) *Quota {
	return NewQuotaWithOverflow(capacity, senderLimit, 0)
}

// NewQuotaWithOverflow is NewQuota with overflowCapacity further slots, which go
// only to groups that hold no slot. A few groups can fill capacity, but excluding
// another group takes more than overflowCapacity of them. No slot is revoked.
func NewQuotaWithOverflow(capacity, senderLimit, overflowCapacity int) *Quota {
	return &Quota{
		capacity: capacity, senderLimit: senderLimit, overflowCapacity: overflowCapacity,
		countBySender: make(map[netip.AddrPort]int), countByGroup: make(map[netip.Prefix]int),
	}
}

// GetQuotaKeys returns the sender and the group of an address, as Quota defines them.
func GetQuotaKeys(from netip.AddrPort) (sender netip.AddrPort, group netip.Prefix) {
	if wire.IsPublic(from.Addr()) {
		return wire.GetSenderKey(from), wire.GetSubnetPrefix(from.Addr())
	}
	return wire.GetSenderKey(from), wire.GetHostPrefix(from.Addr())
}

// TryAcquire reports whether the sender at from got a slot. If so, call Release after its use.
func (q *Quota) TryAcquire(from netip.AddrPort) bool {
	sender, group := GetQuotaKeys(from)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	usage := Usage{Total: int64(q.usedCount), Sender: int64(q.countBySender[sender]), Group: int64(q.countByGroup[group])}
	canOverflow := usage.Group == 0 && q.usedCount < q.capacity+q.overflowCapacity
	if !canOverflow && !usage.HasShareLeft(int64(q.capacity), int64(q.senderLimit)) {
		return false
	}
	q.usedCount++
	q.countBySender[sender]++
	q.countByGroup[group]++
	return true
}

// Release returns a slot of the sender at from.
func (q *Quota) Release(from netip.AddrPort) {
	sender, group := GetQuotaKeys(from)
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
