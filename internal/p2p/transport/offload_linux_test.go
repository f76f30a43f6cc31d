package transport

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSocketRequestsGROAtItsFirstRead(t *testing.T) {
	socket, err := OpenSocket(netip.MustParseAddrPort("127.0.0.1:0"), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	socket.SetNonblocking(true)
	for readCount := range 2 {
		var value int
		_ = socket.(*offloadSocket).raw.Control(func(descriptor uintptr) {
			value, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO)
		})
		if err != nil {
			t.Skipf("the kernel has no UDP_GRO: %v", err)
		}
		if value != readCount {
			t.Errorf("UDP_GRO is %d after %d reads", value, readCount)
		}
		_, _, _, _ = socket.ReadSegments(make([]byte, 1))
	}
}
