package fetch

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// A saturated holder still sends within its announced backlog, so minFalseHolderCount
// stalls without a single chunk are not an overload.
const minFalseHolderCount = 3

// announcement is a peer's claim to hold the payload.
type announcement struct {
	contact   wire.Contact
	evidence  *content.Evidence
	reply     *wire.GetReply
	roundTrip time.Duration
}

// screening asks doubtful holders for one chunk each, all at once, while the
// search continues. A transfer tries only a few holders at a time and waits
// for each, so a crowd of false ones would occupy it until the deadline.
type screening struct {
	endpoint *transport.Endpoint
	request  Request
	calls    []*transport.Call
	// passed receives the holders that have sent their chunk. It is nil until the first is screened.
	passed chan announcement
}

func (s *screening) screenHolder(claim announcement) {
	if s.passed == nil {
		s.passed = make(chan announcement, replyQueueLength)
	}
	request := &wire.GetRange{
		Kind: s.request.Key.Kind, ID: claim.evidence.ID(), Tag: claim.reply.Tag, Purpose: s.request.Purpose,
		FirstChunk: uint32(rand.IntN(transport.CountFragments(int(claim.reply.Tag.Size)))), ChunkCount: 1,
	}
	hasPassed := false
	call, err := s.endpoint.Start(claim.contact, request, 0, func(fragment transport.Fragment) {
		if hasPassed || len(fragment.Data) == 0 {
			return
		}
		select {
		case s.passed <- claim:
			hasPassed = true
		default:
		}
	})
	if err != nil {
		return
	}
	if s.calls = append(s.calls, call); len(s.calls) > maxRoundQueries {
		s.calls[0].Close()
		s.calls = s.calls[1:]
	}
}

func (s *screening) close() {
	for _, call := range s.calls {
		call.Close()
	}
}

// countSilentStalls returns the number of stalls, or 0 if any holder has sent a chunk.
func (t *transfer) countSilentStalls() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(t.downloads, func(started *download) bool { return started.missingCount < len(started.chunks) }) {
		return 0
	}
	return t.stallCount
}

// isDoubtful reports whether, after a stall, source has sent nothing while another holder of its download keeps pace.
func (t *transfer) isDoubtful(source *holder) bool {
	return t.stallCount > 0 && !source.hasDelivered && slices.ContainsFunc(t.holders, func(other *holder) bool {
		return other.download == source.download && other.hasDelivered && !other.isLagging
	})
}

// addScreenedHolder adds a holder that has passed the screening. It replaces
// holders that have only stalled, and the backoff that they caused.
func (t *transfer) addScreenedHolder(claim announcement) {
	if t.countSilentStalls() > 0 {
		t.mutex.Lock()
		for len(t.holders) > 0 {
			t.removeHolder(t.holders[0])
		}
		t.stallCount, t.extraDelay = 0, 0
		t.mutex.Unlock()
	}
	t.addHolder(claim.contact, claim.evidence, claim.reply, claim.roundTrip)
}
