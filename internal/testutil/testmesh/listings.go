package testmesh

import (
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// CountListings returns how many of nodes refer a stranger to contact.
func CountListings(nodes []*Node, contact wire.Contact) (count int) {
	for _, asked := range nodes {
		var reply wire.Nodes
		asked.Exchange(&wire.FindNodes{Target: contact.Position, Count: 1}, &reply)
		if slices.Contains(reply.Contacts, contact) {
			count++
		}
	}
	return count
}
