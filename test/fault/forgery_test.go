//go:build linux

package fault

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/lab/byzantine"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/scenario"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// fetchThroughNode fetches a piece with a new client that can reach only first,
// until the trace shows releaseStep for it. Then it can also reach the honest node 0.
func (m *mesh) fetchThroughNode(first *member, releaseStep fetch.Step, kind content.Kind, number uint64) (fetcher *client.Client, rejected []netip.AddrPort) {
	m.t.Helper()
	filter := m.createFilter(first)
	fetcher = m.openClient(client.Options{WrapSocket: filter.WrapSocket}, first, m.nodes[0])
	m.assertRetrievable(client.WithTrace(m.t.Context(), func(event client.TraceEvent) {
		if event.Address == first.Address && event.Step == releaseStep {
			filter.SetPartition(m.buildPartition(first, m.nodes[0]))
		}
		if event.Step == fetch.StepRejected {
			rejected = append(rejected, event.Address)
		}
	}), fetcher, kind, number)
	return fetcher, rejected
}

func TestClientCountsAndBansEveryForger(t *testing.T) {
	t.Parallel()
	m := createMesh(t, 10)
	_, forgers := m.assignBehaviors(byzantine.ForgePayload, byzantine.ForgeRange, byzantine.ForgeBlock, byzantine.ForgeKind,
		byzantine.ForgeHeader, byzantine.ForgeProof, byzantine.ForgeBomb, byzantine.ForgeSize)
	m.startAndPublish(m.nodes)
	number := m.findLargestBlock()
	for _, forger := range forgers {
		for _, kind := range []content.Kind{content.KindBody, content.KindReceipts, content.KindBlock} {
			fetcher, rejected := m.fetchThroughNode(forger, fetch.StepRejected, kind, number)
			rejectedCount := fetcher.GetStats().RejectedCount
			if rejectedCount == 0 || !slices.Equal(rejected, slices.Repeat([]netip.AddrPort{forger.Address}, int(rejectedCount))) {
				t.Errorf("%s, %v: the client counted %d rejections of %v, expected only %v", forger.behavior, kind, rejectedCount, rejected, forger.Address)
			}
			m.assertRetrievable(client.WithTrace(t.Context(), func(event client.TraceEvent) {
				if event.Address == forger.Address {
					t.Errorf("%s, %v: the client contacted the forger again: %v", forger.behavior, kind, event)
				}
			}), fetcher, kind, number)
		}
	}
}

// Such a checkpoint is no proof of forgery, so its sender is not banned.
func TestClientRejectsCheckpointOfUnknownSigners(t *testing.T) {
	t.Parallel()
	m := createMesh(t, 8)
	_, forgers := m.assignBehaviors(byzantine.ForgedCheckpoint)
	m.startAndPublish(m.nodes)
	for _, kind := range []content.Kind{content.KindBody, content.KindReceipts, content.KindBlock} {
		fetcher, rejected := m.fetchThroughNode(forgers[0], fetch.StepRejected, kind, m.findLargestBlock())
		if count := fetcher.GetStats().RejectedCount; count == 0 || !slices.Equal(rejected, slices.Repeat([]netip.AddrPort{forgers[0].Address}, int(count))) {
			t.Errorf("%v: the client counted %d rejections of %v, expected only %v", kind, count, rejected, forgers[0].Address)
		}
	}
}

// Unless it is banned, a node that announces a huge payload wastes a window of
// the client's downlink on every fetch, and an honest holder always finishes first.
func TestClientBansSizeForgerThatLosesTheRace(t *testing.T) {
	t.Parallel()
	m := createMesh(t, 8)
	_, forgers := m.assignBehaviors(byzantine.ForgeSize)
	forgers[0].flags = []string{"--link", "uplink=20Mbit"}
	m.startAndPublish(m.nodes)
	number := m.findLargestBlock()
	fetcher, rejected := m.fetchThroughNode(forgers[0], fetch.StepHolds, content.KindBlock, number)
	stats := fetcher.GetStats()
	if !slices.Contains(rejected, forgers[0].Address) || stats.ReceivedBytes > content.MaxPayloadSize/2 {
		t.Errorf("the client received %d bytes for a block of %d and rejected %v, expected an early rejection of %v",
			stats.ReceivedBytes, oracle.CountBytes(m.readBlock(number)), rejected, forgers[0].Address)
	}
}

