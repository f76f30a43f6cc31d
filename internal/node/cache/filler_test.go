package cache_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func startHolders(t *testing.T, mesh *testmesh.Mesh, blockCount, dataSize int) *testmesh.Ledger {
	history := testmesh.NewSegmentedLedger(t, mesh.Signers, blockCount, blockCount, dataSize)
	for _, holder := range mesh.StartNodes(2, nil) {
		for records := range slices.Chunk(history.Records, 4) {
			holder.StoreRecords(history.State, records...)
		}
	}
	return history
}

func newFiller(t *testing.T, mesh *testmesh.Mesh, peers ...wire.Contact) (*cache.Filler, *fetch.Fetcher) {
	fetcher := &fetch.Fetcher{Directory: routing.NewContactCache(mesh.ListContacts()), Anchor: content.TrustSigners(mesh.Config.Policy()), Now: time.Now}
	network := cache.Network{NodeKey: mesh.Requester.PublicKey, Endpoint: mesh.Requester.Endpoint, Table: mesh.NewTable(peers...), Fetcher: fetcher}
	return cache.NewFiller(t.Context(), 4<<20, network, func() bool { return true }), fetcher
}

// inviteFill sends an invitation from a host that depends on hash.
func inviteFill(filler *cache.Filler, hash ledger.Hash) {
	filler.AcceptInvitation(cache.Invitation{Hash: hash, Sender: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, hash[0], hash[1], 1}), 1)}, time.Now())
}

func TestInvitationsFillCacheOnceAndOneAddressCausesFewFills(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := startHolders(t, mesh, 10, 20_000)
		getHost := func(index int) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, byte(index), 1}), 1)
		}
		getPort := func(index int) netip.AddrPort { return netip.AddrPortFrom(getHost(0).Addr(), uint16(1+index)) }
		for name, test := range map[string]struct {
			getSender func(index int) netip.AddrPort
			fillCount int
		}{"many hosts": {getHost, 10}, "ports of one address": {getPort, 1}} {
			filler, _ := newFiller(t, mesh, mesh.ListContacts()...)
			for index := range 100 {
				filler.AcceptInvitation(cache.Invitation{Hash: history.Hashes[index/10], Sender: test.getSender(index)}, time.Now())
				time.Sleep(100 * time.Millisecond)
			}
			testmesh.RequireEqual(t, "fills for "+name, int(filler.StoredBytes.Load()/20_000), test.fillCount)
		}
	})
}

func TestDemandCannotCauseUnboundedDownloads(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := startHolders(t, mesh, 40, 1_000_000)
		filler, _ := newFiller(t, mesh, mesh.ListContacts()...)
		for _, hash := range history.Hashes {
			inviteFill(filler, hash)
			time.Sleep(1500 * time.Millisecond)
		}
		if count := filler.ReceivedBytes.Load() / 1_000_000; count < 10 || count > 30 {
			t.Fatalf("%d blocks of 1 MB were fetched in 1 minute, expected 10 to 30", count)
		}
	})
}

func TestSlowFillPausesFurtherOnes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		hashes := startHolders(t, mesh, 3, 100_000).Hashes
		filler, _ := newFiller(t, mesh, mesh.ListContacts()...)
		for _, holder := range mesh.Nodes {
			mesh.SetLink(holder.Address.Addr(), netsim.Config{RTT: testmesh.RoundTrip, Uplink: 20_000, Queue: time.Second})
		}
		// The train with which each holder measures its uplink after the start overflows that queue once.
		time.Sleep(10 * time.Second)
		for number, isCached := range []bool{true, false, true} {
			inviteFill(filler, hashes[number])
			time.Sleep(25 * time.Second)
			testmesh.RequireEqual(t, fmt.Sprintf("presence of block %d", number), filler.Get(content.BlockID(hashes[number])) != nil, isCached)
		}
	})
}

