package link

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

func TestImpairmentAddsDelayAndLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner, impaired, sentAt := new(fakeSocket), New(netsim.Config{RTT: 80 * time.Millisecond}, 1), time.Now()
		impaired.Impairer = new(Impairer)
		socket := impaired.WrapSocket(inner)
		impaired.Impairer.SetImpairment(Impairment{Delay: 30 * time.Millisecond, LossPercent: 10})
		for range 10_000 {
			_ = socket.WriteSegments([]byte{1}, 1, firstPeer)
		}
		time.Sleep(time.Second)
		inner.mutex.Lock()
		defer inner.mutex.Unlock()
		if count := len(inner.writeTimes); count < 8700 || count > 9300 || inner.writeTimes[0].Sub(sentAt) != 70*time.Millisecond {
			t.Errorf("%d datagrams arrived, the first after %v; expected about 9,000 after 70 ms", count, inner.writeTimes[0].Sub(sentAt))
		}
	})
}

func TestOneWaySplitDropsOneDirectionBetweenHalves(t *testing.T) {
	oneWay, twoWay, cutCount := Partition{DropFromHalf: [2]bool{true, false}}, Partition{DropFromHalf: [2]bool{true, true}}, 0
	for port := range uint16(1000) {
		peer := netip.AddrPortFrom(secondPeer.Addr(), 9000+port)
		isCut := twoWay.dropsPath(firstPeer, peer)
		if isCut {
			cutCount++
		}
		if twoWay.dropsPath(peer, firstPeer) != isCut || (oneWay.dropsPath(firstPeer, peer) != oneWay.dropsPath(peer, firstPeer)) != isCut {
			t.Fatalf("the directions between %v and %v are inconsistent", firstPeer, peer)
		}
	}
	if cutCount < 450 || cutCount > 550 {
		t.Errorf("%d of 1,000 peers are cut off, expected half", cutCount)
	}
}

type destinationSocket struct {
	fakeSocket
	destination netip.AddrPort
}

func (s *destinationSocket) WriteSegments(_ []byte, _ int, to netip.AddrPort) error {
	s.destination = to
	return nil
}

func TestCarrierIsPublicAndRepliesStayOnLoopback(t *testing.T) {
	phone := netip.AddrPortFrom(CarrierAddress, 40000)
	inner := &destinationSocket{fakeSocket: fakeSocket{senders: []netip.AddrPort{phone}}}
	socket := TranslateCarrier(inner)
	_, _, from, _ := socket.ReadSegments(nil)
	_ = socket.WriteSegments(nil, 0, from)
	if !wire.IsPublic(from.Addr()) || inner.destination != phone {
		t.Errorf("the node sees %v and replies to %v; expected a public address and %v", from, inner.destination, phone)
	}
}
