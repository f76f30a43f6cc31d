package transfer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh/property"
)

const (
	seedCount    = 9
	losslessLink = "reference,loss=0%"
)

func requireAtMost[T time.Duration | float64 | int](t testing.TB, name string, actual, limit T) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s is %v, expected at most %v", name, actual, limit)
	}
}

// computeFloor returns two round trips, plus the time of the datagrams of size bytes at rate.
func computeFloor(link netsim.Config, size int, rate int64) time.Duration {
	wireSize := int64(size) * (chunkSize + datagramOverhead + 28) / chunkSize
	return 2*(link.RTT+link.Jitter/2+link.AccessRTT) + time.Duration(wireSize*int64(time.Second)/rate)
}

// measureMedians runs measure with several seeds.
func measureMedians(t *testing.T, clientLink string, measure func(*simulation) (time.Duration, float64)) (time.Duration, float64) {
	latencies, byteRatios := make([]time.Duration, seedCount), make([]float64, seedCount)
	for seed := range latencies {
		latencies[seed], byteRatios[seed] = measure(newSimulation(t, clientLink, uint64(seed)))
	}
	slices.Sort(latencies)
	slices.Sort(byteRatios)
	return latencies[seedCount/2], byteRatios[seedCount/2]
}

func TestNewClientStaysNearTheFloor(t *testing.T) {
	for _, test := range []struct{ client, holder string }{
		{"wifi", ""}, {"cellular", ""}, {"weak", ""}, {"weak,downlink=0.5Mbit", ""}, {"weak,downlink=0.3Mbit", ""}, {"wifi", ",uplink=2Mbit"},
		{"cellular,access-rtt=550ms", ""}, {"cellular,reorder=5%", ""}, {"cellular,access-loss=3%", ""}, {"cellular,access-loss=2%,burst=20ms", ""},
	} {
		for _, queue := range []string{",queue=50ms", ",queue=1s"} {
			for _, size := range []int{200_000, 1_000_000} {
				t.Run(fmt.Sprint(test, queue, ",", size), func(t *testing.T) {
					link, holderLink := netsim.MustParse(test.client), "reference"+test.holder+queue
					latency, byteRatio := measureMedians(t, test.client+queue, newFetch(size, holderLink))
					floor := computeFloor(link, size, min(link.Downlink, 3*netsim.MustParse(holderLink).Uplink))
					requireAtMost(t, "latency", latency, floor*115/100+link.RTT+link.AccessRTT)
					requireAtMost(t, "byte ratio", byteRatio, 1.2)
				})
			}
		}
	}
}

// newFetch returns the measurement of one fetch from three holders.
func newFetch(size int, holderLink string) func(*simulation) (time.Duration, float64) {
	return func(s *simulation) (time.Duration, float64) { return s.measureFetch(size, s.addPeers(3, holderLink)) }
}

func TestSlowUplinksAddUp(t *testing.T) {
	const size = 1_000_000
	latency, byteRatio := measureMedians(t, "wifi", newFetch(size, "reference,uplink=2Mbit,queue=50ms"))
	requireAtMost(t, "latency", latency, computeFloor(netsim.Wifi, size, 6*netsim.Mbit)*120/100)
	requireAtMost(t, "byte ratio", byteRatio, 1.1)
}

// suspendPeriodically keeps a process off the processor for 70 of every 190 ms.
func suspendPeriodically(due time.Duration) time.Duration {
	const period, pause = 190 * time.Millisecond, 70 * time.Millisecond
	return max(due, due.Truncate(period)+pause)
}

func TestDescheduledClientKeepsItsHolders(t *testing.T) {
	for _, text := range []string{"reference,downlink=1Mbit,queue=1s", "reference,downlink=5Mbit,queue=1s", "wifi"} {
		link := netsim.MustParse(text)
		size := int(link.Downlink) * 2
		latency, byteRatio := measureMedians(t, text, func(s *simulation) (time.Duration, float64) {
			s.getWakeTime = suspendPeriodically
			return newFetch(size, "reference")(s)
		})
		requireAtMost(t, text+": latency", latency, 2*computeFloor(link, size, link.Downlink))
		requireAtMost(t, text+": byte ratio", byteRatio, 1.12)
	}
}

