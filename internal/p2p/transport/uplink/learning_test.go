package uplink_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const (
	pathDelay, pathJitter = 20 * time.Millisecond, 5 * time.Millisecond
	maxQueueDelay         = 30 * time.Millisecond
)

// testbed is an uplink with default settings on an emulated link.
type testbed struct {
	sent chan struct{}
	*uplink.Uplink
	transport.Replier
	t        *testing.T
	mesh     *testmesh.Mesh
	link     netsim.Config
	socket   transport.Socket
	client   netip.AddrPort
	peers    []*testmesh.Peer
	counters *transport.Counters
	priority uplink.Priority

	mutex       sync.Mutex
	queueDelays []time.Duration
}

func newTestbed(t *testing.T, mesh *testmesh.Mesh, link string) *testbed {
	sender := mesh.StartPeer(testmesh.Script{})
	b := &testbed{sent: make(chan struct{}, 1), t: t, mesh: mesh, priority: uplink.PriorityInteractive, link: netsim.MustParse(fmt.Sprintf("rtt=%v,jitter=%v,mtu=1280,%s", 2*pathDelay, 2*pathJitter, link))}
	mesh.SetLink(sender.Address.Addr(), b.link)
	b.counters = sender.Endpoint.Counters()
	var contacts []wire.Contact
	for index := range 6 {
		peer := mesh.StartPeer(testmesh.Script{})
		mesh.SetLink(peer.Address.Addr(), netsim.Config{RTT: time.Duration(20+index%3*150) * time.Millisecond})
		b.peers, contacts = append(b.peers, peer), append(contacts, peer.Contact)
	}
	b.Uplink = uplink.New(0, sender.Endpoint, func() []wire.Contact {
		defer func() { contacts = append(contacts[1:], contacts[0]) }()
		return contacts
	})
	b.socket, b.client = b.openSocket(sender.Address.Addr(), nil), b.openSocket(mesh.AllocateHost(), nil).LocalAddress()
	go timing.Repeat(t.Context(), 37*time.Millisecond, func() {
		delay, _ := mesh.GetQueueDelays(sender.Address.Addr())
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.queueDelays = append(b.queueDelays, delay)
	})
	return b
}

// openSocket passes the first 8 bytes of each datagram to onValue, unless that is nil.
func (b *testbed) openSocket(host netip.Addr, onValue func(socket transport.Socket, value uint64, from netip.AddrPort)) transport.Socket {
	socket := b.mesh.OpenSocket(host)
	b.t.Cleanup(func() { _ = socket.Close() })
	go func() {
		for buffer := make([]byte, 8); onValue != nil; {
			_, _, from, err := socket.ReadSegments(buffer)
			if err != nil {
				return
			}
			onValue(socket, binary.BigEndian.Uint64(buffer), from)
		}
	}()
	return socket
}

func sendValue(socket transport.Socket, value uint64, size int, to netip.AddrPort) {
	_ = socket.WriteSegments(binary.BigEndian.AppendUint64(make([]byte, 0, size), value)[:size], size, to)
}

// ReplyFragments sends unencrypted datagrams of the real sizes.
func (b *testbed) ReplyFragments(firstIndex, fragmentCount int, data []byte) {
	if firstIndex+transport.CountFragments(len(data)) == fragmentCount {
		defer func() { b.sent <- struct{}{} }()
	}
	for fragment := range slices.Chunk(data, transport.FragmentSize) {
		sendValue(b.socket, 0, len(fragment)+transport.MaxDatagramSize-transport.FragmentSize, b.client)
	}
}

// startLoad sends 200 kB again and again, with pause between them.
func (b *testbed) startLoad(pause time.Duration) {
	go func() {
		for data := make([]byte, 200_000); timing.Sleep(b.t.Context(), pause) && b.t.Context().Err() == nil; {
			b.SendFragments(&transport.Request{Replier: b, From: b.client}, b.priority, 0, transport.CountFragments(len(data)), data)
			<-b.sent
		}
	}()
}

