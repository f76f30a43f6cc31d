package simulator

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/churn"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// node is one simulated node. It answers during its sessions.
type node struct {
	wire.Contact
	sessions churn.Sessions
	capacity int64
	// isHostile nodes confirm every record, but never offer or serve one.
	isHostile bool
	// store is nil outside the simulated slice of the ID space.
	store *store
}

// newNode derives the key from the position, because the simulation verifies no signatures.
func newNode(position uint64, sessions churn.Sessions) *node {
	n := &node{Contact: wire.Contact{Position: position}, sessions: sessions}
	binary.BigEndian.PutUint64(n.PublicKey[:], position)
	return n
}

func (n *node) isLive(now time.Duration) bool {
	return n.sessions.IsLive(now)
}

// getUptime is valid while n is live.
func (n *node) getUptime(now time.Duration) time.Duration {
	latest, _ := n.sessions.FindLatest(now)
	return now - latest.Start
}

// hasTransition reports whether a session of n starts or ends in [startTime, endTime].
func (n *node) hasTransition(startTime, endTime time.Duration) bool {
	return slices.ContainsFunc(n.sessions, func(session churn.Session) bool {
		return startTime <= session.Start && session.Start <= endTime || startTime <= session.End && session.End <= endTime
	})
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

// generateNodes returns the nodes that keep nodeCount of them live from startTime on, at
// positions from drawPosition. No node replaces one that the outage silences.
func (m *mesh) generateNodes(nodeCount int, startTime time.Duration, drawPosition func() uint64) (nodes population) {
	for _, sessions := range m.GenerateSchedule(m.random, nodeCount, m.Duration+recoveryDuration+stepInterval-startTime) {
		added := newNode(drawPosition(), nil)
		added.capacity = m.MinCap + m.random.Int64N(m.MaxCap-m.MinCap+1)
		endTime := churn.Never
		if 100*m.random.Float64() < m.OutagePercent {
			endTime = m.Duration
		}
		for _, session := range sessions {
			if startTime+session.Start < endTime {
				added.sessions = append(added.sessions, churn.Session{Start: startTime + session.Start, End: min(startTime+session.End, endTime)})
			}
		}
		nodes = append(nodes, added)
	}
	return nodes
}

func (p population) sortByPosition() {
	slices.SortFunc(p, func(a, b *node) int { return cmp.Compare(a.Position, b.Position) })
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
