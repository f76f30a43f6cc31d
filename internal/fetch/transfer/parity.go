package transfer

import (
	"crypto/subtle"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// minParityChunks limits the cost of a parity chunk to 8% of a credit.
const minParityChunks = 12

// parity recovers one lost chunk of a credit, whose reply starts with the XOR of its chunks.
type parity struct {
	// sum is the XOR of the arrivedCount datagrams.
	sum          []byte
	arrivedCount int
	hasArrived   bool
}

// needsParity reports whether a loss in credit would probably add a round trip to
// its download. A short credit qualifies only if it repeats lost bytes. A parity chunk
// would cost more time than it saves on a narrow link, or while other downloads wait.
func (e *Engine) needsParity(credit *Credit, isRepetition bool) bool {
	l := credit.Holder.layout
	return credit.Holder.Download.Purpose == wire.PurposeInteractive && l.getSize()-l.grantedSize < e.downlink.getWindow() &&
		len(e.waiting) == 1 && e.downlink.getCreditSize() > minCreditChunks*e.chunkSize &&
		(isRepetition || len(credit.chunks) >= minParityChunks)
}

// GetParitySize returns the wire.GetRange.ParitySize of the credit.
func (c *Credit) GetParitySize() int { return len(c.parity.sum) }

// receiveDatagram reports whether the datagram calls for a decision at once.
func (e *Engine) receiveDatagram(now time.Time, datagram ChunkReceived) (isUrgent bool) {
	credit, p := datagram.Credit, &datagram.Credit.parity
	if p.sum == nil {
		return e.receiveChunk(now, datagram)
	}
	switch datagram.Index--; {
	case datagram.Index == -1 && !p.hasArrived:
		p.hasArrived = true
	case datagram.Index < 0 || datagram.Index >= len(credit.chunks) || credit.chunks[datagram.Index] == chunkReceived:
		return false
	default:
		isUrgent = e.receiveChunk(now, datagram)
	}
	subtle.XORBytes(p.sum, p.sum, datagram.Data)
	if p.arrivedCount++; !p.hasArrived || p.arrivedCount != len(credit.chunks) {
		return isUrgent
	}
	index := slices.IndexFunc(credit.chunks, func(state chunkState) bool { return state != chunkReceived })
	return e.receiveChunk(now, ChunkReceived{credit, index, p.sum[:credit.appendChunkSpans(nil, index).getSize()]})
}