// startOwnerUpload runs a flow with Reno's congestion control on the same link until ctx ends. It returns the count of delivered bytes.
func (b *testbed) startOwnerUpload(ctx context.Context) *atomic.Int64 {
	const retransmissionTimeout = 2 * time.Second
	deliveredBytes, acknowledgments := new(atomic.Int64), make(chan uint64, 1<<16)
	remote := b.openSocket(b.mesh.AllocateHost(), func(socket transport.Socket, sequence uint64, from netip.AddrPort) {
		deliveredBytes.Add(transport.MaxDatagramSize)
		sendValue(socket, sequence, 8, from)
	})
	local := b.openSocket(b.socket.LocalAddress().Addr(), func(_ transport.Socket, sequence uint64, _ netip.AddrPort) { acknowledgments <- sequence })
	go func() {
		var sentCount, acknowledgedCount, recoveryEnd uint64
		for window := 10.0; ; {
			for ; float64(sentCount-acknowledgedCount) < window; sentCount++ {
				sendValue(local, sentCount, transport.MaxDatagramSize, remote.LocalAddress())
			}
			select {
			case <-ctx.Done():
				return
			case <-time.After(retransmissionTimeout):
				window, acknowledgedCount, recoveryEnd = 2, sentCount, sentCount
			case sequence := <-acknowledgments:
				switch {
				case sequence > acknowledgedCount && acknowledgedCount >= recoveryEnd:
					window, recoveryEnd = max(2, window/2), sentCount
				case recoveryEnd == 0:
					window++
				default:
					window += 1 / window
				}
				acknowledgedCount = max(acknowledgedCount, sequence+1)
			}
		}
	}()
	return deliveredBytes
}

// measureLink returns the utilization of the link over duration, and the median and 95th percentile of its queue delay.
func (b *testbed) measureLink(duration time.Duration) (utilization float64, median, high time.Duration) {
	countBytes := func() float64 {
		counters, _ := b.mesh.GetLinkCounters(b.socket.LocalAddress().Addr())
		return float64(counters.OfferedBytes - counters.DroppedBytes)
	}
	b.mutex.Lock()
	b.queueDelays = nil
	b.mutex.Unlock()
	before := countBytes()
	time.Sleep(duration)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	slices.Sort(b.queueDelays)
	utilization = (countBytes() - before) / duration.Seconds() / float64(b.link.Uplink)
	median, high = b.queueDelays[len(b.queueDelays)/2], b.queueDelays[len(b.queueDelays)*95/100]
	b.t.Logf("utilization %.2f, queue delay p50 %v, p95 %v, rate %.1f Mbit/s", utilization, median.Round(time.Millisecond), high.Round(time.Millisecond), b.GetRate()*8/1e6)
	return utilization, median, high
}

func (b *testbed) checkLink(duration time.Duration, minUtilization float64) {
	b.t.Helper()
	if utilization, _, high := b.measureLink(duration); utilization < minUtilization || high > maxQueueDelay {
		b.t.Errorf("expected a utilization of at least %.2f, and a p95 of at most 30ms", minUtilization)
	}
}

func runOnLinks(t *testing.T, rates []string, test func(*testbed)) {
	for _, rate := range rates {
		for _, queue := range []string{"50ms", "1s"} {
			link := fmt.Sprintf("uplink=%s,queue=%s", rate, queue)
			testmesh.RunSubtest(t, link, func(t *testing.T, mesh *testmesh.Mesh) { test(newTestbed(t, mesh, link)) })
		}
	}
}

func TestUplinkFillsLinkWithoutQueue(t *testing.T) {
	runOnLinks(t, []string{"2Mbit", "5Mbit", "20Mbit", "100Mbit"}, func(b *testbed) {
		b.startLoad(0)
		b.measureLink(5 * time.Second)
		b.checkLink(15*time.Second, 0.85)
	})
}

func TestUplinkLearnsFromBursts(t *testing.T) {
	runOnLinks(t, []string{"2Mbit", "5Mbit", "20Mbit"}, func(b *testbed) {
		b.startLoad(2 * time.Second)
		b.measureLink(20 * time.Second)
		b.checkLink(time.Minute, 0)
		if ratio := b.GetRate() / float64(b.link.Uplink); ratio < 0.7 || ratio > 1.6 {
			b.t.Errorf("the rate is %.2f of the link's", ratio)
		}
	})
}

func TestUplinkYieldsToOwnerAndRecovers(t *testing.T) {
	runOnLinks(t, []string{"2Mbit", "20Mbit"}, func(b *testbed) {
		const duration = 30 * time.Second
		b.startLoad(0)
		for _, phase := range []string{"starts with the node", "starts later"} {
			ctx, cancel := context.WithCancel(b.t.Context())
			deliveredBytes := b.startOwnerUpload(ctx)
			time.Sleep(duration)
			cancel()
			share := float64(deliveredBytes.Load()) / duration.Seconds() / float64(b.link.Uplink)
			if b.t.Logf("an upload that %s gets %.2f of the link", phase, share); share < 1.0/3 {
				b.t.Error("expected at least a third")
			}
			time.Sleep(10 * time.Second)
			b.checkLink(10*time.Second, 0.85)
		}
	})
}

func TestUplinkFollowsRateChange(t *testing.T) {
	for _, factor := range []float64{0.2, 4} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			b := newTestbed(t, mesh, "uplink=10Mbit,queue=1s,loss=3%")
			b.link.RateChange = netsim.RateChange{At: 10 * time.Second, Factor: factor}
			mesh.SetLink(b.socket.LocalAddress().Addr(), b.link)
			b.startLoad(0)
			time.Sleep(20 * time.Second)
			b.checkLink(15*time.Second, 0.85*factor)
		})
	}
}

