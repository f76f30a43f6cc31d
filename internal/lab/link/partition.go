package link

import (
	"encoding/binary"
	"hash/crc32"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// Partition lists the traffic that one process drops. A peer in both lists is
// cut off in both directions.
type Partition struct {
	// DropTo lists the peers that receive nothing from the process.
	DropTo []netip.AddrPort `json:"drop_to,omitempty"`
	// DropFrom lists the peers from which the process receives nothing.
	DropFrom []netip.AddrPort `json:"drop_from,omitempty"`
	// DropAll cuts the process off from every node and client.
	DropAll bool `json:"drop_all,omitempty"`
	// A hash divides all addresses, those of clients too, into halves 0 and 1.
	// DropFromHalf[i] drops what half i sends to the other half.
	DropFromHalf [2]bool `json:"drop_from_half,omitzero"`
}

func computeHalf(address netip.AddrPort) uint32 {
	ip := address.Addr().As16()
	return crc32.ChecksumIEEE(binary.BigEndian.AppendUint16(ip[:], address.Port())) % 2
}

func (p *Partition) dropsPath(from, to netip.AddrPort) bool {
	return p.DropAll || p.DropFromHalf != [2]bool{} && p.DropFromHalf[computeHalf(from)] && computeHalf(from) != computeHalf(to)
}

// Filter applies a replaceable Partition to sockets. The zero value drops
// nothing.
type Filter struct {
	// partition has sorted lists.
	partition atomic.Pointer[Partition]
}

// SetPartition replaces the current partition. The zero Partition ends it.
func (f *Filter) SetPartition(partition Partition) {
	partition.DropTo = slices.SortedFunc(slices.Values(partition.DropTo), netip.AddrPort.Compare)
	partition.DropFrom = slices.SortedFunc(slices.Values(partition.DropFrom), netip.AddrPort.Compare)
	f.partition.Store(&partition)
}

// WrapSocket returns a socket that obeys f.
func (f *Filter) WrapSocket(inner transport.Socket) transport.Socket {
	return &filteredSocket{Socket: inner, filter: f, address: inner.LocalAddress()}
}

func containsAddress(sorted []netip.AddrPort, address netip.AddrPort) bool {
	_, found := slices.BinarySearchFunc(sorted, netip.AddrPortFrom(address.Addr().Unmap(), address.Port()), netip.AddrPort.Compare)
	return found
}

type filteredSocket struct {
	transport.Socket
	filter  *Filter
	address netip.AddrPort
}

func (s *filteredSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	if partition := s.filter.partition.Load(); partition != nil && (partition.dropsPath(s.address, to) || containsAddress(partition.DropTo, to)) {
		return nil
	}
	return s.Socket.WriteSegments(data, segmentSize, to)
}

func (s *filteredSocket) ReadSegments(buffer []byte) (length, segmentSize int, from netip.AddrPort, err error) {
	for {
		length, segmentSize, from, err = s.Socket.ReadSegments(buffer)
		partition := s.filter.partition.Load()
		if err != nil || partition == nil || (!partition.dropsPath(from, s.address) && !containsAddress(partition.DropFrom, from)) {
			return length, segmentSize, from, err
		}
	}
}
