package cache

import (
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// After maxRepetitionCount repetitions at 3% loss, 1 typical segment in 1,400 is incomplete.
const maxRepetitionCount = 2

// segmentTransfer reassembles the reply to a GetSegment, over all attempts.
type segmentTransfer struct {
	source          *peer
	request         wire.GetSegment
	fragments       [][]byte // nil where missing.
	attempt         *call
	repetitionCount int
}

// addFragment retains the data, and reports whether the attempt is over.
func (t *segmentTransfer) addFragment(fragment transport.Fragment) bool {
	if t.fragments == nil && fragment.Count <= transport.CountFragments(wire.MaxCreditSize) {
		t.fragments = make([][]byte, fragment.Count)
	}
	if len(fragment.Data) == 0 || fragment.Count != len(t.fragments) || fragment.Index >= fragment.Count {
		t.fragments = nil
		return true
	}
	t.fragments[fragment.Index] = fragment.Data
	return !slices.ContainsFunc(t.fragments, isMissing) || fragment.Index+1 == fragment.Count || fragment.Index+1 == int(t.request.RepeatIndex+t.request.RepeatCount)
}

func isMissing(data []byte) bool { return data == nil }

// prepareRepetition limits the request to the lost fragments, and reports whether to send it again.
func (t *segmentTransfer) prepareRepetition() bool {
	first, end := slices.IndexFunc(t.fragments, isMissing), len(t.fragments)
	if first < 0 || t.repetitionCount == maxRepetitionCount {
		return false
	}
	for t.fragments[end-1] != nil {
		end--
	}
	t.request.RepeatIndex, t.request.RepeatCount, t.repetitionCount = uint16(first), uint16(end-first), t.repetitionCount+1
	return true
}

// joinFragments returns the reply, or nil if it was refused or is incomplete.
func (t *segmentTransfer) joinFragments() []byte {
	if slices.ContainsFunc(t.fragments, isMissing) {
		return nil
	}
	return slices.Concat(t.fragments...)
}
