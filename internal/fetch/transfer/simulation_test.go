package transfer

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

const (
	chunkSize, datagramOverhead, requestSize = 1171, 29, 130
	manifestSize, segmentSize                = 600, 25_000
	payloadShare                             = float64(chunkSize) / (chunkSize + datagramOverhead + 28)
	// A node's scheduler sends batchTime of its uplink at once.
	batchTime        = 8 * time.Millisecond
	maxSimulatedTime = 5 * time.Minute
)

var (
	epoch         = time.Unix(1, 0)
	clientAddress = getAddress(1)
	payload       = func() []byte {
		data := make([]byte, 20_000_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		return data
	}()
)

// holdersPace selects the kind of the simulated holders.
var holdersPace = true

// TestMain runs every test again with holders of the fourth release, which send each credit at once.
func TestMain(m *testing.M) {
	pacingCode := m.Run()
	fmt.Println("with holders that do not pace:")
	holdersPace = false
	os.Exit(max(pacingCode, m.Run()))
}

func getAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), 1)
}

// simulation drives an Engine through the link model. A datagram is the function that runs on its arrival.
type simulation struct {
	t        testing.TB
	engine   *Engine
	network  netsim.Network[func()]
	timers   netsim.Timeline[func()]
	now      time.Duration
	deadline time.Time
	// getWakeTime, if set, returns when the client's process next runs. Its timer then precedes its datagrams.
	getWakeTime  func(time.Duration) time.Duration
	hostCount    int
	fetches      map[*Download]*simulatedFetch
	peers        map[*Holder]*simulatedPeer
	requestCount int
	// clockOffsets has for each holder the time from the request of its lookup to the reply's departure.
	clockOffsets map[*Holder]time.Duration
}

type simulatedPeer struct {
	address netip.AddrPort
	// getChunkDelay, if set, returns when the peer sends a chunk of a credit, or a negative value for never.
	getChunkDelay func(index, count int) time.Duration
	distortTiming func(*Timing)
	// claimedSize, if set, replaces the payload's size, and makes every part invalid.
	claimedSize          int
	isForger, isRefusing bool
	isContended          bool
	// uplinkRate is the payload rate at which the peer's scheduler sends, and announcedRate the one in its replies.
	// With 0, it is a node of the fourth release, which sends each credit at once.
	uplinkRate, announcedRate float64
	// freeTime is when the scheduler has sent all bursts, and dueTime when it may release the next.
	freeTime, dueTime, releaseTime, batchEnd time.Duration
	sentSize, cancelCount                    int
}

type simulatedFetch struct {
	download   Download
	layout     wire.PayloadLayout
	verified   map[int]bool
	start, end time.Duration
	onEnd      func()
}

func newSimulation(t testing.TB, clientLink string, seed uint64) *simulation {
	s := &simulation{t: t, engine: NewEngine(chunkSize), hostCount: 1, fetches: map[*Download]*simulatedFetch{}, peers: map[*Holder]*simulatedPeer{}, clockOffsets: map[*Holder]time.Duration{}}
	s.network.Seed = seed
	s.network.SetLink(0, clientAddress.Addr(), netsim.MustParse(clientLink))
	return s
}

func (s *simulation) addPeers(count int, link string) (peers []*simulatedPeer) {
	for range count {
		s.hostCount++
		peers = append(peers, &simulatedPeer{address: getAddress(s.hostCount)})
		if rate := float64(cmp.Or(netsim.MustParse(link).Uplink, 1000*netsim.Mbit)) * payloadShare; holdersPace {
			peers[len(peers)-1].uplinkRate, peers[len(peers)-1].announcedRate = rate, rate
		}
		s.network.SetLink(s.now, getAddress(s.hostCount).Addr(), netsim.MustParse(link))
	}
	return peers
}

