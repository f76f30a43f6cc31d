package cache

import (
	"net/netip"
	"slices"
	"time"
)

// demandWindow is about how long a recent block keeps its popularity rank.
const demandWindow = 90 * time.Second

// vote is the latest request of one host.
type vote struct {
	host   netip.AddrPort
	weight int
	time   time.Time
}

// demand has one vote for each host that has asked within demandWindow, oldest
// first. No number of requests from one host therefore adds up to a threshold.
type demand []vote

// addVote keeps no more votes than reach threshold.
func (d *demand) addVote(added vote, threshold int) {
	others := slices.DeleteFunc(*d, func(other vote) bool { return other.host == added.host })
	*d = append(slices.Delete(others, 0, max(0, len(others)+1-threshold)), added)
}

func (d demand) sumWeights(now time.Time) (sum int) {
	for _, counted := range d {
		if now.Sub(counted.time) < demandWindow {
			sum += counted.weight
		}
	}
	return sum
}
