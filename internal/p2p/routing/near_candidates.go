package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// A member of a bucket reports its round trips to the others. Those that are as far from it as this node is are
// probably near this node, which needs no probe to tell. A report only orders the candidates for free slots of the
// bucket, so it displaces no peer. See journal/near-buckets.md.

const (
	// Buckets of up to maxNarrowCapacity peers select their candidates. Wider ones have near peers by chance.
	maxNarrowCapacity = 16
	// bucketCandidateCount contacts include one of a region with 5% of the nodes in 81% of the cases.
	bucketCandidateCount = 32
	// Half of a bucket is for near peers. The others lead far wallets to their regions, and outlast a regional outage.
	nearShareDivisor = 2
	// A joining node fills 1/joinShareDivisor of a narrow bucket from the lookup of its own position.
	// Those contacts are mostly bootnodes, which would otherwise be in 10 times as many tables as other nodes.
	joinShareDivisor = 4
	// maxRoundTripError is the greatest difference between the two round trips of a probably near contact.
	maxRoundTripError = NearMargin / 2
)

// roundTripErrors has, for each probably near contact, the difference between a referrer's round trips to it and to
// this node, in units of regionTolerance.
type roundTripErrors map[wire.Contact]int

// computeRoundTripErrors takes a result of AskForNodes that arrived after roundTrip.
func computeRoundTripErrors(reply *wire.Nodes, roundTrip time.Duration) roundTripErrors {
	errors := make(roundTripErrors)
	for index, encoded := range reply.RoundTrips {
		if difference := (time.Duration(encoded)*wire.RoundTripUnit - roundTrip).Abs(); difference <= maxRoundTripError {
			errors[reply.Contacts[index]] = int(difference / regionTolerance)
		}
	}
	return errors
}

// orderCandidates returns up to nearCount probably near contacts, then the far ones, and then the other near ones.
// Equal contacts keep their order.
func (e roundTripErrors) orderCandidates(contacts []wire.Contact, nearCount int) []wire.Contact {
	var near, far []wire.Contact
	for _, contact := range contacts {
		if _, isNear := e[contact]; isNear {
			near = append(near, contact)
		} else {
			far = append(far, contact)
		}
	}
	slices.SortStableFunc(near, func(a, b wire.Contact) int { return cmp.Compare(e[a], e[b]) })
	nearCount = min(nearCount, len(near))
	return slices.Concat(near[:nearCount], far, near[nearCount:])
}

// orderBucketCandidates returns the unknown ones of contacts, with the near peers that target's bucket lacks first.
func (t *Table) orderBucketCandidates(
	target uint64, contacts []wire.Contact, errors roundTripErrors, now time.Time,
) []wire.Contact {
	contacts = slices.DeleteFunc(contacts, func(contact wire.Contact) bool { return !t.NeedsProbe(contact, nil, now) })
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	bucket, capacity := t.getBucket(target)
	if capacity > maxNarrowCapacity {
		return contacts
	}
	missingCount := capacity / nearShareDivisor
	for _, peer := range bucket {
		if peer.IsUsable(now) && t.isNear(peer) {
			missingCount--
		}
	}
	return errors.orderCandidates(contacts, max(missingCount, 0))
}

// computeJoinCapacity returns how many peers a bucket of capacity takes from the lookup of the node's own position.
func computeJoinCapacity(capacity int) int {
	if capacity > maxNarrowCapacity {
		return capacity
	}
	return capacity / joinShareDivisor
}
