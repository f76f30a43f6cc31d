package repair

import (
	"context"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// This file asks a partner about many records at a cost that follows the differences between the two
// stores. It keeps no state, so an old or empty disk on either side is only a larger difference.

const (
	// A range that differs is cut by the next splitBits bits of its distances.
	splitBits = 4
	// Under minRangeSize positions are cheaper to list than to summarize, given that the summary may differ.
	minRangeSize = 8
)

// rangeSearch narrows down where two sets of records differ. It does no I/O.
// All of its distances are from the partner, and each range is in ascending order.
type rangeSearch struct {
	// pending are the ranges to compare.
	pending [][]uint64
	// unresolved are the distances that need an inventory.
	unresolved []uint64
}

// splitRange cuts distances at the boundaries of prefixes, because those also bound what a node owns.
func (s *rangeSearch) splitRange(distances []uint64) {
	shift := max(bits.Len64(distances[0]^distances[len(distances)-1])-splitBits, 0)
	for len(distances) > 0 {
		size := 1
		for size < len(distances) && distances[size]>>shift == distances[0]>>shift {
			size++
		}
		if size < minRangeSize {
			s.unresolved = append(s.unresolved, distances[:size]...)
		} else {
			s.pending = append(s.pending, distances[:size])
		}
		distances = distances[size:]
	}
}

// takeRequest removes the next pending ranges, and returns them with their request.
func (s *rangeSearch) takeRequest(salt uint64) (ranges [][]uint64, request *wire.CompareRanges) {
	count := min(len(s.pending), wire.MaxRangeCount)
	ranges = s.pending[:count]
	s.pending = s.pending[count:]
	request = &wire.CompareRanges{Salt: salt}
	for _, distances := range ranges {
		size := len(distances)
		summary := wire.RangeSummary{First: distances[0], Last: distances[size-1], Count: uint16(size)}
		for _, distance := range distances {
			summary.Fingerprint += wire.HashDistance(distance, salt)
		}
		request.Ranges = append(request.Ranges, summary)
	}
	return ranges, request
}

// compareHoldings records the peer's answers for whole ranges of at most wire.MaxComparedCount distinct distances,
// which it overwrites. It returns the distances that remain to be listed.
func (q inquirer) compareHoldings(ctx context.Context, distances []uint64) ([]uint64, error) {
	// The same XOR converts a distance from the node into one from the peer, and back.
	convertDistances := func(distances []uint64) []uint64 {
		for index := range distances {
			distances[index] ^= q.repairer.Self.Position ^ q.Position
		}
		return distances
	}
	slices.Sort(convertDistances(distances))
	var search rangeSearch
	for search.splitRange(distances); len(search.pending) > 0; {
		ranges, request := search.takeRequest(rand.Uint64())
		var reply wire.RangeResults
		if err := q.repairer.Endpoint.Exchange(ctx, q.Contact, request, &reply); err != nil {
			return nil, err
		}
		if len(reply.Results) != len(ranges) {
			return nil, fmt.Errorf("%w: %d results for %d ranges", wire.ErrMalformed, len(reply.Results), len(ranges))
		}
		var claimed, missing []uint64
		for index, result := range reply.Results {
			switch result {
			case wire.RangeEqual:
				claimed = append(claimed, ranges[index]...)
			case wire.RangeEmpty:
				missing = append(missing, ranges[index]...)
			default:
				search.splitRange(ranges[index])
			}
		}
		err := q.recordClaims(ctx, reply.Status, convertDistances(claimed), convertDistances(missing))
		if err != nil {
			return nil, err
		}
	}
	return convertDistances(search.unresolved), nil
}

// findPrefixBoundary returns the index in the second half of the ascending distances at which the shortest prefix
// changes. A cut elsewhere would leave a range that differs on each side of it.
func findPrefixBoundary(distances []uint64) int {
	boundary := len(distances) - 1
	for index := max(len(distances)/2, 1); index < len(distances); index++ {
		if distances[index-1]^distances[index] > distances[boundary-1]^distances[boundary] {
			boundary = index
		}
	}
	return boundary
}
