package transport

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// maxBatchFragments keeps a batch below the size of one UDP packet, as segmentation offload requires.
const maxBatchFragments = 48

type replier struct {
	server *server
	cipher replyCipher
	to     netip.AddrPort
	// token travels in the last fragment if that has room. If not, and needsToken
	// is set, it takes a datagram of its own.
	token      token
	needsToken atomic.Bool
}

func (r *replier) Reply(message any) {
	replyWithMessage(r, message)
}

func replyWithMessage(r Replier, message any) {
	data := wire.Encode(message)
	r.ReplyFragments(0, CountFragments(len(data)), data)
}

func (r *replier) RequireValidation() {
	r.ReplyFragments(0, 0, nil)
}

func (r *replier) ReplyFragments(firstIndex, fragmentCount int, data []byte) {
	hasTokenRoom := CountFragments(len(data)+tokenSize) == CountFragments(len(data))
	if !hasTokenRoom && r.needsToken.Load() {
		r.ReplyFragments(tokenIndex, 0, nil) // It goes first, because the last fragment ends the call.
	}
	buffer := batchBuffers.Get().(*[batchBufferSize]byte)
	defer batchBuffers.Put(buffer)
	batch := buffer[:0]
	firstCounter := r.server.replyCounter.reserveValues(time.Now(), CountFragments(len(data)))
	for index, count := 0, CountFragments(len(data)); index < count; index++ {
		fragment := Fragment{Index: firstIndex + index, Count: fragmentCount, Data: data[index*FragmentSize : min(len(data), (index+1)*FragmentSize)]}
		var addressToken *token
		if hasTokenRoom && fragment.Index >= fragmentCount-1 && index == count-1 {
			addressToken = &r.token
			r.needsToken.Store(false)
		}
		batch = r.cipher.appendReply(batch, firstCounter+uint64(index), addressToken, fragment)
		if index == count-1 || len(batch) == maxBatchFragments*MaxDatagramSize {
			_ = r.server.endpoint.sendDatagrams(batch, MaxDatagramSize, r.to)
			batch = buffer[:0]
		}
	}
}

// unvalidatedReplier enforces the amplification limit: it sends one reply,
// and only if that reply is complete and within the limit.
type unvalidatedReplier struct {
	Replier
	limit      int
	hasReplied atomic.Bool
}

func (r *unvalidatedReplier) Reply(message any) {
	replyWithMessage(r, message)
}

func (r *unvalidatedReplier) ReplyFragments(firstIndex, fragmentCount int, data []byte) {
	switch {
	case r.hasReplied.Swap(true):
	case len(data) > r.limit || fragmentCount != CountFragments(len(data)):
		r.RequireValidation()
	default:
		r.Replier.ReplyFragments(firstIndex, fragmentCount, data)
	}
}

// allowanceReplier answers a request that has a token but no receipt. A long
// reply comes out of the host's allowance, or is replaced by a retry signal.
type allowanceReplier struct {
	*replier
	debt      *allowanceDebt
	decision  sync.Once
	isRefused bool
}

func (r *allowanceReplier) Reply(message any) {
	replyWithMessage(r, message)
}

func (r *allowanceReplier) ReplyFragments(firstIndex, fragmentCount int, data []byte) {
	r.decision.Do(func() {
		if fragmentCount <= freeFragmentCount {
			return
		}
		remainingCount := r.server.allowances.takeFragments(r.debt, r.to, fragmentCount, time.Now())
		if r.isRefused = remainingCount < 0; r.isRefused {
			r.RequireValidation()
		} else if remainingCount < reserveFragmentCount {
			r.replier.ReplyFragments(acknowledgeIndex, 0, nil)
		} else {
			r.replier.ReplyFragments(tokenIndex, 0, nil) // The next credit may precede the last fragment.
		}
	})
	if !r.isRefused {
		r.replier.ReplyFragments(firstIndex, fragmentCount, data)
	}
}
