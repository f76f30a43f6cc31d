package transfer

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Credit is one request for bytes of a payload. The reply is their concatenation, cut into chunks.
type Credit struct {
	Holder *Holder

	spans    spanSet
	sendTime time.Time
	parity   parity
	// The holder sends one of bursts after the other. Those before releasedCount are due to have been sent.
	bursts        []*burst
	releasedCount int
	// pace is zero if there is only one burst.
	pace pace
	// receivedCount of its chunkCount chunks have arrived.
	chunkCount, receivedCount int
}

// FillRequest sets the fields of request that describe the credit.
func (c *Credit) FillRequest(request *wire.GetRange) {
	request.Spans = make([]wire.Span, len(c.spans))
	for index, requested := range c.spans {
		request.Spans[index] = wire.Span{Offset: uint32(requested.start), Size: uint32(requested.getSize())}
	}
	request.ParitySize = uint16(len(c.parity.sum))
	request.BurstLength = uint16(c.pace.burstLength)
	request.BurstMicroseconds = uint32(c.pace.interval.Microseconds())
}

// CountChunks returns the number of datagrams in the reply, apart from its parity.
func (c *Credit) CountChunks() int { return c.chunkCount }

func (c *Credit) isOpen() bool {
	return slices.ContainsFunc(c.bursts, func(b *burst) bool { return b.openSize > 0 })
}

// findBurst returns the burst of chunk index, and the chunk's index in it.
func (c *Credit) findBurst(index int) (*burst, int) {
	found := c.bursts[0]
	if c.pace.burstLength > 0 {
		found = c.bursts[(index+c.parity.countDatagrams())/c.pace.burstLength]
	}
	return found, index - found.firstIndex
}

func (c *Credit) hasChunk(index int) bool {
	found, indexInBurst := c.findBurst(index)
	return found.chunks[indexInBurst] == chunkReceived
}

// openCredit accounts for the spans of credit as granted at grantTime.
func (e *Engine) openCredit(credit *Credit, grantTime time.Time) {
	holder := credit.Holder
	size := credit.spans.getSize()
	var delay time.Duration
	if holder.Download.Purpose == wire.PurposeBulk {
		delay = e.bulk.addCredit(grantTime, size, holder.roundTrip.base, &e.downlink)
	}
	if len(holder.bursts) > 0 {
		delay = max(delay, holder.bursts[len(holder.bursts)-1].credit.sendTime.Sub(grantTime))
	}
	credit.sendTime = grantTime.Add(delay)
	credit.chunkCount = (size + e.chunkSize - 1) / e.chunkSize
	credit.splitIntoBursts()
	for _, requested := range credit.spans {
		holder.unrequested.removeSpan(requested)
	}
	holder.openSize += size
	if holder.layout.grantedSize == 0 {
		holder.layout.startTime = credit.sendTime
	}
	holder.layout.grantedSize += size
	e.releaseBurst(credit, grantTime)
	if len(credit.bursts) > 1 {
		e.pacedCredits = append(e.pacedCredits, credit)
	}
	e.scheduleAdvance(holder.Download, holder.getDueTime().Add(holder.computeMargin()))
}

// splitIntoBursts cuts the reply as the holder will. The parity takes the place of one chunk of the first burst.
func (c *Credit) splitIntoBursts() {
	chunkSize := c.Holder.chunkSize
	for first := 0; first < c.chunkCount; {
		end := c.chunkCount
		if c.pace.burstLength > 0 {
			end = min(end, (len(c.bursts)+1)*c.pace.burstLength-c.parity.countDatagrams())
		}
		added := &burst{
			credit:     c,
			firstIndex: first,
			spans:      c.spans.appendSlice(nil, first*chunkSize, (end-first)*chunkSize),
			sendTime:   c.sendTime.Add(time.Duration(len(c.bursts)) * c.pace.interval),
			chunks:     make([]chunkState, end-first),
		}
		added.size = added.spans.getSize()
		added.openSize = added.size
		c.bursts = append(c.bursts, added)
		first = end
	}
}

// abandonCredit makes all that has not arrived of credit requestable again.
func (e *Engine) abandonCredit(credit *Credit) {
	for _, abandoned := range credit.bursts {
		e.abandonChunks(abandoned, 0, len(abandoned.chunks))
	}
	e.endPacing(credit)
}
