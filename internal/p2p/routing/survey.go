package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// A survey takes firstSurveyWidth paths, and then twice as many, up to
	// maxSurveyWidth, while they add at least minSurveyGain members. Honest tables differ by less.
	firstSurveyWidth = 2
	maxSurveyWidth   = 16
	minSurveyGain    = 8
	// surveyPathTimeout covers two first exchanges of two intercontinental round trips each.
	surveyPathTimeout = 2 * lookupHedgeDelay
)

// SurveyNeighborhood returns up to MaxTableSize members of position's neighborhood that known,
// the result of a lookup, lacks. A lookup ends at the closest nodes, which can
// all be colluding. A survey asks members that distant peers name for random
// positions, so a crowd answers only in proportion to the ID space that it fills.
// The replies take turns in the result.
func SurveyNeighborhood(ctx context.Context, endpoint *transport.Endpoint, table *Table, position uint64, known []wire.Contact) (found []wire.Contact) {
	depth, members := table.GetDepth(), make(map[wire.Contact]bool)
	addMember := func(contact wire.Contact) bool {
		if members[contact] || placement.CountCommonBits(contact.Position, position) < depth {
			return false
		}
		members[contact] = true
		return true
	}
	for _, contact := range known {
		addMember(contact)
	}
	for width := firstSurveyWidth; width <= maxSurveyWidth; width *= 2 {
		guides, previousCount := table.SamplePeers(0, 0, width, time.Now()), len(found)
		results, replies := make(chan []wire.Contact), make([][]wire.Contact, len(guides))
		for _, guide := range guides {
			go func() { results <- askRandomMember(ctx, endpoint, guide, position^rand.Uint64()>>depth, depth) }()
		}
		for index := range replies {
			replies[index] = <-results
		}
		for index := range wire.MaxNodeCount {
			for _, reply := range replies {
				if index < len(reply) && addMember(reply[index]) {
					found = append(found, reply[index])
				}
			}
		}
		// A neighborhood that exceeds one reply is crowded, and is surveyed in full.
		if len(found)-previousCount < minSurveyGain && len(members) < wire.MaxNodeCount {
			break
		}
	}
	return found[:min(len(found), MaxTableSize)]
}

// askRandomMember returns the nodes around target, according to a node that
// guide names and that shares depth bits with target.
func askRandomMember(ctx context.Context, endpoint *transport.Endpoint, guide wire.Contact, target uint64, depth int) []wire.Contact {
	ctx, cancel := context.WithTimeout(ctx, surveyPathTimeout)
	defer cancel()
	reply, err := AskForNodes(ctx, endpoint, guide, &wire.FindNodes{Target: target, Count: minBucketCapacity})
	if err != nil {
		return nil
	}
	members := slices.DeleteFunc(reply.Contacts, func(contact wire.Contact) bool { return placement.CountCommonBits(contact.Position, target) < depth })
	if len(members) == 0 {
		return nil
	}
	reply, err = AskForNodes(ctx, endpoint, members[rand.IntN(len(members))], &wire.FindNodes{Target: target, Count: wire.MaxNodeCount})
	if err != nil {
		return nil
	}
	return reply.Contacts
}
