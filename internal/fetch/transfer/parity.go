package transfer

import (
	"crypto/subtle"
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

// needsParity reports whether a loss in the next size bytes of holder would probably add a round trip to
// its download. A short credit qualifies only if it repeats lost bytes. A parity chunk
// would cost more time than it saves on a narrow link, or while other downloads wait.
func (e *Engine) needsParity(holder *Holder, size int) bool {
	l := holder.layout
	isInLastWindow := l.getSize()-l.grantedSize-size < e.downlink.computeSize(holder.roundTrip.base+queueTarget)
	return holder.Download.Purpose == wire.PurposeInteractive && isInLastWindow &&
		len(e.waiting) == 1 && e.downlink.getBurstSize() > minBurstChunks*e.chunkSize &&
		(holder.lostSize > 0 || size > (minParityChunks-1)*e.chunkSize)
}

func (p *parity) countDatagrams() int { return min(len(p.sum), 1) }

// receiveDatagram reports whether the datagram calls for a decision at once.
func (e *Engine) receiveDatagram(now time.Time, datagram ChunkReceived) (isUrgent bool) {
	credit, p := datagram.Credit, &datagram.Credit.parity
	if p.sum == nil {
		return e.acceptChunk(now, datagram, true)
	}
	switch datagram.Index--; {
	case datagram.Index == -1 && !p.hasArrived:
		p.hasArrived = true
	case datagram.Index < 0 || datagram.Index >= credit.chunkCount || credit.hasChunk(datagram.Index):
		return false
	default:
		isUrgent = e.acceptChunk(now, datagram, true)
	}
	subtle.XORBytes(p.sum, p.sum, datagram.Data)
	if p.arrivedCount++; !p.hasArrived || p.arrivedCount != credit.chunkCount {
		return isUrgent
	}
	for index := range credit.chunkCount {
		if !credit.hasChunk(index) {
			size := min(credit.spans.getSize()-index*e.chunkSize, e.chunkSize)
			e.acceptChunk(now, ChunkReceived{Credit: credit, Index: index, Data: p.sum[:size]}, false)
		}
	}
	return true
}
