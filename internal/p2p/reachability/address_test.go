package reachability_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestAdvertisedAddressIsCheckedAfterSourceAddressChanges(t *testing.T) {
	for name, isAddressLost := range map[string]bool{"lost": true, "still forwarded": false} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			moved := mesh.StartNodes(5, nil)[0]
			moved.Stop()
			moved.Config.Advertise = moved.Address
			moved.Start()
			time.Sleep(time.Minute)

			// A NAT translates all traffic but the test's own to newAddress.
			newAddress, isTranslated := netip.AddrPortFrom(mesh.AllocateHost(), moved.Address.Port()), map[string]bool{}
			mesh.SetFilter(func(datagram testmesh.Datagram) bool {
				switch {
				case datagram.From == mesh.Requester.Address || datagram.To == mesh.Requester.Address:
					return true
				case datagram.From == moved.Address:
					datagram.From = newAddress
				case datagram.To == newAddress:
					datagram.To = moved.Address
					isTranslated[string(datagram.Data)] = true
				default:
					return datagram.To != moved.Address || !isAddressLost || isTranslated[string(datagram.Data)]
				}
				go mesh.SendDatagram(datagram)
				return false
			})
			time.Sleep(2 * time.Minute)
			testmesh.RequireEqual(t, "FlagLeaving", moved.FetchStatus().Flags.Has(wire.FlagLeaving), isAddressLost)
		})
	}
}
