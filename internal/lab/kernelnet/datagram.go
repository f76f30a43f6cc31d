package kernelnet

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// The layouts of RFC 791 without options, and of RFC 768. TCP also starts with the two ports.
const (
	ipHeaderSize, udpHeaderSize                                  = 20, 8
	lengthOffset, timeToLiveOffset, protocolOffset               = 2, 8, 9
	checksumOffset, sourceOffset, destinationOffset              = 10, 12, 16
	sourcePortOffset, destinationPortOffset, payloadLengthOffset = ipHeaderSize, ipHeaderSize + 2, ipHeaderSize + 4

	versionAndHeaderLength   = 4<<4 | ipHeaderSize/4
	protocolTCP, protocolUDP = 6, 17
)

type parsedPacket struct {
	from, to netip.AddrPort
	isUDP    bool
	// payload is valid only for UDP.
	payload []byte
}

// parsePacket accepts TCP and UDP over IPv4.
func parsePacket(packet []byte) (parsed parsedPacket, isValid bool) {
	if len(packet) < ipHeaderSize+udpHeaderSize || packet[0] != versionAndHeaderLength {
		return parsed, false
	}
	readAddress := func(offset, portOffset int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[offset:])), binary.BigEndian.Uint16(packet[portOffset:]))
	}
	parsed.from, parsed.to = readAddress(sourceOffset, sourcePortOffset), readAddress(destinationOffset, destinationPortOffset)
	parsed.isUDP, parsed.payload = packet[protocolOffset] == protocolUDP, packet[ipHeaderSize+udpHeaderSize:]
	return parsed, parsed.isUDP || packet[protocolOffset] == protocolTCP
}

// encodeDatagram returns an IPv4 packet without the optional UDP checksum.
func encodeDatagram(from, to netip.AddrPort, payload []byte) []byte {
	packet := append(make([]byte, ipHeaderSize+udpHeaderSize), payload...)
	packet[0], packet[timeToLiveOffset], packet[protocolOffset] = versionAndHeaderLength, math.MaxUint8, protocolUDP
	binary.BigEndian.PutUint16(packet[lengthOffset:], uint16(len(packet)))
	copy(packet[sourceOffset:], from.Addr().AsSlice())
	copy(packet[destinationOffset:], to.Addr().AsSlice())
	binary.BigEndian.PutUint16(packet[sourcePortOffset:], from.Port())
	binary.BigEndian.PutUint16(packet[destinationPortOffset:], to.Port())
	binary.BigEndian.PutUint16(packet[payloadLengthOffset:], uint16(udpHeaderSize+len(payload)))
	sum := 0
	for word := range slices.Chunk(packet[:ipHeaderSize], 2) {
		sum += int(binary.BigEndian.Uint16(word))
	}
	binary.BigEndian.PutUint16(packet[checksumOffset:], ^uint16(sum%math.MaxUint16))
	return packet
}

// relayDatagram acts as a NAT between the host and the loopback of this process.
// Only the reader of the host's device calls it.
func (h *Host) relayDatagram(datagram parsedPacket) {
	if !datagram.to.Addr().IsLoopback() || len(datagram.payload) == 0 {
		return
	}
	relay, exists := h.relays.Load(datagram.from.Port())
	if !exists {
		attachment := h.attachment.Load()
		socket, err := transport.OpenSocket(netip.AddrPortFrom(attachment.PublicAddress, 0), attachment.Link.WrapSocket)
		if err != nil {
			return // A NAT without a free port drops the datagram too.
		}
		relay = socket
		h.relays.Store(datagram.from.Port(), socket)
		go h.relayReplies(socket, datagram.from)
	}
	_ = relay.(transport.Socket).WriteSegments(datagram.payload, len(datagram.payload), datagram.to)
}

func (h *Host) relayReplies(socket transport.Socket, to netip.AddrPort) {
	buffer := make([]byte, math.MaxUint16)
	for {
		length, segmentSize, from, err := socket.ReadSegments(buffer)
		if err != nil {
			return
		}
		for payload := range slices.Chunk(buffer[:length], max(segmentSize, 1)) {
			h.namespace.writePacket(encodeDatagram(from, to, payload))
		}
	}
}

func (h *Host) closeRelays() {
	for port, socket := range h.relays.Range {
		h.relays.Delete(port)
		_ = socket.(transport.Socket).Close()
	}
}
