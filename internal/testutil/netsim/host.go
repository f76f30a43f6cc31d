// Package netsim is the link model of the unit tests and the lab. It decides
// which packets arrive, and when. It does no I/O and reads no clock: times are
// offsets from an epoch that the caller chooses, and must not decrease. The same
// seed and calls give the same results. No type is safe for concurrent use.
//
// A packet passes these stages:
//
//	Host.Send     MTU, drop-tail queue, uplink, access network, path
//	Host.Receive  MTU, drop-tail queue, downlink, access network
//
// A lost packet still occupies the link before the point of loss. Packets from
// one host to one destination keep their order, unless Config.ReorderPercent is set.
//
// Network joins hosts in one process. Between processes, each end applies its own Host.
package netsim

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	// ReorderDelay is about one retransmission by a radio's link layer.
	ReorderDelay = 10 * time.Millisecond
	// The IP and UDP headers occupy a link as the payload does.
	ipv4Overhead = 20 + 8
	ipv6Overhead = 40 + 8
	// minPruneCount spares a host with few peers a scan for each new one.
	minPruneCount = 8
)

// GetUDPOverhead returns the size of the IP and UDP headers of a datagram to or from address.
func GetUDPOverhead(address netip.Addr) int {
	if address.Unmap().Is4() {
		return ipv4Overhead
	}
	return ipv6Overhead
}

// Counters describes one direction of a link. Bytes include the IP headers.
type Counters struct {
	// OfferedBytes counts every packet, before this direction drops any.
	OfferedBytes uint64
	// DroppedBytes counts the packets that exceeded the MTU or found the queue full.
	DroppedBytes uint64
	// MaxQueueDelay is the longest time that a packet has waited in the queue.
	MaxQueueDelay time.Duration
}

// direction is the uplink or the downlink of a host.
type direction struct {
	Counters
	rate       int64
	freeAt     time.Duration
	accessLoss lossProcess
}

// Host is the state of one host's link.
type Host struct {
	config           Config
	random           *rand.Rand
	uplink, downlink direction
	pathLoss         lossProcess
	// flows has an entry for each destination with a packet in flight. The others
	// are deleted when it has grown to pruneCount entries.
	flows      map[netip.AddrPort]flow
	pruneCount int
}

// flow describes the last packet to one destination.
type flow struct {
	sentAt, pathDelay, arrivesAt time.Duration
}

// NewHost returns an idle link whose loss, jitter and reordering are drawn from seed.
func NewHost(config Config, seed uint64) *Host {
	config.Queue = cmp.Or(config.Queue, DefaultQueue)
	accessLoss := lossProcess{share: config.AccessLossPercent / 100, burst: config.Burst}
	return &Host{
		config: config, random: rand.New(rand.NewPCG(seed, 0)), flows: map[netip.AddrPort]flow{},
		uplink:   direction{rate: config.Uplink, accessLoss: accessLoss},
		downlink: direction{rate: config.Downlink, accessLoss: accessLoss},
		pathLoss: lossProcess{share: config.LossPercent / 100, burst: config.Burst},
	}
}

// GetCounters returns the counters of both directions.
func (h *Host) GetCounters() (uplink, downlink Counters) {
	return h.uplink.Counters, h.downlink.Counters
}

// GetQueueDelays returns how long a packet would wait for each direction at now.
func (h *Host) GetQueueDelays(now time.Duration) (uplink, downlink time.Duration) {
	return max(h.uplink.freeAt-now, 0), max(h.downlink.freeAt-now, 0)
}

// Send returns when an IP packet of size bytes reaches the link of its
// destination. Packets that are sent at one time to one destination share their jitter.
func (h *Host) Send(now time.Duration, size int, from netip.Addr, to netip.AddrPort) (arrivesAt time.Duration, isDelivered bool) {
	leavesAt, isDelivered := h.passDirection(&h.uplink, now, size)
	if !isDelivered || h.pathLoss.drawLoss(h.random, leavesAt) {
		return 0, false
	}
	current, isKnown := h.flows[to]
	if !isKnown {
		h.pruneFlows(now)
	}
	if !isKnown || current.sentAt != now {
		jitter := time.Duration(h.random.Int64N(int64(h.config.Jitter/2) + 1))
		current.sentAt, current.pathDelay = now, h.config.GetRoundTrip(from, to.Addr())/2+jitter
	}
	current.arrivesAt = max(current.arrivesAt, leavesAt+current.pathDelay)
	h.flows[to] = current
	return current.arrivesAt + h.drawReorderDelay(), true
}

// Receive returns when the host gets an IP packet of size bytes that reaches its link at now.
func (h *Host) Receive(now time.Duration, size int) (arrivesAt time.Duration, isDelivered bool) {
	arrivesAt, isDelivered = h.passDirection(&h.downlink, now, size)
	return arrivesAt + h.drawReorderDelay(), isDelivered
}

func (h *Host) passDirection(d *direction, now time.Duration, size int) (leavesAt time.Duration, isDelivered bool) {
	d.OfferedBytes += uint64(size)
	d.freeAt = max(d.freeAt, now)
	if d.freeAt-now > h.config.Queue || h.config.MTU != 0 && size > h.config.MTU {
		d.DroppedBytes += uint64(size)
		return 0, false
	}
	d.MaxQueueDelay = max(d.MaxQueueDelay, d.freeAt-now)
	if rate := d.rate; rate != 0 {
		if change := h.config.RateChange; change.Factor != 0 && d.freeAt >= change.At {
			rate = max(int64(float64(rate)*change.Factor), 1)
		}
		d.freeAt += time.Duration(size) * time.Second / time.Duration(rate)
	}
	return d.freeAt + h.config.AccessRTT/2, !d.accessLoss.drawLoss(h.random, d.freeAt)
}

func (h *Host) drawReorderDelay() time.Duration {
	if h.config.ReorderPercent != 0 && h.random.Float64()*100 < h.config.ReorderPercent {
		return ReorderDelay
	}
	return 0
}

func (h *Host) pruneFlows(now time.Duration) {
	if len(h.flows) >= h.pruneCount {
		maps.DeleteFunc(h.flows, func(_ netip.AddrPort, last flow) bool { return last.arrivesAt < now })
		h.pruneCount = max(2*len(h.flows), minPruneCount)
	}
}

// lossProcess loses a share of the packets. With a burst length, it is a Markov
// chain in continuous time that loses every packet in one of its two states.
type lossProcess struct {
	share float64
	burst time.Duration
	// deviation is the loss probability at observedAt, which is 0 or 1, minus share.
	deviation  float64
	observedAt time.Duration
}

func (p *lossProcess) drawLoss(random *rand.Rand, now time.Duration) bool {
	if p.share == 0 || p.share == 1 {
		return p.share == 1
	}
	probability := p.share
	if p.burst != 0 {
		probability += p.deviation * math.Exp(-float64(now-p.observedAt)/(float64(p.burst)*(1-p.share)))
	}
	isLost := random.Float64() < probability
	p.deviation, p.observedAt = -p.share, now
	if isLost {
		p.deviation++
	}
	return isLost
}
