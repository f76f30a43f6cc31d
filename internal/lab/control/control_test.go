package control

import (
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

func TestFaultsApplyAndEnd(t *testing.T) {
	var injector Injector
	dataDirectory := filepath.Join(t.TempDir(), "node-0")
	server, err := injector.StartServer(dataDirectory)
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	socket, err := transport.OpenSocket(netip.MustParseAddrPort("127.0.0.1:0"), injector.WrapSocket)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()

	partition := link.Partition{DropTo: []netip.AddrPort{socket.LocalAddress()}}
	for index, faults := range []Faults{{Partition: partition, ClockOffset: -time.Hour}, {}} {
		if err := SetFaults(t.Context(), dataDirectory, faults); err != nil {
			t.Fatal(err)
		}
		if offset := time.Until(injector.Now()).Round(time.Minute); offset != faults.ClockOffset {
			t.Errorf("clock offset is %s, expected %s", offset, faults.ClockOffset)
		}
		if err := socket.WriteSegments([]byte{byte(index)}, 1, socket.LocalAddress()); err != nil {
			t.Fatal(err)
		}
	}
	buffer := make([]byte, 1<<16)
	if length, _, _, err := socket.ReadSegments(buffer); err != nil || length != 1 || buffer[0] != 1 {
		t.Errorf("received %v, %v; expected only the datagram sent after the partition", buffer[:length], err)
	}
}
