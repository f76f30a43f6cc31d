package cli

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/network"
)

func createBootnode(key, port int) network.Bootnode {
	return network.Bootnode{
		PublicKey: [32]byte{byte(key), byte(key >> 8), 0xab},
		Address:   netip.MustParseAddrPort(fmt.Sprintf("127.0.0.1:%d", port)),
	}
}

func TestReadIdentitiesAcceptsEditedFiles(t *testing.T) {
	expected := []network.Bootnode{createBootnode(1, 1), createBootnode(2, 2)}
	clean := fmt.Sprintf("%s\n%s\n", expected[0], expected[1])
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	for _, text := range []string{
		clean, utf16, strings.ToUpper(clean),
		fmt.Sprintf("\ufeff# host 1\r\n\r\n  %s  # first\r\n\ufeff%s", expected[0], expected[1]),
	} {
		if actual, err := readIdentities(strings.NewReader(text)); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%q: got %v, %v", text, actual, err)
		}
	}
	if _, err := readIdentities(strings.NewReader(clean + "invalid")); err == nil || !strings.Contains(err.Error(), "line 3") {
		t.Errorf("got error %v, expected one that names line 3", err)
	}
}

func TestLaterBootnodeReplacesSameKeyOrAddress(t *testing.T) {
	moved, rekeyed := createBootnode(1, 3), createBootnode(4, 2)
	actual := removeReplaced([]network.Bootnode{createBootnode(1, 1), createBootnode(2, 2), moved, rekeyed})
	if len(actual) != 2 || !slices.Contains(actual, moved) || !slices.Contains(actual, rekeyed) {
		t.Errorf("got %v", actual)
	}
}

func TestSpreadBootnodesCoversEveryPrefix(t *testing.T) {
	var bootnodes []network.Bootnode
	for index := range 2000 {
		bootnodes = append(bootnodes, createBootnode(index, index+1))
	}
	selected := spreadBootnodes(bootnodes, 24)
	prefixes := make(map[byte]bool)
	for _, bootnode := range selected {
		prefixes[content.NodeID(bootnode.PublicKey)[0]>>4] = true
	}
	if len(selected) != 24 || len(prefixes) != 16 {
		t.Errorf("got %d bootnodes with %d of the 16 4-bit prefixes", len(selected), len(prefixes))
	}
}

func TestOnlyDefaultPortsMove(t *testing.T) {
	usedAddresses := []string{"udp 0.0.0.0:9000", "tcp 127.0.0.1:9000", "tcp 127.0.0.1:9001"}
	for _, test := range []struct {
		given    node.Config
		expected string
	}{
		{node.Config{}, "0.0.0.0:9001 127.0.0.1:9002"},
		{node.Config{Listen: netip.MustParseAddrPort("192.0.2.1:9000")}, "192.0.2.1:9000 127.0.0.1:9002"},
		{node.Config{Listen: netip.MustParseAddrPort("127.0.0.2:9000")}, "127.0.0.2:9000 127.0.0.2:9000"},
		{node.Config{Advertise: netip.MustParseAddrPort("192.0.2.1:7000")}, "0.0.0.0:7000 127.0.0.1:7000"},
		{node.Config{Advertise: netip.MustParseAddrPort("192.0.2.1:9000")}, ""},
		{node.Config{Listen: netip.MustParseAddrPort("0.0.0.0:9000")}, ""},
		{node.Config{MetricsListen: "127.0.0.1:9000"}, ""},
	} {
		actual := ""
		err := runOnUnusedPorts(t.Context(), test.given, func(_ context.Context, config node.Config) error {
			for _, address := range []string{"udp " + config.Listen.String(), "tcp " + config.MetricsListen} {
				if slices.Contains(usedAddresses, address) {
					return &net.OpError{Net: strings.Fields(address)[0], Err: syscall.EADDRINUSE}
				}
			}
			actual = fmt.Sprint(config.Listen, " ", config.MetricsListen)
			return nil
		})
		if actual != test.expected || (err != nil) != (test.expected == "") {
			t.Errorf("%+v: got %q, %v; expected %q", test.given, actual, err, test.expected)
		}
	}
}