func TestWrongFirstSamplesAreCorrected(t *testing.T) {
	const text, size = "reference,downlink=1Mbit,queue=1s", 1_000_000
	floor := computeFloor(netsim.MustParse(text), size, netsim.Mbit)
	for _, trainDuration := range []time.Duration{0, 3 * time.Millisecond, 10 * time.Millisecond, 60 * time.Millisecond} {
		for _, extraDelay := range []time.Duration{0, 70 * time.Millisecond} {
			latency, byteRatio := measureMedians(t, text, func(s *simulation) (time.Duration, float64) {
				peers := s.addPeers(7, "reference")
				for index, peer := range peers {
					peer.distortTiming = func(timing *Timing) {
						timing.TrainDuration, timing.RoundTrip = trainDuration, timing.RoundTrip+extraDelay*time.Duration(index%2)
					}
				}
				return s.measureFetch(size, peers)
			})
			requireAtMost(t, fmt.Sprint("latency with ", trainDuration, " and ", extraDelay), latency, floor*112/100)
			requireAtMost(t, "byte ratio", byteRatio, 1.7) // A first window for 30 Mbit/s overflows even this queue.
		}
	}
}

func TestRangeDownloadReachesHighRateQuickly(t *testing.T) {
	s := newSimulation(t, "reference,downlink=400Mbit", 1)
	completedSize := s.startRange(300, s.addPeers(100, "reference"))
	s.runUntil(func() bool { return *completedSize > 50_000_000 })
	requireAtMost(t, "duration", s.now, 2*time.Second)
}

func TestRateFollowsTheLink(t *testing.T) {
	const size = 4_000_000
	for _, text := range []string{"cellular,queue=50ms,rate-change=0.25@1s", "cellular,queue=1s,rate-change=0.25@1s", "cellular,queue=50ms,rate-change=4@1s"} {
		link := netsim.MustParse(text)
		latency, byteRatio := measureMedians(t, text, newFetch(size, "reference"))
		floor := link.RateChange.At + time.Duration(float64(computeFloor(link, size, link.Downlink)-link.RateChange.At)/link.RateChange.Factor)
		requireAtMost(t, text+": latency", latency, floor+time.Second)
		requireAtMost(t, text+": byte ratio", byteRatio, 1.15)
	}
}

func TestRememberedRateReplacesUnmeasurablePair(t *testing.T) {
	_, byteRatio := measureMedians(t, losslessLink+",downlink=20Mbit,queue=50ms", func(s *simulation) (time.Duration, float64) {
		s.measureFetch(1_000_000, s.addPeers(3, losslessLink))
		return s.measureFetch(1_000_000, s.addPeers(3, losslessLink))
	})
	requireAtMost(t, "byte ratio of the second fetch", byteRatio, 1.12)
}

func TestMisbehavingNearestHolderCostsFewRoundTrips(t *testing.T) {
	const size = 300_000
	sendOnly := func(isSent func(index, count int) bool) func(int, int) time.Duration {
		return func(index, count int) time.Duration { return map[bool]time.Duration{false: -1}[isSent(index, count)] }
	}
	for name, script := range map[string]simulatedPeer{
		"silent":           {getChunkDelay: sendOnly(func(int, int) bool { return false })},
		"first chunk only": {getChunkDelay: sendOnly(func(index, _ int) bool { return index == 0 })},
		"last chunk only":  {getChunkDelay: sendOnly(func(index, count int) bool { return index == count-1 })},
		"trickling":        {getChunkDelay: func(index, _ int) time.Duration { return time.Duration(index) * 30 * time.Millisecond }},
		"refusing":         {isRefusing: true},
		"forging":          {isForger: true},
		"inflating":        {claimedSize: len(payload)},
		"understating":     {claimedSize: 2 * manifestSize},
	} {
		t.Run(name, func(t *testing.T) {
			latency, byteRatio := measureMedians(t, losslessLink, func(s *simulation) (time.Duration, float64) {
				peers := append(s.addPeers(1, losslessLink+",rtt=20ms"), s.addPeers(2, losslessLink)...)
				script.address, script.uplinkRate, script.announcedRate = peers[0].address, peers[0].uplinkRate, peers[0].announcedRate
				*peers[0] = script
				return s.measureFetch(size, peers)
			})
			requireAtMost(t, "latency", latency, computeFloor(netsim.Reference, size, netsim.Reference.Uplink)+3*netsim.Reference.RTT)
			requireAtMost(t, "byte ratio", byteRatio, 1.8) // Its first window may be wasted.
		})
	}
}

