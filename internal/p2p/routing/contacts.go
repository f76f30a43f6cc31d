package routing

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// FilterReferrals removes, in place, the contacts that referrer may not direct traffic to.
func FilterReferrals(referrer wire.Contact, contacts []wire.Contact) []wire.Contact {
	return slices.DeleteFunc(contacts, func(contact wire.Contact) bool {
		return !wire.CanRefer(referrer.Address.Addr(), contact.Address)
	})
}

// SortByDistance sorts contacts by their distance to target, closest first.
func SortByDistance(contacts []wire.Contact, target uint64) {
	slices.SortFunc(contacts, func(a, b wire.Contact) int { return cmp.Compare(a.Position^target, b.Position^target) })
}

// SampleSlice shuffles values and returns the first count of them.
func SampleSlice[T any](values []T, count int) []T {
	rand.Shuffle(len(values), func(a, b int) { values[a], values[b] = values[b], values[a] })
	return values[:min(count, len(values))]
}
