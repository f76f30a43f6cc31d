package routing

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh/property"
	"github.com/nuvola-mesh/nuvola/network"
)

var (
	startTime  = time.Unix(1_800_000_000, 0)
	testLimits = network.SubnetLimits{PerAddress: 1, PerSubnet: 2}
)

// newContactAt returns a contact with a private address and a chosen position.
func newContactAt(position uint64) wire.Contact {
	contact := wire.Contact{Position: position, Address: netip.MustParseAddrPort("10.0.0.1:1")}
	binary.BigEndian.PutUint64(contact.PublicKey[:], position)
	return contact
}

func TestTableKeepsOrderAndSubnetLimits(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		table, now := NewTable(0, testLimits), startTime
		drawContact := func(t *rapid.T) wire.Contact {
			contact := newContactAt(rapid.Uint64Max(5).Draw(t, "position"))
			host := [4]byte{198, 18, rapid.ByteMax(1).Draw(t, "subnet"), rapid.ByteMax(2).Draw(t, "host")}
			contact.Address = netip.AddrPortFrom(netip.AddrFrom4(host), 1)
			return contact
		}
		t.Repeat(map[string]func(*rapid.T){
			"answer":  func(t *rapid.T) { table.RecordAnswer(drawContact(t), wire.Status{}, now) },
			"fail":    func(t *rapid.T) { table.RecordFailure(drawContact(t), now) },
			"ban":     func(t *rapid.T) { table.Ban(drawContact(t), now) },
			"advance": func(*rapid.T) { now = now.Add(8 * time.Minute) },
			"": func(t *rapid.T) {
				peerCounts, previousPosition := map[netip.Prefix]int{}, uint64(0)
				crawled := table.FindReferrals(netip.AddrPort{}, 0, MaxTableSize, now)
				for index, contact := range crawled {
					if table.IsBanned(contact, now) || slices.Index(crawled, contact) != index {
						t.Fatalf("contact %v is banned or repeated in the reply to a crawl", contact)
					}
				}
				// Target 8 orders the contacts as 0 does, which is the node's own position and so asks for a crawl's reply.
				for _, contact := range table.FindReferrals(netip.AddrPort{}, 8, MaxTableSize, now) {
					host, subnet := wire.GetHostPrefix(contact.Address.Addr()), wire.GetSubnetPrefix(contact.Address.Addr())
					peerCounts[host]++
					peerCounts[subnet]++
					if peerCounts[host] > 1 || peerCounts[subnet] > 2 || contact.Position <= previousPosition || table.IsBanned(contact, now) {
						t.Fatalf("contact %v is banned, out of order or over a subnet limit: %v", contact, peerCounts)
					}
					if !slices.Contains(crawled, contact) {
						t.Fatalf("the reply to a crawl, %v, omits contact %v", crawled, contact)
					}
					previousPosition = contact.Position
				}
			},
		})
	})
}

func TestTableIsBoundedAndHoldsWholeNeighborhood(t *testing.T) {
	for _, networkSize := range []int{100, 2000, 50_000} {
		random := rand.New(rand.NewPCG(1, uint64(networkSize)))
		table, contacts := NewTable(random.Uint64(), testLimits), make([]wire.Contact, networkSize)
		for index := range contacts {
			contacts[index] = newContactAt(random.Uint64())
			table.RecordAnswer(contacts[index], wire.Status{}, startTime)
		}
		SortByDistance(contacts, table.self)
		if !slices.Equal(table.FindClosest(table.self, MinNeighborhoodSize, startTime), contacts[:min(networkSize, MinNeighborhoodSize)]) {
			t.Errorf("%d nodes: the table lacks some of the closest nodes", networkSize)
		}
		estimate, sparseCount := table.EstimateNetworkSize(startTime), len(table.ListSparseBuckets(startTime))
		if len(table.peers) > MaxTableSize || sparseCount > 0 || estimate < networkSize*3/4 || estimate > networkSize*5/4 {
			t.Errorf("%d nodes: %d peers, %d sparse buckets and an estimate of %d", networkSize, len(table.peers), sparseCount, estimate)
		}
	}
}

func TestChosenPositionsCannotOverflowTable(t *testing.T) {
	table, random := NewTable(0, testLimits), rand.New(rand.NewPCG(1, 1))
	for index := range 3 * MaxTableSize {
		table.RecordAnswer(newContactAt(random.Uint64()>>(index/200)), wire.Status{}, startTime)
	}
	if len(table.peers) != MaxTableSize {
		t.Fatalf("the table has %d peers, expected %d", len(table.peers), MaxTableSize)
	}
}

