package routing

import (
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// RequireIPv4 keeps IPv6 contacts out of the table while it has a live IPv4 peer. In
// a mesh on IPv4, most nodes and wallets could not reach them.
func (t *Table) RequireIPv4() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isIPv4Required = true
}

func isLiveOnIPv4(peer *Peer) bool {
	return peer.DownSince.IsZero() && peer.getHost().Is4()
}

func (t *Table) isFamilyExcluded(address netip.AddrPort) bool {
	return t.isIPv4Required && address.Addr().Is6() && slices.ContainsFunc(t.peers, isLiveOnIPv4)
}

// isExcluded reports whether strangers cannot reach the node at contact. status may be nil.
func (t *Table) isExcluded(contact wire.Contact, status *wire.Status) bool {
	return status != nil && status.IsUnreachable() || t.isFamilyExcluded(contact.Address)
}

// countBucketBits is getBucketBits for a caller without the lock.
func (t *Table) countBucketBits(position uint64) int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.getBucketBits(position)
}

// selectCandidates divides those of contacts that need a probe into the first for each free slot, and the rest.
// isFromOwnLookup applies computeJoinCapacity.
func (t *Table) selectCandidates(
	contacts []wire.Contact, isFromOwnLookup bool, now time.Time,
) (selected, spares []wire.Contact) {
	contacts = slices.DeleteFunc(slices.Clone(contacts), func(contact wire.Contact) bool {
		return !t.NeedsProbe(contact, nil, now)
	})
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	selectedCounts := make(map[uint64]int)
	for _, contact := range contacts {
		bucket, capacity := t.getBucket(contact.Position)
		if isFromOwnLookup {
			capacity = computeJoinCapacity(capacity)
		}
		prefix := contact.Position &^ (placement.MaxRadius >> t.getBucketBits(contact.Position))
		if countUsable(bucket, now)+selectedCounts[prefix] < capacity {
			selected = append(selected, contact)
			selectedCounts[prefix]++
		} else {
			spares = append(spares, contact)
		}
	}
	return selected, spares
}