func TestProgressSurvivesTheLossOfEveryHolder(t *testing.T) {
	const size = 1_000_000
	s := newSimulation(t, losslessLink, 1)
	peers := s.addPeers(2, losslessLink)
	f := s.startFetch(size, wire.PurposeInteractive, peers[:1])
	s.runUntil(func() bool { return peers[0].sentSize > size/2 })
	peers[0].getChunkDelay = func(int, int) time.Duration { return -1 }
	s.runUntil(func() bool { return f.download.demand == DemandFirst })
	s.askPeer(f, peers[1], new(bool))
	s.runUntil(func() bool { return f.end != 0 })
	requireAtMost(t, "bytes of both holders", peers[0].sentSize+peers[1].sentSize, size+2*segmentSize)
}

func TestOneLostChunkCostsNoRoundTrip(t *testing.T) {
	measure := func(lostIndex int) time.Duration {
		s := newSimulation(t, losslessLink, 1)
		peers := s.addPeers(1, losslessLink)
		peers[0].getChunkDelay = func(index, _ int) time.Duration { return map[int]time.Duration{lostIndex: -1}[index] }
		latency, _ := s.measureFetch(manifestSize+4*segmentSize, peers)
		return latency
	}
	for lostIndex := range segmentSize/chunkSize + 2 {
		requireAtMost(t, fmt.Sprint("latency without chunk ", lostIndex), measure(lostIndex), measure(-1)+netsim.Reference.Jitter)
	}
}

func TestConcurrentFetchesShareOneController(t *testing.T) {
	const size, count = 200_000, 10
	s := newSimulation(t, "cellular,access-loss=0%,queue=50ms", 1)
	var fetches []*simulatedFetch
	for range count {
		fetches = append(fetches, s.startFetch(size, wire.PurposeInteractive, s.addPeers(2, losslessLink)))
	}
	s.runUntil(func() bool { return !slices.ContainsFunc(fetches, func(f *simulatedFetch) bool { return f.end == 0 }) })
	requireAtMost(t, "total time", s.now, computeFloor(netsim.Cellular, count*size, netsim.Cellular.Downlink)*115/100)
	requireAtMost(t, "byte ratio", float64(s.getDownlinkCounters().OfferedBytes)/(count*size), 1.2)
}

func TestInteractiveFetchOvertakesRangeDownload(t *testing.T) {
	const size = 200_000
	s := newSimulation(t, "cellular,access-loss=0%,queue=1s", 1)
	s.startRange(16, s.addPeers(400, "reference"))
	s.runFor(10 * time.Second)
	f := s.startFetch(size, wire.PurposeInteractive, s.addPeers(2, "reference"))
	s.runUntil(func() bool { return f.end != 0 })
	requireAtMost(t, "latency", f.end-f.start, computeFloor(netsim.Cellular, size, netsim.Cellular.Downlink)+4*queueTarget)
}

func TestRangeDownloadFillsAndSharesTheDownlink(t *testing.T) {
	const duration = 30 * time.Second
	for _, text := range []string{"downlink=2Mbit,queue=50ms", "downlink=8Mbit,queue=50ms", "downlink=8Mbit,queue=1s", "downlink=20Mbit,queue=50ms"} {
		t.Run(text, func(t *testing.T) {
			measureShare := func(s *simulation, size *int) float64 {
				s.runFor(time.Second)
				*size = 0
				s.runFor(duration)
				return float64(*size) / duration.Seconds() / float64(netsim.MustParse(text).Downlink)
			}
			s := newSimulation(t, "reference,"+text, 1)
			requireAtMost(t, "unused share", 1-measureShare(s, s.startRange(16, s.addPeers(400, "reference"))), 0.3)
			requireAtMost(t, "share denied to a later flow", 1-measureShare(s, s.startCubicFlow()), 2./3)

			s = newSimulation(t, "reference,"+text, 1)
			flowSize := s.startCubicFlow()
			s.runFor(3 * time.Second)
			s.startRange(16, s.addPeers(400, "reference"))
			requireAtMost(t, "share denied to an earlier flow", 1-measureShare(s, flowSize), 2./3)
		})
	}
}

