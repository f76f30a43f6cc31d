package network

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"net/netip"
	"net/url"
	"strings"
)

// Bootnode identifies a node and its UDP address. Its text form is
// "<64 hexadecimal digits>@ip:port".
type Bootnode struct {
	PublicKey [32]byte
	Address   netip.AddrPort
}

// ParseBootnode parses the text form of a bootnode.
func ParseBootnode(text string) (Bootnode, error) {
	keyText, addressText, found := strings.Cut(text, "@")
	if !found {
		return Bootnode{}, fmt.Errorf("bootnode %.200q is not of the form PUBLIC_KEY@IP:PORT", text)
	}
	key, err := ParseHex32(keyText)
	if err != nil {
		return Bootnode{}, fmt.Errorf("bootnode public key %w", err)
	}
	address, err := netip.ParseAddrPort(strings.TrimSpace(addressText))
	if err != nil {
		return Bootnode{}, fmt.Errorf("bootnode address %.200q is not IP:PORT or [IPv6]:PORT", addressText)
	}
	ip := address.Addr().Unmap()
	if address.Port() == 0 || !isUnicast(ip) {
		return Bootnode{}, fmt.Errorf("bootnode address %.200q needs a unicast IP address without a zone and a nonzero port", addressText)
	}
	return Bootnode{PublicKey: key, Address: netip.AddrPortFrom(ip, address.Port())}, nil
}

func isUnicast(ip netip.Addr) bool {
	return !ip.IsUnspecified() && !ip.IsMulticast() && ip.Zone() == ""
}

// String returns the text form.
func (b Bootnode) String() string { return fmt.Sprintf("%x@%s", b.PublicKey, b.Address) }

// MarshalText implements encoding.TextMarshaler.
func (b Bootnode) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bootnode) UnmarshalText(text []byte) (err error) {
	*b, err = ParseBootnode(string(text))
	return err
}

// ParseHex32 parses 64 hexadecimal digits in either letter case, with an optional
// 0x prefix and surrounding white space.
func ParseHex32(text string) ([32]byte, error) {
	data, err := decodeHex(text)
	if err != nil || len(data) != 32 {
		return [32]byte{}, fmt.Errorf("%.200q is not 64 hexadecimal digits", text)
	}
	return [32]byte(data), nil
}

func decodeHex(text string) ([]byte, error) {
	return hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"))
}

func parsePublicKey(text string) (ed25519.PublicKey, error) {
	key, err := ParseHex32(text)
	return key[:], err
}

// ParseURL checks the base URL of a signer or an entry node, and returns it with
// a lowercase scheme and host and without a trailing slash.
func ParseURL(text string) (string, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return "", fmt.Errorf("%.200q is not an http:// or https:// URL", text)
	}
	if parsed.User != nil || strings.ContainsAny(text, "?#") {
		return "", fmt.Errorf("URL of host %.200q must not have credentials, a query or a fragment", parsed.Host)
	}
	parsed.Host = strings.ToLower(parsed.Host)
	return strings.TrimRight(parsed.String(), "/"), nil
}

// parseList converts the elements of the JSON array fieldName.
func parseList[Input, Output any](fieldName string, inputs []Input, parseElement func(Input) (Output, error)) ([]Output, error) {
	var outputs []Output
	for index, input := range inputs {
		output, err := parseElement(input)
		if err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", fieldName, index, err)
		}
		outputs = append(outputs, output)
	}
	return outputs, nil
}
