package transport

import (
	"context"
	"slices"
	"time"
)

// A transfer must move progressQuantum bytes every progressTimeout. That is
// 26 kbit/s: a congested home link passes, and a peer that trickles bytes does not.
const (
	progressQuantum = 16 << 10
	progressTimeout = 5 * time.Second
)

// Throttle blocks until byteCount more bytes may be sent.
type Throttle func(ctx context.Context, byteCount int) error

type progressStream struct {
	Stream
	ctx      context.Context
	throttle Throttle
	// remaining is the bytes to read before the deadline is extended.
	remaining int
}

// EnforceProgress returns a view of stream whose reads and writes fail when
// the peer stalls or trickles, or ctx ends.
// Writes wait for throttle, if it is not nil.
func EnforceProgress(ctx context.Context, stream Stream, throttle Throttle) Stream {
	return &progressStream{Stream: stream, ctx: ctx, throttle: throttle}
}

func (s *progressStream) Read(buffer []byte) (int, error) {
	if s.remaining <= 0 {
		if err := s.ctx.Err(); err != nil {
			return 0, err
		}
		s.remaining = progressQuantum
		_ = s.SetDeadline(time.Now().Add(progressTimeout))
	}
	count, err := s.Stream.Read(buffer)
	s.remaining -= count
	return count, err
}

func (s *progressStream) Write(data []byte) (written int, err error) {
	for chunk := range slices.Chunk(data, progressQuantum) {
		if s.throttle != nil {
			if err := s.throttle(s.ctx, len(chunk)); err != nil {
				return written, err
			}
		}
		_ = s.SetDeadline(time.Now().Add(progressTimeout))
		count, err := s.Stream.Write(chunk)
		written += count
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
