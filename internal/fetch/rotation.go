package fetch

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// entryRotationTimeout covers a round trip and a retransmission on a weak link.
const entryRotationTimeout = 1500 * time.Millisecond

// rotationRequest asks the sender of a checkpoint that does not verify for the
// rotations that lead to its signers. A peer that withholds them only loses its own reply.
type rotationRequest struct {
	call *transport.Call
	// setID is the client's signer set at the time of the request.
	setID     commitment.Hash
	isPending bool
}

// isOfUnknownSigners reports whether rotations could make a reply verify after err.
func (f *Fetcher) isOfUnknownSigners(err error) bool {
	return f.Signers != nil && errors.Is(err, commitment.ErrSignature)
}

// requestRotations reports whether it has asked the sender of received, whose reply is then handled again.
func (o *operation) requestRotations(received *exchange) bool {
	setID := o.fetcher.Signers.GetPolicy().ComputeCurrentID()
	if previous := o.rotationRequests[received]; previous != nil && previous.setID == setID {
		return false
	}
	sent := &rotationRequest{setID: setID, isPending: true}
	var err error
	sent.call, err = o.endpoint.StartMessage(received.query.Contact, &wire.GetRotations{SetID: setID}, 0, func(message []byte) {
		o.download.engine.mutex.Lock()
		defer o.download.engine.mutex.Unlock()
		o.download.postTask(func() { o.handleRotations(received, message) })
	})
	if err != nil {
		return false
	}
	if o.rotationRequests == nil {
		o.rotationRequests = make(map[*exchange]*rotationRequest)
	}
	o.rotationRequests[received] = sent
	return true
}

func (o *operation) handleRotations(received *exchange, message []byte) {
	sent, reply := o.rotationRequests[received], new(wire.Rotations)
	sent.call.Close()
	if sent.isPending = false; wire.Decode(message, reply) == nil {
		_ = o.fetcher.Signers.ExtendEncoded(reply.Encoded) // After an error, the peer's reply fails again.
	}
	o.handleReply(received)
}

// closeRotationRequests rejects the replies whose senders have not explained their signatures.
func (o *operation) closeRotationRequests() {
	for received, sent := range o.rotationRequests {
		if sent.call.Close(); !sent.isPending || o.isAheadOfResult(received) {
			continue
		}
		if err := received.verifyReply(o.request.Anchor); err != nil {
			o.rejectPeer(received.query.Contact, err)
		}
	}
}

// isAheadOfResult reports whether the fetch succeeded with an older checkpoint than that of received.
// While a rotation spreads, a lagging holder can end a fetch before an honest peer's rotations arrive.
func (o *operation) isAheadOfResult(received *exchange) bool {
	if o.result == nil || o.result.Evidence == nil || o.result.Evidence.Checkpoint == nil {
		return false
	}
	checkpoint, err := commitment.DecodeCheckpoint(received.reply.Envelope.Checkpoint)
	return err == nil && checkpoint.Time > o.result.Evidence.Checkpoint.Time
}

// fetchEntryRotations reports whether the entry node at url has led to a newer signer set than the one with setID.
func (f *Fetcher) fetchEntryRotations(ctx context.Context, entries *gatewayclient.Pool, url string, setID commitment.Hash) bool {
	ctx, cancel := context.WithTimeout(ctx, entryRotationTimeout)
	defer cancel()
	request := gatewayclient.Request{Path: "/v1/rotations/" + setID.Hex(), SizeLimit: commitment.MaxRotationPageSize, BypassesCaches: true}
	for _, peer := range entries.RankPeers() {
		if peer.URL != url {
			continue
		}
		if response, err := peer.SendRequest(ctx, request); err == nil && response.Status == http.StatusOK {
			_ = f.Signers.ExtendEncoded(response.Body) // After an error, the entry node's reply fails again.
		}
	}
	return f.Signers.GetPolicy().ComputeCurrentID() != setID
}
