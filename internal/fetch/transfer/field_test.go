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
	{"owners", []int{5, 20, 20, 100}, []int{30, 30, 30, 100, 200}, 0.3, 0.1},
}

func (m holderMix) addHolder(s *simulation, random *rand.Rand) (_ *simulatedPeer, roundTrip time.Duration) {
	milliseconds := m.roundTrips[random.IntN(len(m.roundTrips))]
	link := fmt.Sprintf("reference,rtt=%dms,uplink=%dMbit,queue=%s", 2*milliseconds-30, m.uplinks[random.IntN(len(m.uplinks))], drawQueue(random))
	peer := s.addPeers(1, link)[0]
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
	return peer, time.Duration(milliseconds) * time.Millisecond
}

func drawQueue(random *rand.Rand) string { return []string{"50ms", "1s"}[random.IntN(2)] }

// BenchmarkFieldTransfers reports, in virtual time, what a new client needs for pieces of 550 kB on average from three holders.
func BenchmarkFieldTransfers(b *testing.B) {
	const fetchCount, meanSize, sigma = 600, 550_000, 0.4
	for _, mix := range holderMixes {
		for _, class := range []string{netsim.ClassWifi, netsim.ClassCellular, netsim.ClassWeak} {
			b.Run(mix.name+"/"+class, func(b *testing.B) {
				var latencies, floors []float64
				var requestCount, byteRatio float64
				for seed := range uint64(fetchCount) {
					random := rand.New(rand.NewPCG(seed, 0))
					link := netsim.MustParse(class)
					link.RTT = time.Hour
					size := int(meanSize * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2))
					s := newSimulation(b, class+",rtt=30ms,queue="+drawQueue(random), seed)
					var peers []*simulatedPeer
					for range 3 {
						peer, roundTrip := mix.addHolder(s, random)
						peers, link.RTT = append(peers, peer), min(link.RTT, roundTrip)
					}
					latency, ratio := s.measureFetch(size, peers)
					latencies = append(latencies, latency.Seconds()*1000)
					floors = append(floors, computeFloor(link, size, link.Downlink).Seconds()*1000)
					requestCount += float64(s.requestCount) / fetchCount
					byteRatio += ratio / fetchCount
				}
				slices.Sort(latencies)
				slices.Sort(floors)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(latencies[fetchCount/2]/floors[fetchCount/2], "p50/floor")
				b.ReportMetric(latencies[fetchCount*99/100]/floors[fetchCount*99/100], "p99/floor")
				b.ReportMetric(requestCount, "credits")
				b.ReportMetric(byteRatio, "bytes/byte")
			})
		}
	}
}
