package devnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

const (
	// Devnet ports lie above the well-known services and below 32768, where
	// Linux's ephemeral range starts, so that no outgoing connection takes the
	// port of a stopped process.
	minPort = 10000
	maxPort = 32000
	// maxNodeCount bounds a group. At several threads per node it exceeds what
	// the default Linux limit of 32,768 tasks admits.
	maxNodeCount = 10000
	// serviceSlotCount slots precede those of the nodes: the signers, the
	// bridge, the RPC endpoint with its metrics, and the entry nodes' HTTP listeners.
	serviceSlotCount = firstEntrySlot + entryNodeCount
	bridgeSlot       = signerCount
	rpcSlot          = signerCount + 1
	rpcMetricsSlot   = signerCount + 2
	firstEntrySlot   = signerCount + 3
	// entryNodeCount nodes serve browsers over HTTP. A browser needs 3 live ones.
	entryNodeCount = 12
	// hostsPerSubnet avoids addresses that end in 0 or 255.
	hostsPerSubnet = 254
	// addressAttemptCount bounds the search for an unused address block.
	addressAttemptCount = 20
)

// addressBlock maps slots to addresses. A node uses its address for UDP, and
// the same port number for its TCP metrics listener.
type addressBlock struct {
	First netip.AddrPort `json:"first"`
	// VariesIP gives each slot its own address in First's /16, with one port.
	// Otherwise slots have consecutive ports on one address.
	VariesIP bool `json:"varies_ip"`
}

func (b addressBlock) getAddress(slot int) netip.AddrPort {
	if !b.VariesIP {
		return netip.AddrPortFrom(b.First.Addr(), b.First.Port()+uint16(slot))
	}
	ip := b.First.Addr().As4()
	ip[2], ip[3] = byte(slot/hostsPerSubnet), byte(slot%hostsPerSubnet+1)
	return netip.AddrPortFrom(netip.AddrFrom4(ip), b.First.Port())
}

// getMonitorAddress precedes all slots, whose addresses are stored in the network files of existing devnets.
func (b addressBlock) getMonitorAddress() netip.AddrPort {
	return netip.AddrPortFrom(b.getAddress(0).Addr(), b.First.Port()-1)
}

// chooseAddressBlock returns a random loopback block whose first slotCount
// addresses are unused. There are 5.6 million blocks that vary the IP, so
// devnets need no registry to avoid the addresses of stopped ones.
func chooseAddressBlock(slotCount int) (addressBlock, error) {
	// macOS configures only 127.0.0.1.
	variesIP := checkUnused(netip.MustParseAddrPort("127.1.0.1:0")) == nil
	var err error
	for range addressAttemptCount {
		ip, portCount := [4]byte{127, 0, 0, 1}, slotCount
		if variesIP {
			ip[1], portCount = byte(1+rand.IntN(hostsPerSubnet)), 1
		}
		port := uint16(minPort + rand.IntN(maxPort-minPort-portCount))
		block := addressBlock{First: netip.AddrPortFrom(netip.AddrFrom4(ip), port), VariesIP: variesIP}
		if err = block.checkUnused(slotCount); err == nil {
			return block, nil
		}
	}
	return addressBlock{}, fmt.Errorf("no block of %d unused loopback addresses in %d attempts: %w", slotCount, addressAttemptCount, err)
}

func (b addressBlock) checkUnused(slotCount int) error {
	for slot := range slotCount {
		if err := checkUnused(b.getAddress(slot)); err != nil {
			return err
		}
	}
	return checkUnusedTCP(b.getMonitorAddress())
}

func checkUnused(address netip.AddrPort) error {
	socket, err := net.ListenPacket("udp", address.String())
	if err != nil {
		return err
	}
	return errors.Join(checkUnusedTCP(address), socket.Close())
}

func checkUnusedTCP(address netip.AddrPort) error {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return err
	}
	return listener.Close()
}

// reassignMetricsAddresses gives each selected node of a fleet another metrics
// address if its own is in use. Fleets on different IP addresses can use the
// same UDP ports, but share the loopback address of their metrics.
func (s *settings) reassignMetricsAddresses(isSelected func(index int) bool) error {
	var indexes []int
	for index := range s.Nodes {
		if s.Options.Fleet != nil && isSelected(index) && checkUnusedTCP(s.getMetricsAddress(index)) != nil {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	block, err := chooseAddressBlock(len(indexes))
	if err != nil {
		return err
	}
	for slot, index := range indexes {
		s.Nodes[index].MetricsAddress = block.getAddress(slot)
	}
	return s.save()
}

// DeriveMetricsAddress returns the default TCP address of the metrics of a node
// that listens on the given UDP address: the same port, on a loopback address.
func DeriveMetricsAddress(listen netip.AddrPort) netip.AddrPort {
	if listen.Addr().IsLoopback() {
		return listen
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), listen.Port())
}
