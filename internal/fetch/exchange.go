package fetch

import (
	"bytes"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// expectedReplySize holds a checkpoint, a proof in a tree of 2^26 blocks, a
// header, a payload's layout and the first round's referrals.
const expectedReplySize = 2 * transport.FragmentSize

// exchange is one Get. Its reply is the fragments of a GetReply, and then those of the request's credit.
type exchange struct {
	download *download
	query    *lookup.Query
	call     *transport.Call
	sendTime time.Time
	// knownCheckpoint is the checkpoint that the peer may omit.
	knownCheckpoint []byte

	// The engine's mutex guards these. Those up to isBusy no longer change once hasMessage is true.
	message []byte
	timing  transfer.Timing
	// replyClock is that of the first datagram.
	replyClock         transport.SendClock
	hasMessage, isBusy bool
	// messageCount fragments are in message, and early has those that cannot be used yet, by index.
	messageCount int
	early        map[int][]byte
	// credit is set once the transfer uses the holder, if that has accepted the request's credit.
	credit *transfer.Credit

	// verifyReply sets these.
	reply    wire.GetReply
	evidence *content.Evidence
	// wasDeferred is true once the reply has waited for its sender's lease.
	wasDeferred bool
	// signatureErr is set while it waits, if no signer that the client knows has signed it.
	signatureErr error
}

// start sends the request. The callbacks run on the fetching goroutine.
func (e *exchange) start(requester transport.Requester, onReply func(*exchange), onRefusal func(*exchange, int, []wire.Contact)) (err error) {
	e.sendTime = time.Now()
	e.call, err = requester.Start(e.query.Contact, &e.query.Request, e.estimateReplySize(), func(fragment transport.Fragment) {
		e.download.engine.mutex.Lock()
		defer e.download.engine.mutex.Unlock()
		if fragment.IsRefusal() {
			ratio, redirect := fragment.GetOverloadRatio(), fragment.GetRedirect()
			e.download.postTask(func() { onRefusal(e, ratio, redirect) })
		} else if e.credit != nil {
			index := fragment.Index - e.messageCount
			e.download.receiveChunk(transfer.ChunkReceived{Credit: e.credit, Index: index, Data: fragment.Data})
		} else if e.addFragment(fragment, fragment.ArrivalTime) {
			e.timing.Peer, e.timing.RoundTrip = e.query.Contact.Position, max(e.timing.ArrivalTime.Sub(e.sendTime), 0)
			e.download.postTask(func() { onReply(e) })
		}
	})
	return err
}

// addFragment reports whether fragment completed the message.
func (e *exchange) addFragment(fragment transport.Fragment, now time.Time) bool {
	maxCount := transport.CountFragments(transport.MaxMessageSize + int(e.query.Request.Credit))
	if fragment.Count > maxCount || fragment.Index < e.messageCount || e.early[fragment.Index] != nil {
		return false
	}
	if e.early == nil {
		e.early, e.timing.ArrivalTime, e.timing.FirstSize = make(map[int][]byte), now, len(fragment.Data)
		e.replyClock = fragment.SendClock
	} else if !e.hasMessage {
		e.timing.TrainSize, e.timing.TrainDuration = e.timing.TrainSize+len(fragment.Data), now.Sub(e.timing.ArrivalTime)
	}
	if e.early[fragment.Index] = fragment.Data; e.hasMessage || fragment.IsBusy() || fragment.Index != e.messageCount {
		e.early[fragment.Index] = bytes.Clone(fragment.Data) // It outlives this call.
	}
	if e.hasMessage {
		return false
	}
	e.hasMessage, e.isBusy = fragment.IsBusy(), fragment.IsBusy()
	if e.message == nil && fragment.Count > 1 {
		e.message = make([]byte, 0, expectedReplySize)
	}
	for !e.hasMessage && e.early[e.messageCount] != nil {
		e.message = append(e.message, e.early[e.messageCount]...)
		delete(e.early, e.messageCount)
		e.messageCount++
		e.hasMessage = e.messageCount == fragment.Count || !wire.IsTruncated(e.message)
	}
	return e.hasMessage
}

// getTiming requires a verified reply.
func (e *exchange) getTiming() transfer.Timing {
	timing := e.timing
	timing.UplinkRate = e.reply.UplinkRate
	return timing
}

// convertClock returns the transfer.ChunkReceived.SendTime of a later datagram of the peer.
func (e *exchange) convertClock(clock transport.SendClock) time.Time {
	if e.reply.UplinkRate == 0 {
		return time.Time{}
	}
	return e.sendTime.Add(clock.Sub(e.replyClock))
}

// forwardChunks passes the fragments after the message to credit. It requires the engine's mutex.
func (e *exchange) forwardChunks(credit *transfer.Credit) {
	for index := range credit.CountChunks() {
		if data := e.early[e.messageCount+index]; data != nil {
			e.download.receiveChunk(transfer.ChunkReceived{Credit: credit, Index: index, Data: data})
		}
	}
	e.credit, e.early = credit, nil
}

// verifyReply decodes the message and verifies its envelope. A reply with
// nothing that anchor can check yields empty evidence.
func (e *exchange) verifyReply(anchor content.Anchor) error {
	reply := &e.reply
	*reply = wire.GetReply{}
	if e.evidence = new(content.Evidence); e.isBusy {
		reply.Availability = wire.AvailabilityBusy
		return nil
	}
	if err := wire.Decode(e.message, reply); err != nil {
		return err
	}
	if reply.PushedSize > e.query.Request.Credit {
		return fmt.Errorf("%w: %d bytes follow the reply, above the credit of %d", wire.ErrMalformed, reply.PushedSize, e.query.Request.Credit)
	}
	if reply.IsHeaderForBucket(&e.query.Request) {
		reply.Availability = wire.AvailabilityUnknown
	}
	if reply.OmitsCheckpoint {
		reply.Envelope.Checkpoint = e.knownCheckpoint
	}
	if len(reply.Envelope.Checkpoint) == 0 {
		return nil
	}
	evidence, err := content.VerifyEnvelope(anchor, e.getAnsweredKey(), &reply.Envelope)
	if err == nil {
		e.evidence = evidence
	} else if isOutdatedSignature(err) {
		return nil // A later round asks the peer again.
	}
	return err
}
