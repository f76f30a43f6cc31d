package gateway

import (
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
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
	size := readAfterStall(8 * time.Second)
	knownissue.ExpectFailure(t, "F182", func(t testing.TB) {
		if size != bodySize {
			t.Errorf("got %d bytes after a stall of 8 s, expected %d", size, bodySize)
		}
	})
}
