package transport

import (
	"encoding/binary"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// timeSize is the size of a time in Unix nanoseconds.
const timeSize = 8

// RequestTime sends an empty request, which peer answers at once, ahead of its
// uplink's queue. It calls onTime at most once, with the arrival time on peer's clock.
func (e *Endpoint) RequestTime(peer wire.Contact, onTime func(time.Time)) (*Call, error) {
	return e.WithCause(CauseUnspecified).requestTime(peer, onTime)
}

// RequestTimeAtFullSize is like RequestTime with a datagram of MaxDatagramSize.
func (e *Endpoint) RequestTimeAtFullSize(peer wire.Contact, onTime func(time.Time)) (*Call, error) {
	return Requester{endpoint: e, isFullSize: true}.requestTime(peer, onTime)
}

func (r Requester) requestTime(peer wire.Contact, onTime func(time.Time)) (*Call, error) {
	isAnswered := false
	return r.Start(peer, nil, 0, func(fragment Fragment) {
		if !isAnswered && len(fragment.Data) >= timeSize {
			isAnswered = true
			onTime(time.Unix(0, int64(binary.BigEndian.Uint64(fragment.Data))))
		}
	})
}

// replyTime counts from the server's start, so that a step of the wall clock does not look like a delay.
func (s *server) replyTime(replier Replier, arrivalTime time.Time) {
	replier.ReplyFragments(0, 1, binary.BigEndian.AppendUint64(nil, uint64(s.startTime.Add(arrivalTime.Sub(s.startTime)).UnixNano())))
}
