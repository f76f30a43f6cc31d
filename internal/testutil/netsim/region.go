package netsim

import (
	"fmt"
	"net/netip"
	"strconv"
	"time"
)

// Region is a letter from 'A' on.
type Region byte

// RegionCycleLength consecutive addresses have exactly the shares of a layout's regions.
const RegionCycleLength = 20

// regionLayouts is indexed by Config.RegionLayout.
var regionLayouts = []struct {
	// cycle is interleaved, so that a few consecutive addresses already have about its shares.
	cycle        string
	roundTripsMs [][]time.Duration
}{
	// 40% A, 30% B, 25% C and 5% D.
	{"BACABACBADABCABACBAC", [][]time.Duration{
		{30, 100, 200, 220},
		{100, 30, 160, 220},
		{200, 160, 30, 220},
		{220, 220, 220, 30},
	}},
	// 30% A, 25% B, 15% C, 15% D, 10% E and 5% F. This is the validation layout: tune nothing on it.
	{"ABCDAEBADCBAFBDCAEBA", [][]time.Duration{
		{20, 85, 145, 170, 235, 190},
		{85, 25, 65, 225, 165, 125},
		{145, 65, 25, 175, 110, 180},
		{170, 225, 175, 50, 75, 310},
		{235, 165, 110, 75, 35, 270},
		{190, 125, 180, 310, 270, 45},
	}},
}

func parseRegionLayout(text string) (int, error) {
	index, err := strconv.Atoi(text)
	if err != nil || index < 0 || index >= len(regionLayouts) {
		return 0, fmt.Errorf("expected an index from 0 to %d", len(regionLayouts)-1)
	}
	return index, nil
}

// GetRegion returns the region of a host. It follows from the last byte of the
// address, so processes agree on it without communication. A wildcard address
// is in the region of 127.0.0.1, from which its loopback traffic comes.
func (c Config) GetRegion(address netip.Addr) Region {
	index := 1
	if address.IsValid() && !address.IsUnspecified() {
		index = int(address.As16()[15]) % RegionCycleLength
	}
	return Region(regionLayouts[c.RegionLayout].cycle[index])
}

// GetRoundTrip returns the round-trip time of the path between two hosts, without their access networks.
func (c Config) GetRoundTrip(from, to netip.Addr) time.Duration {
	if !c.HasRegions {
		return c.RTT
	}
	return c.RTT + regionLayouts[c.RegionLayout].roundTripsMs[c.GetRegion(from)-'A'][c.GetRegion(to)-'A']*time.Millisecond
}
