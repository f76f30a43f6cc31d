// Package nat64 lets a host without IPv4 reach IPv4 nodes through its network's
// translator. It finds the translator's prefix as RFC 7050 describes, and embeds
// IPv4 addresses in it as RFC 6052 does.
package nat64

import (
	"net/netip"
	"slices"
)

// reservedOctet is bits 64 to 71 of an address, which an embedded IPv4 address skips.
const reservedOctet = 8

var (
	// prefixLengths are those that RFC 6052 allows.
	prefixLengths = []int{96, 64, 56, 48, 40, 32}
	// wellKnownAddresses are the only records of wellKnownName.
	wellKnownAddresses = []netip.Addr{netip.MustParseAddr("192.0.0.170"), netip.MustParseAddr("192.0.0.171")}
)

// getOctetIndex returns the index, in an IPv6 address, of octet index of the embedded IPv4 address.
func getOctetIndex(prefix netip.Prefix, index int) int {
	start := prefix.Bits() / 8
	if start <= reservedOctet && start+index >= reservedOctet {
		index++
	}
	return start + index
}

// EmbedAddress returns the IPv6 address under prefix that stands for ipv4.
func EmbedAddress(prefix netip.Prefix, ipv4 netip.Addr) netip.Addr {
	octets := prefix.Addr().As16()
	for index, octet := range ipv4.As4() {
		octets[getOctetIndex(prefix, index)] = octet
	}
	return netip.AddrFrom16(octets)
}

// ExtractAddress is the inverse of EmbedAddress. It returns any other address unchanged.
func ExtractAddress(prefix netip.Prefix, address netip.Addr) netip.Addr {
	if !prefix.Contains(address) {
		return address
	}
	var octets [4]byte
	for index := range octets {
		octets[index] = address.As16()[getOctetIndex(prefix, index)]
	}
	if ipv4 := netip.AddrFrom4(octets); EmbedAddress(prefix, ipv4) == address {
		return ipv4
	}
	return address
}

// FindPrefix returns the prefix of the first of addresses that embeds one of originals, or the zero Prefix.
func FindPrefix(originals []netip.Addr, addresses ...netip.Addr) netip.Prefix {
	for _, address := range addresses {
		if address.Unmap().Is4() {
			continue
		}
		for _, length := range prefixLengths {
			prefix := netip.PrefixFrom(address, length).Masked()
			if embedded := ExtractAddress(prefix, address); embedded.Is4() && slices.Contains(originals, embedded) {
				return prefix
			}
		}
	}
	return netip.Prefix{}
}
