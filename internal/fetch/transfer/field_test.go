package transfer

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// holderMix describes the holders that a lookup finds on the field profile.
type holderMix struct {
	name string
	// uplinks, in Mbit/s, and roundTrips, in ms, are drawn with equal probability.
	uplinks, roundTrips []int
	// unlearnedShare of the holders take their uplink for 20 Mbit/s, and busyShare have another reader.
	unlearnedShare, busyShare float64
}

var holderMixes = []holderMix{
	{"slot", []int{20, 20, 100}, []int{30}, 0.3, 0.25},
	{"unlearned", []int{5, 20, 20, 100}, []int{30, 30, 30, 100}, 1, 0.1},
	{"owners", []int{5, 20, 20, 100}, []int{30, 30, 30, 100, 200}, 0.3, 0.1},
}

func (m holderMix) addHolder(s *simulation, random *rand.Rand) (_ *simulatedPeer, roundTrip time.Duration, rate float64) {
	milliseconds := m.roundTrips[random.IntN(len(m.roundTrips))]
	link := fmt.Sprintf("reference,rtt=%dms,uplink=%dMbit,queue=%s", 2*milliseconds-30, m.uplinks[random.IntN(len(m.uplinks))], drawQueue(random))
	peer := s.addPeers(1, link)[0]
	peer.distortTiming = func(timing *Timing) {
		if timing.TrainDuration < 400*time.Microsecond {
			timing.TrainDuration = 0 // Receive offload delivers such a pair at once.
		}
	}
	peer.uplinkRate = float64(netsim.MustParse(link).Uplink) * payloadShare
	if random.Float64() < m.unlearnedShare {
		peer.uplinkRate = assumedUplinkRate * payloadShare
	}
	if holdersPace {
		peer.announcedRate = peer.uplinkRate
	}
	if random.Float64() < m.busyShare {
		peer.uplinkRate /= 2
	}
	return peer, time.Duration(milliseconds) * time.Millisecond, min(float64(netsim.MustParse(link).Uplink), peer.uplinkRate/payloadShare)
}

func drawQueue(random *rand.Rand) string { return []string{"50ms", "1s"}[random.IntN(2)] }

// measureExcess returns the latency of a fetch from three new holders, over its floor at the rate that they and the link allow.
func (m holderMix) measureExcess(s *simulation, random *rand.Rand, link netsim.Config) (latencyRatio, byteRatio float64) {
	const meanSize, sigma = 550_000, 0.4
	size := int(meanSize * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2))
	link.RTT = time.Hour
	var peers []*simulatedPeer
	var rate float64
	for range 3 {
		peer, roundTrip, peerRate := m.addHolder(s, random)
		peers = append(peers, peer)
		link.RTT = min(link.RTT, roundTrip)
		rate += peerRate
	}
	latency, byteRatio := s.measureFetch(size, peers)
	return float64(latency) / float64(computeFloor(link, size, min(link.Downlink, int64(rate)))), byteRatio
}

// BenchmarkFieldTransfers reports, in virtual time, what clients need for their first three pieces, of 550 kB on average.
func BenchmarkFieldTransfers(b *testing.B) {
	const clientCount, fetchCount = 400, 3 * 400
	for _, mix := range holderMixes {
		for _, class := range []string{netsim.ClassWifi, netsim.ClassCellular, netsim.ClassWeak} {
			b.Run(mix.name+"/"+class, func(b *testing.B) {
				var latencyRatios []float64
				var creditCount, meanByteRatio float64
				for seed := range uint64(clientCount) {
					random := rand.New(rand.NewPCG(seed, 0))
					s := newSimulation(b, class+",rtt=30ms,queue="+drawQueue(random), seed)
					for range fetchCount / clientCount {
						latencyRatio, byteRatio := mix.measureExcess(s, random, netsim.MustParse(class))
						latencyRatios = append(latencyRatios, latencyRatio)
						meanByteRatio += byteRatio / fetchCount
					}
					creditCount += float64(s.requestCount) / fetchCount
				}
				slices.Sort(latencyRatios)
				b.ReportMetric(0, "ns/op")
				for _, percent := range []int{50, 90, 99} {
					b.ReportMetric(latencyRatios[fetchCount*percent/100], fmt.Sprintf("p%d-of-ratio", percent))
				}
				b.ReportMetric(creditCount, "credits")
				b.ReportMetric(meanByteRatio, "bytes/byte")
			})
		}
	}
}