func TestRangeDownloadKeepsAShareBesideALaterFlow(t *testing.T) {
	const duration = 30 * time.Second
	for _, text := range []string{"downlink=2Mbit,queue=50ms", "downlink=2Mbit,queue=1s", "downlink=8Mbit,queue=50ms", "downlink=8Mbit,queue=1s"} {
		s := newSimulation(t, "reference,"+text, 1)
		completedSize := s.startRange(24, s.addPeers(16, "reference"))
		s.runFor(5 * time.Second)
		s.startCubicFlow()
		s.runFor(time.Second)
		*completedSize = 0
		s.runFor(duration)
		requireAtMost(t, text+": share denied to the range", 1-float64(*completedSize)/duration.Seconds()/float64(netsim.MustParse(text).Downlink), 0.85)
	}
}

func TestEarlierPieceOvertakesAfterALateLookup(t *testing.T) {
	s := newSimulation(t, "weak,access-loss=0%", 1)
	later := s.startFetch(1_000_000, wire.PurposeBulk, s.addPeers(1, losslessLink))
	later.download.QueueTime = epoch.Add(time.Millisecond)
	s.runFor(time.Second)
	earlier := s.startFetch(100_000, wire.PurposeBulk, s.addPeers(1, losslessLink))
	earlier.download.QueueTime = epoch
	if s.runUntil(func() bool { return earlier.end != 0 }); later.end != 0 {
		t.Errorf("the later piece ended at %v, expected after the earlier one at %v", later.end, earlier.end)
	}
}

func TestContendedHoldersDoNotFloodANarrowDownlink(t *testing.T) {
	_, byteRatio := measureMedians(t, "reference,downlink=5Mbit,queue=50ms", func(s *simulation) (time.Duration, float64) {
		peers := s.addPeers(3, "reference")
		for _, peer := range peers {
			peer.isContended, peer.distortTiming = true, func(timing *Timing) { timing.TrainDuration = 0 }
		}
		return s.measureFetch(2_000_000, peers)
	})
	requireAtMost(t, "byte ratio", byteRatio, 1.3)
}

func TestBatchedDeliveryDoesNotHideTheRate(t *testing.T) {
	for text, period := range map[string]time.Duration{"cellular,queue=50ms": 2 * time.Millisecond, "weak,queue=50ms": 10 * time.Millisecond} {
		_, byteRatio := measureMedians(t, text, func(s *simulation) (time.Duration, float64) {
			s.getWakeTime = func(due time.Duration) time.Duration { return (due + period - 1).Truncate(period) }
			return s.measureFetch(200_000, s.addPeers(5, "reference"))
		})
		requireAtMost(t, text+": byte ratio", byteRatio, 1.3)
	}
}

// The simulation checks every part's bytes, and that the engine ends idle.
func TestFetchCompletesOnAnyLink(t *testing.T) {
	property.Check(t, func(r *rapid.T) {
		drawLink := func() string {
			return fmt.Sprintf("rtt=%dms,jitter=%dms,loss=%d%%,uplink=%dMbit,downlink=%dMbit,queue=%dms,reorder=%d%%",
				rapid.IntRange(1, 600).Draw(r, "rtt"), rapid.IntRange(0, 50).Draw(r, "jitter"), rapid.IntRange(0, 8).Draw(r, "loss"),
				rapid.IntRange(1, 100).Draw(r, "uplink"), rapid.IntRange(1, 100).Draw(r, "downlink"),
				rapid.IntRange(20, 1000).Draw(r, "queue"), rapid.IntRange(0, 10).Draw(r, "reorder"))
		}
		s := newSimulation(t, drawLink(), rapid.Uint64().Draw(r, "seed"))
		var peers []*simulatedPeer
		for index := range rapid.IntRange(1, 6).Draw(r, "peerCount") {
			peers = append(peers, s.addPeers(1, drawLink())...)
			fault := min(index, 1) * rapid.IntRange(0, 4).Draw(r, "fault")
			peers[index].isForger, peers[index].isRefusing = fault == 1, fault == 2
		}
		for range 2 {
			s.measureFetch(rapid.IntRange(manifestSize+1, 500_000).Draw(r, "size"), peers)
		}
	})
}

