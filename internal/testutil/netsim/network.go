package netsim

import (
	"net/netip"
	"time"
)

// Datagram is a UDP datagram whose payload is any value.
type Datagram[T any] struct {
	From, To netip.AddrPort
	// Size excludes the IP and UDP headers.
	Size    int
	Payload T
}

// Network carries datagrams between hosts, which are IP addresses. The zero value
// is ready to use. The package example shows an event loop around it.
type Network[T any] struct {
	// Seed determines the random draws of every host.
	Seed uint64
	// DefaultLink is the link of the hosts that SetLink has not named.
	DefaultLink Config

	hosts     map[netip.Addr]*Host
	linkCount uint64
	inFlight  Timeline[*transit[T]]
}

type transit[T any] struct {
	Datagram[T]
	due               time.Duration
	hasPassedDownlink bool
}

// SetLink gives host a new link with empty queues and counters. The time of
// config.RateChange counts from now.
func (n *Network[T]) SetLink(now time.Duration, host netip.Addr, config Config) {
	if n.hosts == nil {
		n.hosts = map[netip.Addr]*Host{}
	}
	config.RateChange.At += now
	n.linkCount++
	n.hosts[host] = NewHost(config, n.Seed<<32+n.linkCount)
}

// GetCounters returns the counters of the link of host.
func (n *Network[T]) GetCounters(host netip.Addr) (uplink, downlink Counters) {
	return n.getHost(host).GetCounters()
}

// GetQueueDelays returns how long a packet would wait for each direction of the link of host at now.
func (n *Network[T]) GetQueueDelays(now time.Duration, host netip.Addr) (uplink, downlink time.Duration) {
	return n.getHost(host).GetQueueDelays(now)
}

func (n *Network[T]) getHost(address netip.Addr) *Host {
	if host := n.hosts[address]; host != nil {
		return host
	}
	n.SetLink(0, address, n.DefaultLink)
	return n.hosts[address]
}

// Send passes datagram to the link of its source.
func (n *Network[T]) Send(now time.Duration, datagram Datagram[T]) {
	from := datagram.From.Addr()
	if due, isDelivered := n.getHost(from).Send(now, datagram.Size+GetUDPOverhead(from), from, datagram.To); isDelivered {
		n.inFlight.Add(due, &transit[T]{Datagram: datagram, due: due})
	}
}

// GetNextTime returns when to call Receive next, unless nothing is in flight.
// That call may only move a datagram into a downlink, and return none.
func (n *Network[T]) GetNextTime() (due time.Duration, exists bool) { return n.inFlight.GetNextTime() }

// Receive returns the next datagram that has arrived at any host by now.
func (n *Network[T]) Receive(now time.Duration) (datagram Datagram[T], hasArrived bool) {
	for {
		next, isDue := n.inFlight.PopDue(now)
		if !isDue {
			return datagram, false
		}
		if next.hasPassedDownlink {
			return next.Datagram, true
		}
		to := next.To.Addr()
		switch due, isDelivered := n.getHost(to).Receive(next.due, next.Size+GetUDPOverhead(to)); {
		case !isDelivered:
		case due == next.due:
			return next.Datagram, true
		default:
			next.hasPassedDownlink = true
			n.inFlight.Add(due, next)
		}
	}
}
