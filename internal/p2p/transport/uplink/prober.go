package uplink

import (
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// prober samples the queue delay of the uplink.
type prober struct {
	endpoint  *transport.Endpoint
	listPeers func() []wire.Contact
	// epoch keeps steps of the wall clock out of the send times.
	epoch time.Time
	// calls are the requests of the last probeTimeout. Only sendProbe uses them.
	calls []probeCall

	mutex      sync.Mutex
	reflectors reflectorSet
}

type probeCall struct {
	*transport.Call
	sentAt time.Time
}

// sendProbe calls onSample if the reflectors agree. It must not be called concurrently.
func (p *prober) sendProbe(onSample func(delay time.Duration)) {
	for len(p.calls) > 0 && time.Since(p.calls[0].sentAt) > probeTimeout {
		p.calls[0].Close()
		p.calls = p.calls[1:]
	}
	p.mutex.Lock()
	current := p.reflectors.startRound(time.Now(), p.listPeers)
	p.mutex.Unlock()
	for _, voter := range current.voters {
		sentAt := time.Now()
		call, err := p.endpoint.RequestTime(voter.contact, func(peerTime time.Time) {
			p.mutex.Lock()
			measured := voter.measureDelay(sentAt, peerTime.Sub(p.epoch)-sentAt.Sub(p.epoch))
			p.reflectors.observeDelay(measured)
			delay, isDecided := current.addVote(vote{voter, measured})
			p.mutex.Unlock()
			if isDecided {
				onSample(delay)
			}
		})
		if err == nil { // Otherwise the voter counts as silent.
			p.calls = append(p.calls, probeCall{call, sentAt})
		}
	}
}
