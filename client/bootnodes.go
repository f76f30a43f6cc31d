package client

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// SetBootnodes replaces the bootnodes with those of a newer network file. A client
// needs them only if the network has no seeds or entry nodes, and every node that
// it knows has left. They also become its witnesses of signer rotations, so take them only from a network file.
func (c *Client) SetBootnodes(bootnodes []network.Bootnode) error {
	if len(bootnodes) == 0 {
		return errors.New("bootnodes is empty, expected at least 1")
	}
	contacts := convertBootnodes(bootnodes)
	c.bootnodes.Store(&contacts)
	c.contacts.SetBootnodes(contacts)
	return nil
}

type convertedBootnodes struct {
	bootnodes []network.Bootnode
	contacts  []wire.Contact
}

// lastConversion lets the clients of one process share one immutable copy of the bootnodes.
var lastConversion atomic.Pointer[convertedBootnodes]

func convertBootnodes(bootnodes []network.Bootnode) []wire.Contact {
	converted := lastConversion.Load()
	if converted == nil || !slices.Equal(converted.bootnodes, bootnodes) {
		converted = &convertedBootnodes{slices.Clone(bootnodes), routing.ConvertBootnodes(bootnodes)}
		lastConversion.Store(converted)
	}
	return converted.contacts
}
