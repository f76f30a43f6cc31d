package placement

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/network"
)

func listHostAddresses(firstHost, hostCount byte, nodesPerHost int) (addresses []netip.Addr) {
	for host := range hostCount {
		addresses = append(addresses, netip.AddrFrom4([4]byte{198, 18, 0, firstHost + host}))
	}
	return slices.Repeat(addresses, nodesPerHost)
}

func sumWeights(groups *GroupPeaks, live []netip.Addr) int {
	sum := 0.0
	for _, weight := range groups.WeighNodes(network.SubnetLimits{PerAddress: 4, PerSubnet: 16}, live) {
		sum += weight
	}
	return TruncateWeight(sum)
}

func TestSubnetWeighsItsLiveShare(t *testing.T) {
	hosts := listHostAddresses(1, 8, 8)
	for name, test := range map[string]struct {
		earlier, live  []netip.Addr
		expectedWeight int
	}{
		"all nodes":                     {hosts, hosts, 16},
		"half of the hosts":             {hosts, listHostAddresses(1, 4, 8), 8},
		"half of each host":             {hosts, listHostAddresses(1, 8, 4), 8},
		"hosts with new addresses":      {hosts, listHostAddresses(100, 8, 8), 16},
		"an address with 500 keys left": {slices.Concat(hosts, listHostAddresses(100, 1, 500)), hosts, 14},
	} {
		var groups GroupPeaks
		groups.ObserveAddresses(test.earlier, nil, time.Hour, time.Unix(0, 0))
		groups.ObserveAddresses(test.live, nil, time.Hour, time.Unix(1, 0))
		if weight := sumWeights(&groups, test.live); weight != test.expectedWeight {
			t.Errorf("%s: the weight is %d, expected %d", name, weight, test.expectedWeight)
		}
	}
}
