package transport

// replayWindowSize is the number of later requests that must overtake a
// request before it is taken for a replay, which costs it one round trip.
const replayWindowSize = 64

// replayWindow holds the highest sequence numbers that a session has used.
type replayWindow struct {
	highest uint32
	// Bit i is set once highest-i has been used.
	used uint64
}

func (w *replayWindow) containsSequence(sequence uint32) bool {
	return sequence <= w.highest && w.used>>(w.highest-sequence)&1 != 0
}

// addSequence reports whether sequence is certainly new.
func (w *replayWindow) addSequence(sequence uint32) bool {
	if sequence > w.highest {
		w.highest, w.used = sequence, w.used<<(sequence-w.highest)
	}
	if w.highest-sequence >= replayWindowSize || w.containsSequence(sequence) {
		return false
	}
	w.used |= 1 << (w.highest - sequence)
	return true
}
