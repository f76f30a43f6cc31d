package netsim

import (
	"net/netip"
	"testing"
)

func TestRegionLayoutsAreSymmetricAndDistinct(t *testing.T) {
	getAddress := func(index int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(index)}) }
	for text, regionCount := range map[string]int{"field": 4, "field,layout=1": 6} {
		config, regions := MustParse(MustParse(text).GetPath().String()), map[Region]bool{}
		for first := range RegionCycleLength {
			from := getAddress(first)
			regions[config.GetRegion(from)] = true
			for second := range RegionCycleLength {
				to := getAddress(second)
				if roundTrip := config.GetRoundTrip(from, to); roundTrip != config.GetRoundTrip(to, from) || roundTrip < config.GetRoundTrip(from, from) {
					t.Errorf("%s: the round trip of %s from %s to %s is asymmetric, or below the local one", text, roundTrip, from, to)
				}
			}
		}
		if len(regions) != regionCount {
			t.Errorf("%s has %d regions, expected %d", text, len(regions), regionCount)
		}
	}
	for _, text := range []string{"layout=2", "layout=-1", "layout=a"} {
		if _, err := Parse(text); err == nil {
			t.Errorf("%q is accepted", text)
		}
	}
}