func (s *simulation) sendDatagram(from, to netip.AddrPort, size int, onArrival func()) {
	if deliver := onArrival; to == clientAddress && s.getWakeTime != nil {
		onArrival = func() { s.timers.Add(s.getWakeTime(s.now)+time.Microsecond, deliver) }
	}
	s.network.Send(s.now, netsim.Datagram[func()]{From: from, To: to, Size: size, Payload: onArrival})
}

func newLayout(size int) wire.PayloadLayout {
	layout := wire.PayloadLayout{PartSizes: []uint32{manifestSize}}
	for remainder := size - manifestSize; remainder > 0; remainder -= segmentSize {
		layout.PartSizes = append(layout.PartSizes, uint32(min(remainder, segmentSize)))
	}
	return layout
}

// startFetch asks every peer, again each second until it answers. A reply is two full datagrams.
func (s *simulation) startFetch(size int, purpose wire.Purpose, peers []*simulatedPeer) *simulatedFetch {
	f := &simulatedFetch{download: Download{Purpose: purpose}, layout: newLayout(size), verified: map[int]bool{}, start: s.now}
	s.fetches[&f.download] = f
	for _, peer := range peers {
		s.askPeer(f, peer, new(bool))
	}
	return f
}

func (s *simulation) askPeer(f *simulatedFetch, peer *simulatedPeer, hasAnswered *bool) {
	if *hasAnswered || f.end != 0 {
		return
	}
	s.timers.Add(s.now+time.Second, func() { s.askPeer(f, peer, hasAnswered) })
	sendTime, firstTime, replyTime := s.now, time.Duration(0), time.Duration(0)
	receiveFragment := func() {
		if firstTime == 0 || *hasAnswered || f.end != 0 {
			firstTime = s.now
			return
		}
		ip, holder := peer.address.Addr().As4(), new(Holder)
		timing := Timing{Peer: uint64(ip[2])<<8 | uint64(ip[3]), RoundTrip: firstTime - sendTime, ArrivalTime: epoch.Add(firstTime), FirstSize: chunkSize, TrainSize: chunkSize, TrainDuration: s.now - firstTime, UplinkRate: uint32(peer.announcedRate)}
		if peer.distortTiming != nil {
			peer.distortTiming(&timing)
		}
		*hasAnswered, s.peers[holder], s.clockOffsets[holder] = true, peer, replyTime-sendTime
		s.step(ReplyReceived(timing))
		s.step(HolderFound{Download: &f.download, Holder: holder, Timing: timing, IsContended: peer.isContended, Layout: newLayout(cmp.Or(peer.claimedSize, f.layout.GetSize()))})
	}
	s.sendDatagram(clientAddress, peer.address, 2*(chunkSize+datagramOverhead)/3, func() {
		replyTime = s.now
		for range 2 {
			s.sendDatagram(peer.address, clientAddress, chunkSize+datagramOverhead, receiveFragment)
		}
	})
}

func (s *simulation) step(event Event) {
	var actions []Action
	actions, s.deadline = s.engine.Step(epoch.Add(s.now), event)
	if s.getWakeTime != nil && !s.deadline.IsZero() {
		s.deadline = epoch.Add(s.getWakeTime(s.deadline.Sub(epoch)))
	}
	for _, action := range slices.Clone(actions) {
		switch action := action.(type) {
		case SendCredit:
			s.requestCount++
			s.sendDatagram(clientAddress, s.peers[action.Credit.Holder].address, requestSize, func() { s.answerCredit(action.Credit) })
		case VerifyPart:
			s.timers.Add(s.now, func() { s.verifyPart(action) })
		case CancelCredits:
			peer := s.peers[action.Holder]
			s.requestCount++
			s.sendDatagram(clientAddress, peer.address, requestSize, func() { peer.cancelCount, peer.freeTime, peer.releaseTime = peer.cancelCount+1, 0, 0 })
		case ReportRemoval:
			if peer := s.peers[action.Holder]; !peer.isForger && peer.claimedSize == 0 {
				s.askPeer(s.fetches[action.GetDownload()], peer, new(bool))
			}
		}
	}
}

