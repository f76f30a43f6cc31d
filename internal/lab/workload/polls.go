package workload

import (
	"iter"
	"time"
)

// maxPollDrawCount bounds the search for a client that can poll. If 70% can, 1 search in 10^16 fails.
const maxPollDrawCount = 32

// drawPolls yields the polls before until, in seconds. Like a returning client, a polling one is drawn from the least
// recently used half, so that a poll rarely takes over the traffic counts of a running fetch.
func (g *generator) drawPolls(until float64) iter.Seq[Request] {
	until = min(until, (g.mix.WarmUp + g.mix.Duration).Seconds())
	return func(yield func(Request) bool) {
		for g.nextPollAt < until {
			at := time.Duration(g.nextPollAt * float64(time.Second))
			g.nextPollAt += g.pollRandom.ExpFloat64() / g.mix.PollRate
			client, exists := g.drawPollClient()
			poll := Request{AtMs: ToMilliseconds(at), Client: client, Kind: KindHeader, By: ByLatest}
			// The few clients of the warm-up would each poll many times a second.
			if exists && at >= g.mix.WarmUp && !yield(poll) {
				return
			}
		}
	}
}

func (g *generator) drawPollClient() (client int64, exists bool) {
	if len(g.clients) == 0 {
		return 0, false
	}
	for range maxPollDrawCount {
		client = g.clients[g.pollRandom.IntN((len(g.clients)+1)/2)]
		if g.mix.CanPoll == nil || g.mix.CanPoll(client) {
			return client, true
		}
	}
	return 0, false
}