func TestSpanSetMatchesBitmap(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var set spanSet
		var bitmap [40]bool
		for range 20 {
			changed, isAdded := span{rapid.IntRange(0, 40).Draw(t, "start"), rapid.IntRange(0, 40).Draw(t, "end")}, rapid.Bool().Draw(t, "isAdded")
			map[bool]func(span){true: set.addSpan, false: set.removeSpan}[isAdded](changed)
			var expected spanSet
			for offset := range bitmap {
				if offset >= changed.start && offset < changed.end {
					bitmap[offset] = isAdded
				}
				if bitmap[offset] && (offset == 0 || !bitmap[offset-1]) {
					expected = append(expected, span{start: offset})
				}
				if bitmap[offset] {
					expected[len(expected)-1].end = offset + 1
				}
			}
			if !slices.Equal(set, expected) {
				t.Fatalf("set is %v, expected %v", set, expected)
			}
		}
	})
}

func TestLargePieceNeedsFewCreditsFromHoldersThatPace(t *testing.T) {
	if !holdersPace {
		return
	}
	for text, maxCount := range map[string]int{"wifi": 9, "cellular": 8, "weak": 14} {
		_, count := measureMedians(t, text, func(s *simulation) (time.Duration, float64) {
			latency, _ := s.measureFetch(600_000, s.addPeers(3, "reference"))
			return latency, float64(s.requestCount)
		})
		requireAtMost(t, text+": credits", int(count), maxCount)
	}
}

func TestSlowHolderDoesNotLowerTheEstimateOfTheDownlink(t *testing.T) {
	if !holdersPace {
		return
	}
	const size = 1_500_000
	latency, _ := measureMedians(t, "wifi,rtt=30ms", func(s *simulation) (time.Duration, float64) {
		return s.measureFetch(size, append(s.addPeers(1, "reference,rtt=30ms,uplink=5Mbit"), s.addPeers(1, "reference,rtt=130ms,uplink=100Mbit")...))
	})
	requireAtMost(t, "latency", latency, computeFloor(netsim.Wifi, size, netsim.Wifi.Downlink)*3/2)
}

func TestConcurrentSmallFetchesAllComplete(t *testing.T) {
	property.Check(t, func(r *rapid.T) {
		s := newSimulation(t, rapid.SampledFrom([]string{"wifi", "cellular", "weak", "reference"}).Draw(r, "link"), rapid.Uint64().Draw(r, "seed"))
		var fetches []*simulatedFetch
		for range rapid.IntRange(2, 60).Draw(r, "fetchCount") {
			size := rapid.IntRange(manifestSize+1, 12_000).Draw(r, "size")
			fetches = append(fetches, s.startFetch(size, wire.PurposeInteractive, s.addPeers(1, "reference")))
		}
		s.runUntil(func() bool { return !slices.ContainsFunc(fetches, func(f *simulatedFetch) bool { return f.end == 0 }) })
	})
}

func TestLowRememberedRateIsCorrectedQuickly(t *testing.T) {
	const size = 2_000_000
	latency, _ := measureMedians(t, "wifi", func(s *simulation) (time.Duration, float64) {
		s.step(RateRestored{BytesPerSecond: 4 * netsim.Mbit})
		s.getWakeTime = func(due time.Duration) time.Duration { return (due + time.Millisecond - 1).Truncate(time.Millisecond) }
		return s.measureFetch(size, s.addPeers(2, "reference,uplink=100Mbit"))
	})
	if holdersPace {
		requireAtMost(t, "latency", latency, computeFloor(netsim.Wifi, size, netsim.Wifi.Downlink)+4*netsim.Reference.RTT)
	}
}