func (s *simulation) answerCredit(credit *Credit) {
	peer := s.peers[credit.Holder]
	if peer.isRefusing {
		s.sendDatagram(peer.address, clientAddress, datagramOverhead, func() { s.step(CreditRefused{credit}) })
		return
	}
	var request wire.GetRange
	credit.FillRequest(&request)
	data := request.JoinSpans(func(start, end int) []byte { return payload[start:end] })
	for index, chunk := range slices.Collect(slices.Chunk(data, chunkSize)) {
		cancelCount := peer.cancelCount
		sendChunk := func() {
			if peer.cancelCount > cancelCount {
				return
			}
			peer.sentSize += len(chunk)
			event := ChunkReceived{Credit: credit, Index: index, Data: chunk}
			if peer.announcedRate > 0 {
				event.SendTime = epoch.Add(s.now - s.clockOffsets[credit.Holder])
			}
			s.sendDatagram(peer.address, clientAddress, len(chunk)+datagramOverhead, func() { s.step(event) })
		}
		delay := peer.scheduleChunk(s.now, &request, index, len(chunk)) - s.now
		if peer.getChunkDelay != nil {
			scripted := peer.getChunkDelay(index, credit.CountChunks())
			if delay = max(delay, scripted); scripted < 0 {
				continue
			}
		}
		if delay == 0 {
			sendChunk()
		} else {
			s.timers.Add(s.now+delay, sendChunk)
		}
	}
}

// scheduleChunk returns when the peer sends datagram index of its reply to request, as package uplink would.
func (p *simulatedPeer) scheduleChunk(now time.Duration, request *wire.GetRange, index, size int) time.Duration {
	if p.uplinkRate == 0 {
		return now
	}
	if index == 0 && p.releaseTime <= now {
		p.dueTime = now
	}
	if index == 0 || request.BurstLength > 0 && index%int(request.BurstLength) == 0 {
		p.releaseTime = max(p.dueTime, p.releaseTime, now)
		p.dueTime = p.releaseTime + request.GetBurstInterval()
		p.batchEnd = 0
	}
	if p.freeTime = max(p.freeTime, p.releaseTime-batchTime); p.freeTime >= p.batchEnd {
		p.releaseTime = max(p.releaseTime, p.freeTime)
		p.batchEnd = p.freeTime + batchTime
	}
	p.freeTime += time.Duration(float64(size) / p.uplinkRate * float64(time.Second))
	return p.releaseTime
}

func (s *simulation) verifyPart(part VerifyPart) {
	f, peer := s.fetches[part.GetDownload()], s.peers[part.Holder]
	if peer.isForger || peer.claimedSize > 0 && part.Index > 0 {
		s.step(HolderRejected{part.Holder})
		return
	}
	offset := wire.PayloadLayout{PartSizes: f.layout.PartSizes[:part.Index]}.GetSize()
	if !bytes.Equal(part.Data, payload[offset:][:f.layout.PartSizes[part.Index]]) {
		s.t.Fatalf("part %d differs from the payload", part.Index)
	}
	s.step(PartVerified{part.Holder, part.Index})
	if f.verified[part.Index] = true; len(f.verified) == len(f.layout.PartSizes) && f.end == 0 {
		f.end = s.now
		if s.step(DownloadClosed{&f.download}); f.onEnd != nil {
			f.onEnd()
		}
	}
}

func (s *simulation) runUntil(isDone func() bool) {
	for stepCount := 0; !isDone(); stepCount++ {
		next := time.Duration(math.MaxInt64)
		for _, getNextTime := range []func() (time.Duration, bool){s.network.GetNextTime, s.timers.GetNextTime} {
			if due, exists := getNextTime(); exists {
				next = min(next, due)
			}
		}
		if !s.deadline.IsZero() {
			next = min(next, s.deadline.Sub(epoch))
		}
		if next > s.now {
			s.now, stepCount = next, 0
		}
		if s.now > maxSimulatedTime || stepCount > 100_000 {
			s.t.Fatalf("seed %d: no progress at %v, after %d steps", s.network.Seed, s.now, stepCount)
		}
		if datagram, hasArrived := s.network.Receive(s.now); hasArrived {
			datagram.Payload()
		} else if run, isDue := s.timers.PopDue(s.now); isDue {
			run()
		} else if !s.deadline.IsZero() && s.deadline.Sub(epoch) <= s.now {
			s.step(Timeout{})
		}
	}
}