func TestSilentPartnerIsSuspectedThenDeadThenRemoved(t *testing.T) {
	const removed = placement.Dead + 1
	for _, isOwnLinkUp := range []bool{true, false} {
		table, silent, other := NewTable(0, testLimits), newContactAt(1), newContactAt(2)
		table.RecordAnswer(silent, wire.Status{}, startTime)
		table.RecordAnswer(other, wire.Status{}, startTime)
		table.SetPartners(func(wire.Contact) bool { return true })
		var durations [removed + 1]time.Duration
		for now := startTime; now.Sub(startTime) < time.Hour; now = now.Add(time.Second) {
			for _, due := range table.ListDueProbes(now) {
				if due == other && isOwnLinkUp {
					table.RecordAnswer(due, wire.Status{}, now)
				} else {
					table.RecordFailure(due, now)
				}
			}
			state := removed
			if peer, isKnown := table.GetPeer(silent); isKnown {
				state = peer.GetLiveness(now)
			}
			durations[state] += time.Second
		}
		suspected := durations[placement.Suspected]
		if durations[placement.Live] > partnerProbeInterval*5/4 || suspected < AbsenceGracePeriod || suspected > AbsenceGracePeriod*3/2 ||
			suspected+durations[placement.Dead] < removalDelay || (durations[removed] > 0) != isOwnLinkUp {
			t.Errorf("isOwnLinkUp=%t: the peer was live, suspected, dead and removed for %v", isOwnLinkUp, durations)
		}
	}
}

func TestGenerationAdvancesOnlyForPlacementChanges(t *testing.T) {
	table, contact := NewTable(0, testLimits), newContactAt(1)
	for expected, status := range []wire.Status{{}, {Radius: 1}, {Radius: 1, Epoch: 1}, {Radius: 1, Epoch: 1, Flags: wire.FlagFull}} {
		table.RecordAnswer(contact, status, startTime)
		status.Version.Size++
		table.RecordAnswer(contact, status, startTime)
		if table.GetGeneration() != uint64(expected+1) {
			t.Fatalf("generation after status %+v is %d, expected %d", status, table.GetGeneration(), expected+1)
		}
	}
}

func TestBanDoublesAndSurvivesAnswers(t *testing.T) {
	table, contact, now := NewTable(0, testLimits), newContactAt(1), startTime
	table.RecordAnswer(contact, wire.Status{}, now)
	for offense := range maxBanDoublings + 2 {
		table.Ban(contact, now)
		table.Ban(contact, now.Add(time.Second))
		table.RecordAnswer(contact, wire.Status{}, now)
		now = now.Add(banDuration << min(offense, maxBanDoublings))
		if !table.IsBanned(contact, now.Add(-1)) || table.IsBanned(contact, now) {
			t.Fatalf("ban %d does not end at %v", offense, now)
		}
	}
}

func TestContactCacheIsBoundedAndPenaltiesExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bootnode, random := newContactAt(1), rand.New(rand.NewPCG(1, 1))
		contacts := NewContactCache([]wire.Contact{bootnode})
		for range 2 * maxAvoidedCount {
			contacts.ReportAnswer(newContactAt(random.Uint64()))
			contacts.Ban(newContactAt(random.Uint64()))
		}
		if learnedCount := len(contacts.ListLearned()); learnedCount != ContactsPerPrefix<<CachePrefixBits || len(contacts.banned) > maxAvoidedCount {
			t.Fatalf("the cache has %d learned and %d banned contacts", learnedCount, len(contacts.banned))
		}
		contacts.ReportAnswer(bootnode)
		for start := time.Now(); time.Since(start) < silenceDuration; time.Sleep(time.Minute) {
			contacts.ReportSilence(bootnode) // A shorter silence has a shorter penalty.
		}
		contacts.ReportSilence(bootnode)
		contacts.Ban(bootnode)
		for start := time.Now(); time.Since(start) <= banDuration; time.Sleep(time.Minute) {
			isListed, isBanned := contacts.FindClosest(0, 1)[0] == bootnode, contacts.IsBanned(bootnode)
			if elapsed := time.Since(start); isListed != (elapsed >= silenceDuration) || isBanned != (elapsed < banDuration) {
				t.Fatalf("after %v: isListed=%t, isBanned=%t", elapsed, isListed, isBanned)
			}
		}
	})
}

func TestClaimedStatusNeedsAProbeOnlyIfItAffectsPlacement(t *testing.T) {
	table, claimed := NewTable(0, testLimits), &wire.Status{Epoch: 1}
	for position := range uint64(MinNeighborhoodSize) {
		table.RecordAnswer(newContactAt(position<<56+1), wire.Status{}, startTime)
	}
	neighbor, far, farPartner, farDown := newContactAt(1), newContactAt(1<<63), newContactAt(1<<63+1), newContactAt(1<<63+2)
	for _, contact := range []wire.Contact{far, farPartner, farDown} {
		table.RecordAnswer(contact, wire.Status{}, startTime)
	}
	table.SetPartners(func(contact wire.Contact) bool { return contact == farPartner })
	table.RecordFailure(farDown, startTime)
	for contact, expected := range map[wire.Contact]bool{neighbor: true, far: false, farPartner: true, farDown: true} {
		if actual := table.NeedsProbe(contact, claimed, startTime); actual != expected {
			t.Errorf("NeedsProbe at position %x is %v, expected %v", contact.Position, actual, expected)
		}
		if actual := table.NeedsProbe(contact, &wire.Status{Flags: wire.FlagSyncing}, startTime); actual != (contact == farDown) {
			t.Errorf("NeedsProbe of a syncing peer at position %x is %v", contact.Position, actual)
		}
	}
}
