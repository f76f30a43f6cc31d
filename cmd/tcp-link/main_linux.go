// Command tcp-link applies the reference link's delay and loss to kernel TCP. It
// reads IPv4 packets from tun0, swaps the second octets of their two addresses,
// which preserves the checksums, and writes them back when they are due.
package main

import (
	"encoding/binary"
	"log"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/transport"
)

type tunSocket struct {
	transport.Socket
	descriptor int
}

func (s tunSocket) WriteSegments(data []byte, _ int, _ netip.AddrPort) error {
	_, err := unix.Write(s.descriptor, data)
	return err
}

func main() { log.Fatal(forwardPackets()) }

func forwardPackets() error {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		return err
	}
	request, _ := unix.NewIfreq("tun0")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return err
	}
	config := link.Reference
	config.Uplink = 0 // Each node paces its own writes.
	socket, packet := link.New(config, 1).WrapSocket(tunSocket{descriptor: descriptor}), make([]byte, 2048)
	for {
		length, err := unix.Read(descriptor, packet)
		if err != nil {
			return err
		}
		if packet[0]>>4 == 4 {
			packet[13], packet[17] = packet[17], packet[13]
			destination := netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[16:])), binary.BigEndian.Uint16(packet[22:]))
			_ = socket.WriteSegments(packet[:length], length, destination)
		}
	}
}
