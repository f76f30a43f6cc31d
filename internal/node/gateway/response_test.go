package gateway

import (
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

type pipeStream struct{ net.Conn }

func (pipeStream) RemoteAddress() netip.AddrPort { return netip.AddrPort{} }

// Behind a link queue of 4 s, one retransmission stalls a connection for 8 s, which is within the client's timeout.
func TestResponseSurvivesRetransmissionBehindDeepQueue(t *testing.T) {
	const bodySize = 100_000
	readAfterStall := func(stall time.Duration) (size int64) {
		synctest.Test(t, func(t *testing.T) {
			reader, writer := net.Pipe()
			go func() {
				defer writer.Close()
				new(Gateway).writeBody(t.Context(), pipeStream{writer}, newResponse(http.StatusOK, replyContentType, cacheNever, make([]byte, bodySize)))
			}()
			time.Sleep(stall)
			size, _ = io.Copy(io.Discard, reader) // The size shows a failure.
		})
		return size
	}
	if size := readAfterStall(2 * time.Second); size != bodySize {
		t.Errorf("got %d bytes after a stall of 2 s, expected %d", size, bodySize)
	}
	if size := readAfterStall(8 * time.Second); size != bodySize {
		t.Errorf("got %d bytes after a stall of 8 s, expected %d", size, bodySize)
	}
}

func TestSlowReaderGetsTheGraceOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := net.Pipe()
		go func() {
			defer writer.Close()
			result := newResponse(http.StatusOK, replyContentType, cacheNever, make([]byte, 1<<20))
			new(Gateway).writeBody(t.Context(), pipeStream{writer}, result)
		}()
		readCount := 0
		for err := error(nil); err == nil; readCount++ {
			time.Sleep(7 * time.Second)
			_, err = io.CopyN(io.Discard, reader, 16<<10)
		}
		if readCount != 3 {
			t.Errorf("read %d failed, expected read 3 of one in 7 s", readCount)
		}
	})
}
