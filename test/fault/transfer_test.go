//go:build linux

package fault

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/lab/byzantine"
	"github.com/nuvola-mesh/nuvola/internal/lab/scenario"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestSimultaneousOffersMoveOnePayload(t *testing.T) {
	t.Parallel()
	const senderCount = 20
	m := createMesh(t, 2)
	m.source.BlockSize = 75_000
	receiver := m.nodes[0]
	receiver.flags = []string{"--link", "rtt=200ms"} // Every offer arrives before the first payload.
	m.start(m.nodes)
	state, item := m.signState(m.readHashes(m.source.BlockCount)), m.buildItem(m.findLargestBlock())
	var senders []*peer
	for range senderCount {
		senders = append(senders, m.openPeer())
	}
	var offers sync.WaitGroup
	var postponedCount atomic.Int32
	for _, sender := range senders {
		offers.Go(func() {
			if !sender.offerItem(receiver, state, item) {
				postponedCount.Add(1)
			}
		})
	}
	offers.Wait()
	if postponedCount.Load() == 0 {
		t.Error("no offer was postponed")
	}
	for _, sender := range senders {
		sender.storeItem(m.nodes[:1], state, item)
	}
	if received, stored := receiver.readMetric(scenario.MetricRecordReceivedBytes), receiver.readMetric(scenario.MetricRecordStoredBytes); received != stored || received > float64(item.Describe().Size) {
		t.Errorf("the node received %g bytes and stored %g, expected one record of at most %d", received, stored, item.Describe().Size)
	}
}

func TestStalledSenderDoesNotBlockKey(t *testing.T) {
	t.Parallel()
	// The fastest sender passes the progress check, and would need half an hour.
	const announcedSize = 15_000_000
	for _, bytesPerSecond := range []int{0, 1, 8192} {
		t.Run(fmt.Sprint(bytesPerSecond, " bytes per second"), func(t *testing.T) {
			t.Parallel()
			m := createMesh(t, 2)
			m.start(m.nodes)
			offer := &wire.Offer{IsPublished: true, Items: []wire.OfferItem{{ID: m.readBlockID(1), Size: announcedSize}}}
			stream, err := m.openPeer().Streams.Open(t.Context(), m.nodes[0].Contact, offer)
			requireNoError(t, err)
			var reply wire.OfferReply
			requireNoError(t, wire.ReadMessage(stream, wire.MaxControlFrameSize, &reply))
			if reply.Verdicts[0] != wire.VerdictSend {
				t.Fatalf("verdict is %d, expected VerdictSend", reply.Verdicts[0])
			}
			requireNoError(t, errors.Join(stream.SetDeadline(time.Time{}), binary.Write(stream, binary.BigEndian, uint32(announcedSize))))
			go timing.Repeat(t.Context(), time.Second, func() { _, _ = stream.Write(make([]byte, bytesPerSecond)) })

			m.openPeer().storeItem(m.nodes[:1], m.signState(m.readHashes(m.source.BlockCount)), m.buildItem(1))
			m.assertDisksEqualSource(m.nodes)
		})
	}
}

// A slow node takes 640 bytes per second, so a bridge that waited for its share
// of the 2.4 MB ledger would need 50 minutes.
func TestPublishingDoesNotWaitForSlowPeers(t *testing.T) {
	t.Parallel()
	m := createMesh(t, 20)
	m.source.BlockCount = 300
	honest, _ := m.assignBehaviors(byzantine.Trickle, byzantine.Trickle)
	m.start(m.nodes)
	startTime := time.Now()
	m.publishBlocks(m.source.BlockCount)
	t.Logf("publishing took %v", time.Since(startTime))
	m.assertSaved(honest)
	m.waitForCopies(m.nodes, m.source.BlockCount, m.config.ComputeTargetCopies(m.source.BlockCount))
}

// The limit is an upper bound, so a slow machine cannot fail the test.
func TestUploadLimitHoldsUnderOverload(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, burstBytes, clientCount, loadDuration = 125_000, 200_000, 8, 4 * time.Second
	for _, kind := range []content.Kind{content.KindBlock, content.KindHeader} {
		t.Run(kind.String(), func(t *testing.T) {
			m := createMesh(t, 2)
			limited := m.nodes[0]
			limited.flags = []string{"--upload-limit", units.FormatRate(bytesPerSecond)}
			m.start(m.nodes)
			number := m.findLargestBlock()
			m.openPeer().storeItem(m.nodes[:1], m.signState(m.readHashes(m.source.BlockCount)), m.buildItem(number))

			before := limited.readStatus()
			ctx, cancel := context.WithTimeout(t.Context(), loadDuration)
			defer cancel()
			var load sync.WaitGroup
			options := client.Options{WrapSocket: m.createFilter(limited).WrapSocket}
			for range clientCount {
				fetcher := m.openClient(options, limited)
				load.Go(func() {
					timing.Repeat(ctx, 5*time.Millisecond, func() { _, _ = fetcher.Fetch(ctx, kind, content.ByNumber(number)) })
				})
			}
			load.Wait()
			after := limited.readStatus()
			sentBytes, seconds := float64(after.SentBytes-before.SentBytes), after.UptimeSeconds-before.UptimeSeconds
			if sentBytes > bytesPerSecond*seconds+burstBytes {
				t.Errorf("the node sent %.0f bytes per second for %.1f s, expected at most %d", sentBytes/seconds, seconds, bytesPerSecond)
			}
			m.assertRetrievable(t.Context(), m.openClient(options, limited), kind, number)
		})
	}
}
