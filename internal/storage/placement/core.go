package placement

import "math/bits"

// A node's core is the distance within which it keeps every record, however many
// copies exist. No other node's presence or claim changes that, so nodes that
// join next to a record add copies but cannot take the core's copies away.
// See journal/placement.md.

// coreHysteresisDivisor keeps noise in the node count from changing a core by less than 1/16.
const coreHysteresisDivisor = 16

// ComputeCoreRadius returns the distance within which targetCopies of nodeCount evenly spread nodes are expected.
func ComputeCoreRadius(targetCopies, nodeCount int) uint64 {
	if nodeCount <= targetCopies {
		return MaxRadius
	}
	return MaxRadius / uint64(nodeCount) * uint64(targetCopies)
}

// AdjustCoreRadius returns desired, or current if the two are nearly equal.
func AdjustCoreRadius(current, desired uint64) uint64 {
	if max(current, desired)-min(current, desired) <= desired/coreHysteresisDivisor {
		return current
	}
	return desired
}

// ComputeMaxOwnedShare returns the share of all records for which the planning node is among the MaxOwnerRank closest.
func (v *View) ComputeMaxOwnedShare() float64 {
	return min(1, float64(v.CoreRadius)/MaxRadius*MaxOwnerRank/float64(v.TargetCopies))
}

// getCoreLimit returns the largest core radius that the view honors. Honest
// estimates differ by less than its margin of a half.
func (v *View) getCoreLimit() uint64 {
	if limit, carry := bits.Add64(v.CoreRadius, v.CoreRadius/2, 0); carry == 0 {
		return limit
	}
	return MaxRadius
}