func TestClientRecoversFromUncooperativeFirstPeer(t *testing.T) {
	t.Parallel()
	releaseSteps := map[byzantine.Behavior]fetch.Step{
		byzantine.WithholdPayload: fetch.StepStalled, byzantine.Trickle: fetch.StepRequested,
		byzantine.ClaimAbsence: fetch.StepReferred, byzantine.StaleCheckpoint: fetch.StepReferred,
		byzantine.ReferDistant: fetch.StepReferred, byzantine.ReferInvented: fetch.StepReferred,
	}
	m := createMesh(t, 8)
	_, misbehaving := m.assignBehaviors(slices.Sorted(maps.Keys(releaseSteps))...)
	m.start(m.nodes)
	holders := selectMembers(m.nodes, func(n *member) bool { return releaseSteps[n.behavior] != fetch.StepReferred })
	sender, state := m.openPeer(), m.signState(m.readHashes(m.source.BlockCount))
	sender.storeItem(m.nodes, state, m.buildItem(0))
	for index, first := range misbehaving {
		// Each fetch has a new block, which repair has not yet copied to the referrers.
		number := uint64(index + 1)
		sender.storeItem(holders, state, m.buildItem(number))
		if _, rejected := m.fetchThroughNode(first, releaseSteps[first.behavior], content.KindBlock, number); len(rejected) > 0 {
			t.Errorf("%s: the client rejected %v, but no node forges", first.behavior, rejected)
		}
	}
}

func TestNodesCountAndBanForgers(t *testing.T) {
	t.Parallel()
	m := createMesh(t, 13)
	m.config.TargetCopies = network.SavedCopies
	honest, forgers := m.assignBehaviors(byzantine.ForgeOffer, byzantine.FalseConfirm, byzantine.ForgedCheckpoint)
	m.startAndPublish(m.nodes)
	m.assertSaved(m.nodes) // A false confirmation did not count as a copy.
	for _, reason := range []string{"offer", "state", "storage"} {
		series := fmt.Sprintf("%s{reason=%q}", scenario.MetricRejected, reason)
		harness.WaitUntil(t, series+" is at least 3", func() bool { return sumMetric(honest, series) >= 3 })
	}
	observer := m.openPeer()
	harness.WaitUntil(t, "3 nodes ban the node that confirms falsely", func() bool {
		return observer.countReferrers(honest, forgers[1].Contact) <= len(honest)-3
	})
	// Its signatures could be those of a newer signer set.
	if count := observer.countReferrers(honest, forgers[2].Contact); count != len(honest) {
		t.Errorf("%d nodes refer to the node that forges checkpoints, expected %d", count, len(honest))
	}
	for _, n := range honest {
		if count := observer.countReferrers(honest, n.Contact); count != len(honest)-1 {
			t.Errorf("%d nodes refer to honest node %v, expected %d", count, n.Contact, len(honest)-1)
		}
	}
	m.assertDisksEqualSource(honest)
}

func TestSenderOfForgedOfferIsBanned(t *testing.T) {
	t.Parallel()
	m := createMesh(t, 2)
	m.start(m.nodes)
	receiver, forger, number := m.nodes[0], m.openPeer(), m.findLargestBlock()
	state, block := m.signState(m.readHashes(m.source.BlockCount)), m.readBlock(number)
	block.Body = bytes.Clone(block.Body)
	block.Body[len(block.Body)/2] ^= 1
	forged := replication.NewMemoryItem(record.FromBlock(number, block, nil), record.GetCanonicalBlock(block))
	if forger.offerItem(receiver, state, forged) || forger.offerItem(receiver, state, m.buildItem(number)) || receiver.hasRecord(m.readBlockID(number)) {
		t.Error("the node accepted the forged record, or the forger's next offer")
	}
	if count := receiver.readMetric(scenario.MetricRejected + `{reason="offer"}`); count != 1 {
		t.Errorf("the node counted %g forged offers, expected 1", count)
	}
	m.openPeer().storeItem(m.nodes[:1], state, m.buildItem(number))
	m.assertDisksEqualSource(m.nodes)
}

// A ban lasts minutes, so its end is tested on the table alone.
func TestBanExpires(t *testing.T) {
	table, now := routing.NewTable(0, network.GetDefaultSubnetLimits()), time.Now()
	contact := wire.NewContact([ed25519.PublicKeySize]byte{1}, netip.AddrPort{})
	table.RecordAnswer(contact, wire.Status{}, now)
	table.Ban(contact, now)
	if during, after := table.CountUsable(now.Add(time.Minute)), table.CountUsable(now.Add(time.Hour)); during != 0 || after != 1 {
		t.Errorf("usable peer count is %d after a minute and %d after an hour, expected 0 and 1", during, after)
	}
}
