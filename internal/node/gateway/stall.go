package gateway

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// maxStallGrace extends a stall to the 10 s that a client waits. Behind a
// link queue of 4 s, one retransmission stalls a connection for 8 s.
const maxStallGrace = 5 * time.Second

// stallTolerantStream lets all writes together exceed their deadlines by graceLeft,
// so a reader that trickles holds its buffer only that much longer.
type stallTolerantStream struct {
	transport.Stream
	graceLeft time.Duration
	deadline  time.Time
}

func (s *stallTolerantStream) SetDeadline(deadline time.Time) error {
	s.deadline = time.Now().Add(max(time.Until(deadline), 0))
	return s.Stream.SetDeadline(s.deadline.Add(s.graceLeft))
}

func (s *stallTolerantStream) Write(data []byte) (int, error) {
	count, err := s.Stream.Write(data)
	s.graceLeft -= max(time.Since(s.deadline), 0)
	return count, err
}