func TestFillOffersSegmentsEarlyAndRepeatsOnlyLostFragments(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := startHolders(t, mesh, 1, 3_000_000)
		filler, _ := newFiller(t, mesh, mesh.ListContacts()...)
		mesh.SetLink(mesh.Requester.Address.Addr(), netsim.Config{AccessLossPercent: 1})
		inviteFill(filler, history.Hashes[0])
		time.Sleep(260 * time.Millisecond)
		expected := history.Records[0]
		partial, _ := filler.FindEntry(expected.ID())
		missingSize := partial.BuildLayout(content.KindBlock).CountMissingBytes(0, len(expected.Payload))
		testmesh.RequireEqual(t, "presence of only some segments", missingSize > 0 && missingSize < len(expected.Payload)*99/100, true)
		for _, kind := range []content.Kind{content.KindBody, content.KindReceipts, content.KindBlock} {
			layout, offset := partial.BuildLayout(kind), uint32(0)
			for index, size := range layout.PartSizes {
				data := expected.GetPayloadRange(kind, int(offset), int(offset+size))
				if layout.MissingParts.Contains(index) {
					data = nil
				}
				testmesh.RequireEqual(t, fmt.Sprintf("part %d of the %v", index, kind), partial.ReadRange(&wire.GetRange{Kind: kind, Spans: []wire.Span{{Offset: offset, Size: size}}}), data)
				offset += size
			}
		}
		time.Sleep(2500 * time.Millisecond)
		testmesh.RequireEqual(t, "payload", filler.Get(expected.ID()).Payload, expected.Payload)
		if ratio := float64(filler.ReceivedBytes.Load()) / float64(len(expected.Payload)); ratio > 1.15 {
			t.Errorf("%.2f bytes were received per byte cached, expected at most 1.15", ratio)
		}
	})
}

func TestFillOutlastsForgersAndWithholders(t *testing.T) {
	for _, isForger := range []bool{true, false} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			history := startHolders(t, mesh, 1, 200_000)
			entry, announcement := cache.NewEntry(history.Records[0]), new(wire.GetReply)
			mesh.Nodes[0].Exchange(&wire.Get{Kind: content.KindBlock}, announcement)
			liar := mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
				if message, isRange := request.Message.(*wire.GetRange); !isRange {
					request.Reply(announcement)
				} else if data := slices.Clone(entry.ReadRange(message)); len(data) > 0 && isForger {
					data[len(data)/2]++
					request.ReplyFragments(0, transport.CountFragments(len(data)), data)
				}
			}})
			for _, holder := range mesh.Nodes {
				mesh.SetLink(holder.Address.Addr(), netsim.Config{RTT: 200 * time.Millisecond})
			}
			filler, fetcher := newFiller(t, mesh, liar.Contact)
			inviteFill(filler, history.Hashes[0])
			testmesh.WaitUntil(t, 5*time.Second, "the block is cached", func() bool { return filler.StoredBytes.Load() > 0 })
			testmesh.RequireEqual(t, "payload", filler.Get(history.Records[0].ID()).Payload, history.Records[0].Payload)
			testmesh.RequireEqual(t, "ban", fetcher.Directory.IsBanned(liar.Contact), isForger)
		})
	}
}

func TestRunningFillServesNoPadding(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := startHolders(t, mesh, 1, 1_000_000)
		for name, payload := range testmesh.ListPaddedPayloads(t, history.Records[0]) {
			padded, announcement := *history.Records[0], new(wire.GetReply)
			padded.Payload = payload
			entry := cache.NewEntry(&padded)
			mesh.Nodes[0].Exchange(&wire.Get{Kind: content.KindBlock}, announcement)
			announcement.Layout, announcement.Payload, announcement.Contacts = entry.BuildLayout(content.KindBlock), nil, nil
			source := mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
				if message, isRange := request.Message.(*wire.GetRange); !isRange {
					request.Reply(announcement)
				} else if data := entry.ReadRange(message); len(data) > 0 {
					request.ReplyFragments(0, transport.CountFragments(len(data)), data)
				}
			}})
			filler, fetcher := newFiller(t, mesh, source.Contact)
			fetcher.Directory = routing.NewContactCache([]wire.Contact{source.Contact})
			inviteFill(filler, history.Hashes[0])
			for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
				if found, _ := filler.FindEntry(padded.ID()); found != nil && found.IsPartial() && !found.BuildLayout(content.KindBlock).MissingParts.Contains(1) {
					t.Fatalf("%s: the fill serves its source's manifest and first segment", name)
				}
			}
			testmesh.RequireEqual(t, "payload", filler.Get(padded.ID()).Payload, history.Records[0].Payload)
		}
	})
}

func TestNodeThatIsShortOfCPUInvitesNobody(t *testing.T) {
	for serviceTime, expectedCount := range map[time.Duration]uint64{10 * time.Millisecond: 1, 100 * time.Millisecond: 0} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			holder := mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
				time.Sleep(serviceTime)
				request.Reply(new(wire.Pong))
			}})
			err := mesh.Requester.Endpoint.Exchange(t.Context(), holder.Contact, new(wire.Ping), new(wire.Pong))
			testmesh.RequireNoError(t, err)
			filler := cache.NewFiller(t.Context(), 1, cache.Network{Endpoint: holder.Endpoint}, nil)
			filler.InvitePeers(ledger.Hash{}, []wire.Contact{mesh.Requester.Contact})
			testmesh.RequireEqual(t, "invitations", holder.Counters.SentRequests.Load(), expectedCount)
		})
	}
}
