package routing

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// A round of sampling follows referralsPerRound referrals within samplingWindow. That is 16 a second,
	// and a node with production's mean load makes about one.
	referralsPerRound = 64
	samplingWindow    = 4 * time.Second
	// minRoundInterval bounds sampling to 8 lookups and 64 pings a second.
	minRoundInterval = 125 * time.Millisecond
	samplesPerRound  = 8
	// samplingStride is 2^64 divided by the golden ratio, so targets cover the buckets evenly. Random targets
	// would leave 15% of 255 buckets without a sample.
	samplingStride = 0x9e3779b97f4a7c15
	// sampleTimeout exceeds a round trip across the world. A silent candidate gets no second ping.
	sampleTimeout = time.Second
)

// samplingPace decides when a round of sampling starts.
type samplingPace struct {
	windowStart   time.Time
	referralCount int
}

// recordReferral reports whether a round is due.
func (s *samplingPace) recordReferral(now time.Time) bool {
	if now.Sub(s.windowStart) > samplingWindow {
		*s = samplingPace{windowStart: now}
	}
	s.referralCount++
	if s.referralCount < referralsPerRound || now.Sub(s.windowStart) < minRoundInterval {
		return false
	}
	*s = samplingPace{windowStart: now}
	return true
}

// sampleBucket asks a peer of target's bucket for its neighbors, and pings some. Up to half are probably near.
// A false answer thus affects only the samples of its sender's bucket.
func (p *Prober) sampleBucket(target uint64) {
	source, bitCount, isFound := p.table.selectSamplingSource(target, time.Now())
	if !isFound || liveness.IsEndpointLate(p.endpoint) {
		return
	}
	sendTime := time.Now()
	reply, err := AskForNodes(p.ctx, p.endpoint, source, &wire.FindNodes{Target: target, Count: bucketCandidateCount})
	if err != nil {
		return
	}
	errors := computeRoundTripErrors(reply, time.Since(sendTime))
	candidates := slices.DeleteFunc(reply.Contacts, func(contact wire.Contact) bool {
		_, isPeer := p.table.GetPeer(contact)
		return isPeer || placement.CountCommonBits(contact.Position, target) < bitCount
	})
	candidates = errors.orderCandidates(SampleSlice(candidates, len(candidates)), samplesPerRound/nearShareDivisor)
	for _, contact := range candidates[:min(len(candidates), samplesPerRound)] {
		go p.pingSample(contact, sendTime)
	}
}

// pingSample sends a ping without a sender, so that contact neither probes nor admits this node.
func (p *Prober) pingSample(contact wire.Contact, roundStart time.Time) {
	var pong wire.Pong
	sendTime := time.Now()
	requester := p.endpoint.WithCause(transport.CauseDiscovery)
	timeouts := []time.Duration{sampleTimeout}
	err := requester.ExchangeWithTimeouts(p.ctx, contact, new(wire.Ping), &pong, maxPingSize, timeouts)
	if err == nil && isOwnAddress(&pong, contact.Address) && !pong.Status.ContradictsKey(contact) {
		p.table.recordSample(contact, pong.Status, max(time.Since(sendTime), time.Nanosecond), roundStart)
	}
}
