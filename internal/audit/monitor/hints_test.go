package monitor

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestOneLiarMovesTotalsByAtMostTwoLargeNodes(t *testing.T) {
	const minCapacity, maxCapacity = nodeCapacity, 10 * nodeCapacity
	rapid.Check(t, func(t *rapid.T) {
		var reports []*wire.NodeReport
		capacities := rapid.SliceOfN(rapid.Uint64Range(minCapacity, maxCapacity), 20, 200)
		for _, capacity := range capacities.Draw(t, "capacities") {
			reports = append(reports, &wire.NodeReport{CapacityBytes: capacity, UsedBytes: capacity / 2})
		}
		lie := &wire.NodeReport{
			CapacityBytes: rapid.Uint64().Draw(t, "capacity"), UsedBytes: rapid.Uint64().Draw(t, "used"),
		}
		honestCapacity := int64(0)
		for _, report := range reports {
			honestCapacity += int64(report.CapacityBytes)
		}
		capacity, used := estimateStorage(append(reports, lie), len(reports)+1)
		if capacity > honestCapacity+2*maxCapacity || used > honestCapacity/2+2*maxCapacity || used > capacity {
			t.Fatalf("totals are %d of %d, and the honest capacity is %d", used, capacity, honestCapacity)
		}
		honestEstimate, _ := estimateStorage(reports, len(reports))
		if capacity < honestEstimate-int64(len(reports)/10+1)*maxCapacity {
			t.Fatalf("the liar lowers the capacity from %d to %d", honestEstimate, capacity)
		}
	})
}

func TestHostWithManyKeysAddsLittleCapacity(t *testing.T) {
	received := answers{}
	var listed []crawl.Node
	for index := range 200 {
		host := netip.AddrFrom4([4]byte{11, 0, byte(index), 1})
		report := &wire.NodeReport{CapacityBytes: nodeCapacity}
		if index >= 100 {
			host = netip.AddrFrom4([4]byte{12, 0, 0, 1})
			report.CapacityBytes = math.MaxUint64
		}
		contact := wire.NewContact([32]byte{byte(index)}, netip.AddrPortFrom(host, uint16(9000+index)))
		listed = append(listed, crawl.Node{Contact: contact})
		received[contact] = wire.Pong{Report: report}
	}
	slices.SortFunc(listed, comparePositions)
	summary := summarizeHints(received.selectLiveNodes(listed), received, network.GetDefaultSubnetLimits())
	if summary.capacityBytes < 100*nodeCapacity || summary.capacityBytes > 105*nodeCapacity {
		t.Errorf("capacity is %d, expected at most 5%% above %d", summary.capacityBytes, 100*nodeCapacity)
	}
	testmesh.RequireEqual(t, "largest subnet", summary.largestSubnet.String(), "12.0.0.0/24")
}

func TestNodesWithoutReportAreExtrapolated(t *testing.T) {
	capacity, used := estimateStorage([]*wire.NodeReport{{CapacityBytes: 100, UsedBytes: 10}}, 3)
	testmesh.RequireEqual(t, "totals", []int64{capacity, used}, []int64{300, 30})
}

func TestReleaseNamesAreFewAndPlain(t *testing.T) {
	names := []string{"<script>", "\x1b[2J", "a\"} 1\nb", "\xff", "", "v1\n", "not reported", "\u202ev1", "v1", "v1"}
	for index := range 20 {
		names = append(names, fmt.Sprintf("w%02d", index))
	}
	received := answers{{Position: math.MaxUint64}: {}}
	for index, name := range names {
		received[wire.Contact{Position: uint64(index)}] = wire.Pong{Report: &wire.NodeReport{Release: name}}
	}
	testmesh.RequireEqual(t, "releases", fmt.Sprint(countReleases(received)),
		"[{v1 2} {not reported 1} {w00 1} {w01 1} {w02 1} {w03 1} {w04 1} {w05 1} {all others 22}]")
}

func TestOneReportAmongNodesWithoutAnyGivesNoTotals(t *testing.T) {
	var liveNodes []crawl.Node
	received := answers{}
	for _, contact := range testmesh.GenerateContacts(100) {
		liveNodes = append(liveNodes, crawl.Node{Contact: contact, Status: new(wire.Status)})
		received[contact] = wire.Pong{}
	}
	received[liveNodes[0].Contact] = wire.Pong{Report: &wire.NodeReport{CapacityBytes: math.MaxUint64}}
	report := new(Report)
	report.setHints(summarizeHints(liveNodes, received, network.SubnetLimits{}), growth{})
	if report.CapacityBytes != nil {
		t.Errorf("capacity is %d, expected none from 1 report of 100 nodes", *report.CapacityBytes)
	}
}
