package wire

import (
	"errors"
	"fmt"
	"io"
	"net/netip"

	"github.com/ethereum/go-ethereum/rlp"
)

// Address is a UDP address whose encoding is the IP address (0, 4 or 16 bytes)
// followed by the little-endian port.
type Address struct {
	netip.AddrPort
}

// EncodeRLP implements rlp.Encoder.
func (a Address) EncodeRLP(writer io.Writer) error {
	buffer := rlp.NewEncoderBuffer(writer)
	a.writeTo(buffer)
	return buffer.Flush()
}

// maxAddressSize is an IPv6 address and a port.
const maxAddressSize = 18

func (a Address) writeTo(buffer rlp.EncoderBuffer) {
	buffer.WriteBytes(a.appendBytes(make([]byte, 0, maxAddressSize)))
}

func (a Address) appendBytes(buffer []byte) []byte {
	buffer, _ = netip.AddrPortFrom(a.Addr().WithZone(""), a.Port()).AppendBinary(buffer)
	return buffer
}

// DecodeRLP implements rlp.Decoder.
func (a *Address) DecodeRLP(stream *rlp.Stream) error {
	encoded, err := stream.Bytes()
	if err != nil {
		return err
	}
	return a.decodeBytes(encoded)
}

func (a *Address) decodeBytes(encoded []byte) error {
	if err := a.UnmarshalBinary(encoded); err != nil {
		return fmt.Errorf("decode address: %w", err)
	}
	if a.Addr().Zone() != "" || a.Addr().Is4In6() {
		return errors.New("address has a zone or is IPv4-mapped")
	}
	return nil
}

// sharedAddressSpace is RFC 6598's range, which carriers and cloud providers use internally.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// translatedAddressSpace is how an IPv6-only host sees all of IPv4, in the last 32 bits (RFC 6052).
var translatedAddressSpace = netip.MustParsePrefix("64:ff9b::/96")

// IsPublic reports whether address is routable on the Internet.
func IsPublic(address netip.Addr) bool {
	return address.IsGlobalUnicast() && !address.IsPrivate() && !sharedAddressSpace.Contains(address)
}

// CanRefer reports whether a peer at referrer may direct traffic to address.
// A peer can name only addresses that are at least as public as its own, so
// that it cannot aim requests at the receiver's host or local network.
func CanRefer(referrer netip.Addr, address netip.AddrPort) bool {
	switch ip := address.Addr(); {
	case address.Port() == 0:
		return false
	case ip.IsLoopback():
		return referrer.IsLoopback()
	default:
		return IsPublic(ip) || ip.IsGlobalUnicast() && !IsPublic(referrer)
	}
}

// GetHostPrefix returns the addresses that one subscriber controls: the IPv4
// address or the IPv6 /64.
func GetHostPrefix(address netip.Addr) netip.Prefix {
	return maskAddress(address, 32, 64)
}

// GetSenderKey returns what identifies an unauthenticated sender. It ignores the
// port of a public address, which a sender can change at will. Many nodes may
// share a private address.
func GetSenderKey(address netip.AddrPort) netip.AddrPort {
	if IsPublic(address.Addr()) {
		return netip.AddrPortFrom(GetHostPrefix(address.Addr()).Addr(), 0)
	}
	return address
}

// GetSubnetPrefix returns the IPv4 /24 or the IPv6 /48 of address.
func GetSubnetPrefix(address netip.Addr) netip.Prefix {
	return maskAddress(address, 24, 48)
}

// UntranslateAddress returns the IPv4 address that a well-known NAT64 address stands for, and any other address unchanged.
func UntranslateAddress(address netip.Addr) netip.Addr {
	if translatedAddressSpace.Contains(address) {
		return netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	return address
}

func maskAddress(address netip.Addr, ipv4Bits, ipv6Bits int) netip.Prefix {
	if address = UntranslateAddress(address); address.Is4() {
		return netip.PrefixFrom(address, ipv4Bits).Masked()
	}
	return netip.PrefixFrom(address, ipv6Bits).Masked()
}
