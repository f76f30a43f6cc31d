package gateway

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

const replyContentType = "application/vnd.nuvola.reply"

// The values of Cache-Control.
const (
	cacheNever = "no-store"
	// cacheBriefly merges the requests of many clients, and ages a checkpoint by less
	// than its gossip does. It excludes a browser's own cache, which would hide an outage.
	cacheBriefly = "public, s-maxage=1, max-age=0"
	// cacheFinal is finite because a reply outlives the signer set of its checkpoint.
	cacheFinal = "public, max-age=86400"
)

type response struct {
	status                    int
	contentType, cacheControl string
	// size is the length of the body, which is prefix and then the parts of rest.
	size   int
	prefix []byte
	// envelope is nil unless the body is a content.Reply. Until prependEnvelope, size and prefix describe its payload.
	envelope *content.Envelope
	// rest may be nil. It may block, and may end early.
	rest iter.Seq[[]byte]
	// isBroadcast marks a response that many clients get at the same instant.
	isBroadcast bool
}

func newResponse(status int, contentType, cacheControl string, body []byte) response {
	return response{status: status, contentType: contentType, cacheControl: cacheControl, size: len(body), prefix: body}
}

// newReplyResponse returns a response that still needs prependEnvelope. It does not modify envelope.
func newReplyResponse(status int, cacheControl string, envelope *content.Envelope, payload []byte) response {
	result := newResponse(status, replyContentType, cacheControl, payload)
	result.envelope = envelope
	return result
}

// prependEnvelope completes a content.Reply. It sets the lease version last, because responses are cached and relayed.
func (r *response) prependEnvelope(leaseVersion uint32) {
	envelope := *r.envelope
	envelope.LeaseVersion = leaseVersion
	header := encodeReplyPrefix(&envelope, r.size)
	r.size += len(header)
	r.prefix = append(header, r.prefix...)
}

func newTextResponse(status int, text string) response {
	return newResponse(status, "text/plain; charset=utf-8", cacheNever, []byte(text+"\n"))
}

func newJSONResponse[T any](values []T) response {
	body, _ := json.Marshal(append([]T{}, values...)) // Peer and Copy always encode.
	return newResponse(http.StatusOK, "application/json", cacheNever, body)
}

// writeBody leaves the body shorter than result.size after an error, which the client detects.
func (g *Gateway) writeBody(ctx context.Context, stream transport.Stream, result response) {
	throttle := g.config.Throttle
	// A refusal must not join the queue that caused it.
	if _, isHTTP := stream.(httpStream); isHTTP && g.config.IsHTTPUnpaced || result.status == http.StatusTooManyRequests {
		throttle = nil
	} else if result.isBroadcast && g.config.BroadcastThrottle != nil {
		throttle = g.limits.limitBroadcast(g.config.BroadcastThrottle)
	}
	paced := transport.EnforceProgress(ctx, &stallTolerantStream{Stream: stream, graceLeft: maxStallGrace}, throttle)
	if _, err := paced.Write(result.prefix); err != nil || result.rest == nil {
		return
	}
	for part := range result.rest {
		if _, err := paced.Write(part); err != nil {
			return
		}
	}
}
