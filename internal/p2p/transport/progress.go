package transport

import (
	"context"
	"net/netip"
	"os"
	"time"
)

// A transfer must move progressQuantum bytes every progressTimeout. That is
// 26 kbit/s: a congested home link passes, and a peer that trickles bytes does not.
const (
	progressQuantum = 16 << 10
	progressTimeout = 5 * time.Second
	// progressCheckInterval is the resolution of progressTimeout for a ResumableWriter.
	progressCheckInterval = 250 * time.Millisecond
)

// ResumableWriter is a Stream that can interrupt a write. It gets whole grants in place of progressQuantum
// bytes at a time, because each write ends in a short packet, and so in a system call and a wakeup of the peer.
type ResumableWriter interface {
	// WriteFor returns a short count without an error once duration has passed.
	WriteFor(data []byte, duration time.Duration) (int, error)
}

// Throttle blocks until some of byteCount bytes may be sent to the peer at to, and returns their number.
type Throttle func(ctx context.Context, to netip.AddrPort, byteCount int) (grantedCount int, err error)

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
	// Only the time in which the peer blocks a write counts against it.
	grantedEnd, quantumEnd, timeLeft := 0, 0, time.Duration(0)
	if s.throttle == nil {
		grantedEnd = len(data)
	}
	for written < len(data) {
		if written == grantedEnd {
			grantedCount, err := s.throttle(s.ctx, s.RemoteAddress(), len(data)-written)
			if err != nil {
				return written, err
			}
			grantedEnd += grantedCount
		}
		if written >= quantumEnd {
			quantumEnd, timeLeft = written+progressQuantum, progressTimeout
		}
		deadline := time.Now().Add(timeLeft)
		_ = s.SetDeadline(deadline)
		count, err := s.writePrefix(data[written:grantedEnd], quantumEnd-written, timeLeft)
		written, timeLeft = written+count, time.Until(deadline)
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// writePrefix writes a part of data, and fails if timeLeft passes before requiredCount bytes.
func (s *progressStream) writePrefix(data []byte, requiredCount int, timeLeft time.Duration) (int, error) {
	writer, isResumable := s.Stream.(ResumableWriter)
	if !isResumable {
		return s.Stream.Write(data[:min(len(data), requiredCount)])
	}
	if timeLeft <= 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return writer.WriteFor(data, min(timeLeft, progressCheckInterval))
}
