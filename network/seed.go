package network

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"sync"
)

// maxNameLength is the limit of RFC 1035, with the final dot.
const maxNameLength = 254

// getNamePattern returns a pattern that requires a letter at the start of the last label, so that a mistyped IP address is not a name.
// It is compiled on first use, because that allocates 87 kB.
var getNamePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^([a-z0-9_-]{1,63}\.)*[a-z][a-z0-9_-]{0,62}\.?$`)
})

// Seed identifies a stable node by name. Its text form is "<64 hexadecimal digits>@host:port".
type Seed struct {
	PublicKey [32]byte
	// Host is a DNS name in lower case, or an IP address.
	Host string
	Port uint16
}

// ParseSeed parses the text form of a seed.
func ParseSeed(text string) (Seed, error) {
	keyText, addressText, _ := strings.Cut(text, "@")
	host, portText, err := net.SplitHostPort(strings.ToLower(strings.TrimSpace(addressText)))
	if err != nil {
		return Seed{}, fmt.Errorf("seed %.400q is not of the form PUBLIC_KEY@HOST:PORT", text)
	}
	key, err := ParseHex32(keyText)
	if err != nil {
		return Seed{}, fmt.Errorf("seed public key %w", err)
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return Seed{}, fmt.Errorf("seed port is %.200q, expected 1 to 65535", portText)
	}
	if ip, err := netip.ParseAddr(host); err == nil && isUnicast(ip.Unmap()) {
		host = ip.Unmap().String()
	} else if len(host) > maxNameLength || !getNamePattern().MatchString(host) {
		return Seed{}, fmt.Errorf("seed host %.300q is neither an ASCII DNS name nor a unicast IP address", host)
	}
	return Seed{PublicKey: key, Host: host, Port: uint16(port)}, nil
}

// ConvertToSeed returns the seed whose host is the bootnode's IP address.
func (b Bootnode) ConvertToSeed() Seed {
	return Seed{PublicKey: b.PublicKey, Host: b.Address.Addr().String(), Port: b.Address.Port()}
}

// String returns the text form.
func (s Seed) String() string {
	return fmt.Sprintf("%x@%s", s.PublicKey, net.JoinHostPort(s.Host, strconv.Itoa(int(s.Port))))
}