func TestOtherHostsCannotLowerRate(t *testing.T) {
	for name, disturb := range map[string]func(*testbed){
		"slow client": func(b *testbed) { b.mesh.SetLink(b.client.Addr(), netsim.MustParse("downlink=1Mbit,queue=1s")) },
		"nearest reflector reports a queue": func(b *testbed) {
			b.mesh.SetLink(b.peers[0].Address.Addr(), netsim.Config{AccessRTT: 60 * time.Millisecond})
		},
		"all reflectors stop": func(b *testbed) {
			for _, peer := range b.peers[:3] {
				peer.Stop()
			}
		},
		"return paths are congested": func(b *testbed) {
			for _, peer := range b.peers {
				b.mesh.SetLink(peer.Address.Addr(), netsim.Config{RTT: 600 * time.Millisecond})
			}
		},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			b := newTestbed(t, mesh, "uplink=10Mbit,queue=1s")
			b.startLoad(0)
			time.Sleep(5 * time.Second)
			disturb(b)
			if utilization, median, _ := b.measureLink(20 * time.Second); utilization < 0.85 || median > maxQueueDelay {
				t.Error("expected a utilization of at least 0.85, and a p50 of at most 30ms")
			}
		})
	}
}

func TestLongerRouteDoesNotLowerRateOfWalletReads(t *testing.T) {
	for _, addedDelay := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond} {
		for _, pause := range []time.Duration{0, time.Second} {
			testmesh.RunSubtest(t, fmt.Sprintf("delay %v, pause %v", addedDelay, pause), func(t *testing.T, mesh *testmesh.Mesh) {
				b := newTestbed(t, mesh, "uplink=20Mbit,queue=1s")
				b.startLoad(pause)
				time.Sleep(10 * time.Second)
				b.link.RTT += 2 * addedDelay
				mesh.SetLink(b.socket.LocalAddress().Addr(), b.link)
				for second := range 30 {
					time.Sleep(time.Second)
					if ratio := b.GetRate() / float64(b.link.Uplink); ratio < 0.5 {
						t.Fatalf("the rate is %.2f of the link's after %d s, expected at least half", ratio, second+1)
					}
				}
			})
		}
	}
}

func TestRepairLeavesOwnerMostOfLink(t *testing.T) {
	runOnLinks(t, []string{"20Mbit"}, func(b *testbed) {
		const duration = 30 * time.Second
		b.priority = uplink.PriorityBackground
		b.startLoad(0)
		time.Sleep(5 * time.Second)
		deliveredBytes := b.startOwnerUpload(b.t.Context())
		time.Sleep(duration)
		if share := float64(deliveredBytes.Load()) / duration.Seconds() / float64(b.link.Uplink); share < 2.0/3 {
			b.t.Errorf("the owner's upload gets %.2f of the link, expected at least two thirds", share)
		}
	})
}

func TestShortTransfersNeedFewProbes(t *testing.T) {
	runOnLinks(t, []string{"5Mbit", "20Mbit", "100Mbit"}, func(b *testbed) {
		const duration = 5 * time.Minute
		b.startLoad(time.Second)
		time.Sleep(time.Minute)
		before := b.counters.SentRequests.Load()
		b.checkLink(duration, 0)
		requestRate := float64(b.counters.SentRequests.Load()-before) / duration.Seconds()
		if b.t.Logf("%.2f requests per second", requestRate); requestRate > 0.8 {
			b.t.Errorf("the node sends %.2f time requests per second, expected at most 0.8", requestRate)
		}
	})
}

func TestIdleNodeMeasuresASlowUplink(t *testing.T) {
	runOnLinks(t, []string{"2Mbit", "5Mbit", "20Mbit", "100Mbit"}, func(b *testbed) {
		b.peers[0].Stop()
		b.MeasureCapacity(b.t.Context())
		time.Sleep(time.Hour)
		expected := min(float64(b.link.Uplink), 20*netsim.Mbit)
		if ratio := b.GetRate() / expected; ratio < 0.85 || ratio > 1.15 {
			b.t.Errorf("the rate is %.2f of the expected one", ratio)
		}
	})
}

func TestOneSlowPeerDoesNotLowerTheMeasuredCapacity(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		b := newTestbed(t, mesh, "uplink=20Mbit,queue=1s")
		mesh.SetLink(b.peers[0].Address.Addr(), netsim.MustParse("downlink=2Mbit,queue=1s"))
		if b.MeasureCapacity(t.Context()); b.GetRate() != 20*netsim.Mbit {
			t.Errorf("the rate is %.0f bytes per second, expected 20 Mbit/s", b.GetRate())
		}
	})
}
