package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// The waves of a sweep reach 2,048 bootnodes in 3.6 s, at under 1 Mbit/s.
const (
	minSweepWave = 16
	maxSweepWave = 256
)

// sweepTimeout is the wait for the answers to the last wave. It covers a round trip through a full queue.
const sweepTimeout = lookup.QueryTimeout

// SetBootnodes replaces the bootnodes with those of a newer network file. A client
// needs them only if the network has no seeds or entry nodes, and every node that
// it knows has left. It also learns of revoked signers from them, so take them only from a network file.
func (c *Client) SetBootnodes(bootnodes []network.Bootnode) error {
	if len(bootnodes) == 0 {
		return errors.New("bootnodes is empty, expected at least 1")
	}
	contacts := convertBootnodes(bootnodes)
	c.finder.bootnodes.Store(&contacts)
	c.contacts.SetBootnodes(contacts)
	return nil
}

// sweeper finds a live node in one list of the network file.
type sweeper struct {
	running singleflight.Group
	// startTime is the wall-clock time of the latest sweep. Only the running one uses it.
	startTime time.Time
}

// Sweep returns the result of the running sweep, or of a new one if none has started within control.RetryInterval.
// A sweep outlives the fetch that starts it, which may be about to end.
func (f *nodeFinder) Sweep(ctx context.Context, isStable bool) []wire.Contact {
	joined := &f.bootnodeSweeper
	contacts := *f.bootnodes.Load()
	if isStable {
		joined = &f.stableSweeper
		contacts = f.finder.StableNodes
	}
	select {
	case ended := <-joined.running.DoChan("", func() (any, error) {
		if time.Since(joined.startTime).Abs() < control.RetryInterval {
			return nil, nil
		}
		joined.startTime = time.Now().Round(0)
		return f.sweepContacts(f.socket.lifetime, contacts), nil
	}):
		found, _ := ended.Val.([]wire.Contact)
		return found
	case <-ctx.Done():
		return nil
	}
}

// sweepContacts pings all contacts in waves of doubling size, and returns the first that answers, or nil.
// A lookup tries too few to find the last live ones, because it must not add to an overload.
func (f *nodeFinder) sweepContacts(ctx context.Context, contacts []wire.Contact) []wire.Contact {
	ctx, lease, err := f.socket.acquire(ctx)
	if err != nil {
		return nil
	}
	defer lease.release()
	remaining, answered := slices.Clone(contacts), make(chan wire.Contact)
	remaining = routing.SampleSlice(remaining, len(remaining))
	for size := minSweepWave; len(remaining) > 0; size = min(2*size, maxSweepWave) {
		for _, bootnode := range remaining[:min(size, len(remaining))] {
			go func() {
				timeouts := []time.Duration{sweepTimeout}
				if lease.endpoint.ExchangeWithTimeouts(ctx, bootnode, &wire.Ping{}, &wire.Pong{}, 0, timeouts) == nil {
					select {
					case answered <- bootnode:
					case <-ctx.Done():
					}
				}
			}()
		}
		delay := control.MinFallbackDelay
		if remaining = remaining[min(size, len(remaining)):]; len(remaining) == 0 {
			delay = sweepTimeout
		}
		select {
		case bootnode := <-answered:
			f.contacts.ReportAnswer(bootnode)
			return []wire.Contact{bootnode}
		case <-time.After(delay):
		case <-ctx.Done():
			return nil
		}
	}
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
