package nat64

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// The addresses are the examples in section 2.4 of RFC 6052.
func TestEveryPrefixLength(t *testing.T) {
	ipv4 := netip.MustParseAddr("192.0.2.33")
	for text, length := range map[string]int{
		"2001:db8:c000:221::": 32, "2001:db8:1c0:2:21::": 40, "2001:db8:122:c000:2:2100::": 48,
		"2001:db8:122:3c0:0:221::": 56, "2001:db8:122:344:c0:2:2100::": 64, "64:ff9b::192.0.2.33": 96,
	} {
		expected := netip.MustParseAddr(text)
		prefix := FindPrefix([]netip.Addr{ipv4}, ipv4, netip.MustParseAddr("::ffff:192.0.2.33"), netip.MustParseAddr("2001:db8::1"), expected)
		if prefix.Bits() != length || EmbedAddress(prefix, ipv4) != expected || ExtractAddress(prefix, expected) != ipv4 {
			t.Errorf("%s: the prefix is %v, expected %d bits and a lossless conversion", text, prefix, length)
		}
	}
}

func TestDiscoveryResendsAfterEachChangeOfNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := netip.MustParsePrefix("64:ff9b::/96"), netip.MustParsePrefix("2001:db8::/32")
		var current netip.Prefix
		var used []netip.Prefix
		discovery := Discovery{LookUp: func(context.Context, string, string) ([]netip.Addr, error) {
			if time.Sleep(time.Millisecond); !current.IsValid() {
				return nil, errors.New("no such host")
			}
			return []netip.Addr{EmbedAddress(current, wellKnownAddresses[1])}, nil
		}}
		sent := make(chan netip.Prefix, 2)
		for _, current = range []netip.Prefix{{}, first, first, {}, second} {
			_ = discovery.RunWithPrefix(func(prefix netip.Prefix) error { sent <- prefix; return nil }, nil)
			time.Sleep(2 * refreshInterval)
			for synctest.Wait(); len(sent) > 0; {
				used = append(used, <-sent)
			}
		}
		if expected := []netip.Prefix{first, first, first, first, second}; !slices.Equal(used, expected) {
			t.Errorf("the datagrams used %v, expected %v", used, expected)
		}
	})
}
