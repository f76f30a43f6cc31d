package link

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"net/netip"
	"sync/atomic"
	"time"
)

// An envelope is one real datagram that carries a batch of emulated ones, because a virtual network
// costs CPU time for each packet. See journal/link-wakeups.md.
//
//	packets | delay of each packet (4, optional) | segment size (2) | delay count (2) | accepts delays (1) | magic
const (
	envelopeMagic     = "\x9d\x1cnvlink"
	envelopeFieldSize = 2 + 2 + 1
	// A delay is in microseconds, or lostDelay.
	delaySize = 4
	lostDelay = math.MaxUint32
)

type envelope struct {
	packets     []byte
	segmentSize int
	// delays is empty if the sender has already waited.
	delays []byte
	// acceptsDelays asks the receiver to write at once, and to leave the wait to the sender of this envelope.
	acceptsDelays bool
}

// appendEnvelopeEnd completes the envelope that has data as its packets and delayCount delays.
func appendEnvelopeEnd(data []byte, segmentSize, delayCount int, acceptsDelays bool) []byte {
	data = binary.BigEndian.AppendUint16(data, uint16(segmentSize))
	data = binary.BigEndian.AppendUint16(data, uint16(delayCount))
	var flag byte
	if acceptsDelays {
		flag = 1
	}
	return append(append(data, flag), envelopeMagic...)
}

func appendDelay(data []byte, delay time.Duration, isDelivered bool) []byte {
	if !isDelivered {
		return binary.BigEndian.AppendUint32(data, lostDelay)
	}
	return binary.BigEndian.AppendUint32(data, uint32((delay + time.Microsecond - 1).Microseconds()))
}

// parseEnvelope returns an envelope whose packets are a prefix of datagram.
func parseEnvelope(datagram []byte) (parsed envelope, isEnvelope bool) {
	rest, hasMagic := bytes.CutSuffix(datagram, []byte(envelopeMagic))
	if !hasMagic || len(rest) < envelopeFieldSize {
		return envelope{}, false
	}
	fieldOffset := len(rest) - envelopeFieldSize
	segmentSize := int(binary.BigEndian.Uint16(rest[fieldOffset:]))
	delayCount := int(binary.BigEndian.Uint16(rest[fieldOffset+2:]))
	length := fieldOffset - delayCount*delaySize
	if segmentSize == 0 || length <= 0 || delayCount != 0 && delayCount != (length+segmentSize-1)/segmentSize {
		return envelope{}, false
	}
	return envelope{rest[:length], segmentSize, rest[length:fieldOffset], rest[len(rest)-1] != 0}, true
}

// takeDelay removes the delay of the next packet.
func (e *envelope) takeDelay() (delay time.Duration, isDelivered bool) {
	value := binary.BigEndian.Uint32(e.delays)
	e.delays = e.delays[delaySize:]
	return time.Duration(value) * time.Microsecond, value != lostDelay
}

var peerSeed = maphash.MakeSeed()

// peerSet has a fixed size, so a new peer can evict another. It is safe for concurrent use.
type peerSet [1024]atomic.Uint64

func (s *peerSet) findEntry(peer netip.AddrPort) (entry *atomic.Uint64, hash uint64) {
	hash = maphash.Comparable(peerSeed, netip.AddrPortFrom(peer.Addr().Unmap(), peer.Port()))
	return &s[hash%uint64(len(s))], hash
}

func (s *peerSet) hasPeer(peer netip.AddrPort) bool {
	entry, hash := s.findEntry(peer)
	return entry.Load() == hash
}

func (s *peerSet) setPeer(peer netip.AddrPort, isMember bool) {
	if entry, hash := s.findEntry(peer); isMember {
		entry.Store(hash)
	} else {
		entry.CompareAndSwap(hash, 0)
	}
}

// peerFormats is what the latest datagram of each peer has shown. Any other peer gets envelopes without delays.
type peerFormats struct {
	// plain has the programs without an emulated link. They send first.
	plain         peerSet
	acceptsDelays peerSet
}
