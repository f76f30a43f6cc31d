package replay

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

func TestFieldDevicesHaveTheSharesOfTheProfile(t *testing.T) {
	const deviceCount = 20_000
	percents := map[string]float64{}
	for value := range uint64(deviceCount) {
		drawn := drawDevice(rand.New(rand.NewPCG(value, 1)), netsim.Field, "", true)
		percents[drawn.ClientType] += 100.0 / deviceCount
		percents[drawn.Region] += 100.0 / deviceCount
	}
	for name, expected := range map[string]float64{"browser": 30, "udp-blocked": 3.5, "native": 66.5, "A": 40, "B": 30, "C": 25, "D": 5} {
		if math.Abs(percents[name]-expected) > 1 {
			t.Errorf("%.1f%% of the devices are %s, expected %g%%", percents[name], name, expected)
		}
	}
}

func TestFloorCountsRoundTripsAndBytes(t *testing.T) {
	config := netsim.MustParse("cellular,rtt=0s,regions=true")
	for _, test := range []struct {
		clientType string
		isNew      bool
		expected   time.Duration
	}{{history.TypeNative, true, 3*80 + 100}, {history.TypeBrowser, false, 80 + 3*30 + 100}, {history.TypeBrowser, true, 3*80 + 3*30 + 100}} {
		phone := device{Profile: history.Profile{ClientType: test.clientType}, linkConfig: config}
		entry := history.Entry{Request: workload.Request{Kind: workload.KindBody, Number: new(uint64(1))}, IsNewClient: test.isNew}
		// With their 82 packet headers, these bytes take 100 ms at 8 Mbit/s.
		entry.EncodedBytes = 100_000 - 82*57
		if floor := phone.computeFloor(&entry); floor != test.expected*time.Millisecond {
			t.Errorf("the floor of %+v is %s", test, floor)
		}
	}
}

func TestFloorOfRecentHeaderInAPageEndsAtTheGateway(t *testing.T) {
	page := device{Profile: history.Profile{ClientType: history.TypeBrowser}}
	page.linkConfig = netsim.MustParse("wifi,rtt=0s,regions=true")
	for isNew, expected := range map[bool]time.Duration{false: 40 * time.Millisecond, true: 3 * 40 * time.Millisecond} {
		request := workload.Request{Kind: workload.KindHeader, Number: new(uint64(1))}
		entry := history.Entry{Request: request, BlockAgeMs: new(60_000.0), IsNewClient: isNew}
		if floor := page.computeFloor(&entry); floor != expected {
			t.Errorf("IsNewClient %v: the floor is %s, expected %s", isNew, floor, expected)
		}
	}
}

func TestFloorOfSmallRegionCountsFarOwners(t *testing.T) {
	const blockCount = 2000
	phone, counts := device{linkConfig: netsim.Field}, map[time.Duration]float64{}
	phone.setAddress(netip.MustParseAddr("127.0.0.9"))
	for number := range uint64(blockCount) {
		counts[phone.computeFloor(&history.Entry{Request: workload.Request{Kind: workload.KindBody, Number: &number}})]++
	}
	// Region D has 5% of the nodes, and is 220 ms from the others.
	if share := counts[(30+2*220)*time.Millisecond] / blockCount; len(counts) != 2 || math.Abs(share-math.Pow(0.95, liveOwnerCount)) > 0.03 {
		t.Errorf("the floors in region %s are %v", phone.Region, counts)
	}
}
