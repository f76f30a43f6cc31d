package gateway

import (
	"net/netip"
	"runtime"
	"testing"
	"weak"

	"github.com/nuvola-mesh/nuvola/content"
)

// The buffer limit counts only the size of a response, and a payload on disk is read for each request.
func TestWaitingStripeDoesNotRetainItsPayload(t *testing.T) {
	var payload weak.Pointer[byte]
	g := createGateway(1)
	g.config.BuildLocalReply = func(content.Key) *content.Reply {
		reply := &content.Reply{Payload: make([]byte, 4<<20)}
		payload = weak.Make(&reply.Payload[0])
		return reply
	}
	g.serveRequest(t.Context(), netip.Addr{}, "/v1/stripe/block/7/1/255", func(result response) {
		runtime.GC()
		if result.size != ChunkSize || payload.Value() != nil {
			t.Errorf("response has %d bytes and retains the payload: %t, expected %d and false",
				result.size, payload.Value() != nil, ChunkSize)
		}
		runtime.KeepAlive(result)
	})
}
