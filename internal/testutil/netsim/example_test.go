package netsim_test

import (
	"fmt"
	"net/netip"

	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// Five datagrams of 10 ms each reach a downlink whose queue holds 20 ms.
func Example() {
	node, phone := netip.MustParseAddrPort("10.0.0.1:9000"), netip.MustParseAddrPort("10.0.0.2:9000")
	network := netsim.Network[int]{DefaultLink: netsim.MustParse("rtt=80ms")}
	network.SetLink(0, phone.Addr(), netsim.MustParse("rtt=80ms,downlink=800kbit,queue=20ms"))
	for index := range 5 {
		network.Send(0, netsim.Datagram[int]{From: node, To: phone, Size: 972, Payload: index})
	}
	for now, exists := network.GetNextTime(); exists; now, exists = network.GetNextTime() {
		if datagram, hasArrived := network.Receive(now); hasArrived {
			fmt.Println(datagram.Payload, now)
		}
	}
	_, downlink := network.GetCounters(phone.Addr())
	fmt.Printf("%+v\n", downlink)
	// Output:
	// 0 50ms
	// 1 60ms
	// 2 70ms
	// {OfferedBytes:5000 DroppedBytes:2000 MaxQueueDelay:20ms}
}
