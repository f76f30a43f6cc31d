package simulator

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// maxTime is the leave time of a node that outlives the run.
const maxTime = time.Duration(math.MaxInt64 / 2)

// node is one simulated node. It answers in [joinTime, leaveTime).
type node struct {
	wire.Contact
	joinTime, leaveTime time.Duration
	capacity            int64
	// store is nil outside the simulated slice of the ID space.
	store *store
}

func (n *node) isLive(now time.Duration) bool {
	return n.joinTime <= now && now < n.leaveTime
}

func (n *node) getStatus() wire.Status {
	if n.store == nil {
		return wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius}
	}
	return n.store.Status
}

// convertTime returns the wall-clock time that product code sees at the simulated time now.
func convertTime(now time.Duration) time.Time {
	return time.Unix(0, 0).Add(now)
}

// population is every node that exists at any time of a run, in ascending order of position.
type population []*node

// generatePopulation draws exponential lifetimes. A new node with a new key and
// an empty store replaces each one that churns, but none that the outage silences.
func generatePopulation(config Config, random *rand.Rand) (nodes population) {
	for range config.NodeCount {
		endTime := maxTime
		if 100*random.Float64() < config.OutagePercent {
			endTime = config.Duration
		}
		for joinTime := time.Duration(0); joinTime < endTime; {
			added := &node{joinTime: joinTime, leaveTime: endTime, capacity: config.MinCap + random.Int64N(config.MaxCap-config.MinCap+1)}
			binary.BigEndian.PutUint64(added.PublicKey[:], random.Uint64())
			added.Contact = wire.NewContact(added.PublicKey, added.Address)
			if hours := random.ExpFloat64() * 100 / config.ChurnPercent; hours < (config.Duration + recoveryDuration - joinTime).Hours() {
				added.leaveTime = min(endTime, joinTime+time.Duration(hours*float64(time.Hour)))
			}
			nodes, joinTime = append(nodes, added), added.leaveTime
		}
	}
	slices.SortFunc(nodes, func(a, b *node) int { return cmp.Compare(a.Position, b.Position) })
	return nodes
}

func (p population) findNode(contact wire.Contact) *node {
	index, _ := slices.BinarySearchFunc(p, contact.Position, func(n *node, position uint64) int { return cmp.Compare(n.Position, position) })
	return p[index]
}

// findClosest returns up to count nodes that match, closest to target first.
func (p population) findClosest(target uint64, count int, matches func(*node) bool) (closest []*node) {
	for index := range placement.WalkClosest(len(p), func(index int) uint64 { return p[index].Position }, target) {
		if matches(p[index]) {
			if closest = append(closest, p[index]); len(closest) == count {
				break
			}
		}
	}
	return closest
}

// sampleValues moves up to count random elements to the start of values and
// returns them. Unlike routing.SampleSlice, it is seeded.
func sampleValues[T any](random *rand.Rand, values []T, count int) []T {
	count = min(count, len(values))
	for index := range count {
		other := index + random.IntN(len(values)-index)
		values[index], values[other] = values[other], values[index]
	}
	return values[:count]
}