func (s *simulation) runFor(duration time.Duration) {
	isOver := false
	s.timers.Add(s.now+duration, func() { isOver = true })
	s.runUntil(func() bool { return isOver })
}

func (s *simulation) getDownlinkCounters() netsim.Counters {
	_, counters := s.network.GetCounters(clientAddress.Addr())
	return counters
}

// measureFetch returns the latency of one fetch, and the bytes sent toward the client per payload byte.
func (s *simulation) measureFetch(size int, peers []*simulatedPeer) (latency time.Duration, byteRatio float64) {
	previousSize, f := s.getDownlinkCounters().OfferedBytes, s.startFetch(size, wire.PurposeInteractive, peers)
	s.runUntil(func() bool { return f.end != 0 })
	s.runFor(2 * maxQueueDelay)
	if e := s.engine; e.downlink.inFlight != 0 || len(e.downloads)+len(e.waiting) > 0 || !s.deadline.IsZero() {
		s.t.Fatalf("an idle engine has %d bytes in flight, %d downloads and the deadline %v", e.downlink.inFlight, len(e.downloads), s.deadline)
	}
	return f.end - f.start, float64(s.getDownlinkCounters().OfferedBytes-previousSize) / float64(size)
}

// startRange keeps depth fetches running, each from a random peer, and counts their bytes.
func (s *simulation) startRange(depth int, peers []*simulatedPeer) (completedSize *int) {
	const size = 75_000
	completedSize, random := new(int), rand.New(rand.NewPCG(s.network.Seed, 0))
	var startNext func()
	startNext = func() {
		s.startFetch(size, wire.PurposeBulk, peers[random.IntN(len(peers)):][:1]).onEnd = func() {
			*completedSize += size
			startNext()
		}
	}
	for range depth {
		startNext()
	}
	return completedSize
}

// startCubicFlow sends to the client with the window of RFC 9438, and counts the bytes that arrive.
func (s *simulation) startCubicFlow() (arrivedSize *int) {
	const packetSize, beta, scale = 1200, 0.7, 0.4
	server, arrivedSize := s.addPeers(1, "rtt=80ms")[0].address, new(int)
	var sentCount, ackedCount, recoveryCount int
	var lossTime time.Duration
	window, maxWindow := 10.0, 0.0
	var sendPackets func()
	receiveAck := func(count int) {
		if count > ackedCount+1 && ackedCount >= recoveryCount {
			window, maxWindow, lossTime, recoveryCount = max(window*beta, 2), window, s.now, sentCount
		} else if maxWindow == 0 {
			window++
		} else {
			target := scale*math.Pow((s.now-lossTime).Seconds()-math.Cbrt(maxWindow*(1-beta)/scale), 3) + maxWindow
			window += max(min(target-window, window/2), 3*(1-beta)/(1+beta)) / window
		}
		ackedCount = max(ackedCount, count)
		sendPackets()
	}
	sendPackets = func() {
		for sentCount-ackedCount < int(window) {
			sentCount++
			count := sentCount
			s.sendDatagram(server, clientAddress, packetSize, func() {
				*arrivedSize += packetSize
				s.timers.Add(s.now+netsim.Reference.RTT/2, func() { receiveAck(count) })
			})
			s.timers.Add(s.now+2*maxQueueDelay, func() {
				if ackedCount < count && sentCount == count {
					receiveAck(count)
				}
			})
		}
	}
	sendPackets()
	return arrivedSize
}
