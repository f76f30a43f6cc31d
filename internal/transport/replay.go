package transport

import "slices"

// replayWindowSize is the number of later requests that must overtake a
// request before it is taken for a replay, which costs it one round trip.
const replayWindowSize = 8

// replayWindow holds the highest request IDs that a session has used with a
// valid token, in ascending order. A bitmap would not do, because a requester
// draws the IDs for all its peers from one counter.
type replayWindow [replayWindowSize]uint64

func (w *replayWindow) containsID(requestID uint64) bool {
	return slices.Contains(w[:], requestID)
}

// addID reports whether requestID is certainly new.
func (w *replayWindow) addID(requestID uint64) bool {
	if requestID < w[0] || w.containsID(requestID) {
		return false
	}
	w[0] = requestID
	slices.Sort(w[:])
	return true
}
