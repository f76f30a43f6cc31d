package netsim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var (
	source = netip.MustParseAddr("10.0.0.1")
	peer   = netip.MustParseAddrPort("10.0.0.2:9000")
)

type passFunction func(host *Host, now time.Duration, size int) (time.Duration, bool)

func runBothDirections(t *testing.T, test func(*testing.T, passFunction)) {
	t.Run("send", func(t *testing.T) {
		test(t, func(host *Host, now time.Duration, size int) (time.Duration, bool) {
			return host.Send(now, size, source, peer)
		})
	})
	t.Run("receive", func(t *testing.T) { test(t, (*Host).Receive) })
}

func requireNear(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= 0.1*expected) {
		t.Errorf("%s is %g, expected %g within 10%%", name, actual, expected)
	}
}

func TestSendKeepsOrderAndDelayBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		host := NewHost(MustParse("rtt=80ms,jitter=10ms"), rapid.Uint64().Draw(t, "seed"))
		var now time.Duration
		lastArrivals := map[netip.AddrPort]time.Duration{}
		for _, gap := range rapid.SliceOfN(rapid.IntRange(0, 3000), 1, 200).Draw(t, "gaps") {
			now += time.Duration(gap) * time.Microsecond
			to := netip.AddrPortFrom(peer.Addr(), uint16(gap%20))
			arrival, isDelivered := host.Send(now, 100, source, to)
			if delay := arrival - now; !isDelivered || arrival < lastArrivals[to] || delay < 40*time.Millisecond || delay > 45*time.Millisecond {
				t.Fatalf("a packet sent at %s arrives at %s, and its predecessor at %s", now, arrival, lastArrivals[to])
			}
			lastArrivals[to] = arrival
		}
	})
}

func TestHostForgetsIdleDestinations(t *testing.T) {
	host := NewHost(Reference, 1)
	for port := range uint16(1000) {
		host.Send(time.Duration(port)*time.Second, 100, source, netip.AddrPortFrom(peer.Addr(), port))
	}
	if len(host.flows) > minPruneCount {
		t.Errorf("the host has %d flows, expected at most %d", len(host.flows), minPruneCount)
	}
}

func TestRateQueueAndMTU(t *testing.T) {
	runBothDirections(t, func(t *testing.T, pass passFunction) {
		for parameters, expected := range map[string]string{
			"mtu=1000":                        "251 by 251ms",
			"mtu=999":                         "0 by 0s",
			"queue=50ms,access-rtt=20ms":      "51 by 61ms",
			"queue=50ms,rate-change=0.5@10ms": "31 by 52ms",
		} {
			host := NewHost(MustParse("uplink=8Mbit,downlink=8Mbit,"+parameters), 1)
			deliveredCount, lastArrival := uint64(0), time.Duration(0)
			for range 1000 {
				if arrival, isDelivered := pass(host, 0, 1000); isDelivered {
					deliveredCount, lastArrival = deliveredCount+1, arrival
				}
			}
			if actual := fmt.Sprint(deliveredCount, " by ", lastArrival); actual != expected {
				t.Errorf("%s delivers %s, expected %s", parameters, actual, expected)
			}
			if up, down := host.GetCounters(); up.OfferedBytes+down.OfferedBytes != 1e6 || up.DroppedBytes+down.DroppedBytes != 1e6-1000*deliveredCount {
				t.Errorf("%s has the counters %+v and %+v", parameters, up, down)
			}
		}
	})
}

func TestLossShareAndBurstLength(t *testing.T) {
	const packetCount = 500_000
	runBothDirections(t, func(t *testing.T, pass passFunction) {
		for text, expectedRunLength := range map[string]float64{"access-loss=10%": 1 / 0.9, "access-loss=10%,burst=20ms": 20} {
			host := NewHost(MustParse(text), 1)
			var lostCount, runCount float64
			wasDelivered := true
			for index := range time.Duration(packetCount) {
				_, isDelivered := pass(host, index*time.Millisecond, 100)
				if !isDelivered {
					lostCount++
				}
				if wasDelivered && !isDelivered {
					runCount++
				}
				wasDelivered = isDelivered
			}
			requireNear(t, text+": lost share", lostCount/packetCount, 0.1)
			requireNear(t, text+": mean run of lost packets", lostCount/runCount, expectedRunLength)
		}
	})
}

func TestReorderedPacketsAreOvertaken(t *testing.T) {
	runBothDirections(t, func(t *testing.T, pass passFunction) {
		host := NewHost(MustParse("reorder=2%"), 1)
		overtakenCount, previous := 0.0, time.Duration(0)
		for index := range time.Duration(100_000) {
			arrival, _ := pass(host, index*time.Millisecond, 100)
			if arrival < previous {
				overtakenCount++
			}
			previous = arrival
		}
		requireNear(t, "overtaken count", overtakenCount, 2000)
	})
}

func TestFieldProfileShares(t *testing.T) {
	const hostCount = 24_000
	random, percents := rand.New(rand.NewPCG(1, 1)), map[any]float64{}
	regionA := NewHost(MustParse("regions=true"), 1)
	for index := range hostCount {
		client, class := Field.DrawClientLink(random)
		if client.Downlink != MustParse(class).Downlink || client.RTT != 0 || client.MTU != 1280 {
			t.Fatalf("a client of class %s has the link %s", class, client)
		}
		delay, _ := regionA.Send(0, 100, source, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 1, byte(index % 240)}), 1))
		for _, value := range []any{class, client.Queue, Field.DrawNodeLink(random).Uplink / Mbit, "rtt " + (2 * delay).String()} {
			percents[value] += 100.0 / hostCount
		}
	}
	for value, expected := range map[any]float64{
		"wifi": 50, "cellular": 40, "weak": 10, 50 * time.Millisecond: 50, time.Second: 50, int64(5): 25, int64(20): 50, int64(100): 25,
		"rtt 30ms": 40, "rtt 100ms": 30, "rtt 200ms": 25, "rtt 220ms": 5,
	} {
		requireNear(t, fmt.Sprint("percentage with ", value), percents[value], expected)
	}
	if link := MustParse("field,uplink=7Mbit,mtu=1500").DrawNodeLink(random); link.Uplink != 7*Mbit || link.MTU != 1500 {
		t.Errorf("a drawn link ignores given parameters: %s", link)
	}
}

func TestParse(t *testing.T) {
	for _, text := range []string{"reference", " Reference , mtu=0", Reference.String(), " RTT = 80 ms, jitter=10MS, loss=0.05 %, uplink=20Mbit\r\n"} {
		if config, err := Parse(text); err != nil || config != Reference {
			t.Errorf("Parse(%q) = %v, %v", text, config, err)
		}
	}
	for _, text := range []string{
		"rtt", "rtt=80", "rtt=-1ms", "jitter=1h", "loss=0.1", "loss=101%", "loss=NaN%", "uplink=fast", "delay=1ms",
		"mtu=-1", "rate-change=2s", "rate-change=NaN@1s", "ethernet",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("Parse(%q) returned %v, expected an error that names the value", text, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range []string{Reference.String(), "field,mtu=0", "weak,queue=1s,burst=20ms,reorder=1%,rate-change=0.25@2s"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		config, err := Parse(text)
		if err != nil {
			return
		}
		if parsed, err := Parse(config.String()); err != nil || parsed != config {
			t.Errorf("link %q is formatted as %q, which parses as %q, %v", text, config, parsed, err)
		}
		if arrival, isDelivered := NewHost(config, 1).Send(0, 29, source, peer); isDelivered && arrival < config.RTT/2 {
			t.Errorf("link %q delivers early", text)
		}
	})
}
