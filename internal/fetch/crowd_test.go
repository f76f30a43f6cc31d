package fetch_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/node/headers"
	"github.com/nuvola-mesh/nuvola/internal/node/serving"
	"github.com/nuvola-mesh/nuvola/internal/node/slots"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

var (
	honestCount    = flag.Int("crowd.nodes", 300, "honest nodes in TestNewClientFetchesCrowdedBlock")
	fetchCount     = flag.Int("crowd.fetches", 4, "fetches for each of its cases")
	behaviorFilter = flag.String("crowd.behavior", "", "run only the behaviors whose name contains this text")
	hasAllLayouts  = flag.Bool("crowd.all", false, "add its slow layouts")
)

const (
	targetCopies     = 16
	crowdSubnetCount = 256
	// With the test network's own delay, a round trip takes the reference link's 80 to 90 ms.
	replyDelay, replyJitter = 80*time.Millisecond - testmesh.RoundTrip, 10 * time.Millisecond
	uplinkRate              = 20_000_000 / 8
)

// crowdLayout places size chosen IDs around each record, within the distance of spannedCount honest nodes.
type crowdLayout struct{ size, spannedCount int }

// crowdBehavior returns a chosen ID's reply to a Get, or nil. held is a holder's reply.
type crowdBehavior func(held *wire.GetReply, accomplices []wire.Contact) *wire.GetReply

func newDenial(kind wire.ReferralKind, portOffset uint16) crowdBehavior {
	return func(held *wire.GetReply, accomplices []wire.Contact) *wire.GetReply {
		for index, named := range accomplices {
			accomplices[index].Address = netip.AddrPortFrom(named.Address.Addr(), named.Address.Port()+portOffset*(100+rand.N[uint16](1000)))
		}
		return &wire.GetReply{Availability: wire.AvailabilityAbsent, Envelope: content.Envelope{Checkpoint: held.Envelope.Checkpoint}, Contacts: accomplices, ReferralKind: kind}
	}
}

func newWithholder(availability wire.Availability) crowdBehavior {
	return func(held *wire.GetReply, accomplices []wire.Contact) *wire.GetReply {
		held.Availability, held.Contacts, held.ReferralKind = availability, accomplices[:6], wire.ReferralOwners
		return held
	}
}

var crowdBehaviors = map[string]crowdBehavior{
	"vanish":          func(*wire.GetReply, []wire.Contact) *wire.GetReply { return nil },
	"false owners":    newDenial(wire.ReferralOwners, 0),
	"false routes":    newDenial(wire.ReferralRoute, 0),
	"invented owners": newDenial(wire.ReferralOwners, 1),
	"withhold":        newWithholder(wire.AvailabilityHeld),
	"one chunk":       newWithholder(wire.AvailabilityHeld),
	"forge":           newWithholder(wire.AvailabilityHeld),
	"claim a running fill": func(held *wire.GetReply, accomplices []wire.Contact) *wire.GetReply {
		for index := 1; index < len(held.Layout.PartSizes); index++ {
			held.Layout.MissingParts.AddIndex(index)
		}
		return newWithholder(wire.AvailabilityPartial)(held, accomplices)
	},
	"claim overload": newWithholder(wire.AvailabilityBusy),
}

// crowdRangeSizes extends the withholders: they send zeros for the ranges of up to that many bytes.
var crowdRangeSizes = map[string]int{"one chunk": transport.FragmentSize, "forge": wire.MaxCreditSize}

// crowdedMesh has real servers and routing tables. Every table has met the
// crowd before any honest node, and never learns that a peer is silent.
type crowdedMesh struct {
	*testmesh.Mesh
	t       *testing.T
	history *testmesh.Ledger
	// records are block 0 and its tile. Only the honest nodes of their cores hold them.
	records  []*record.Record
	archives [4]*replication.Archive // Bit i of the index is set if it holds records[i].
	filler   *cache.Filler
	status   wire.Status
	keySeeds *rand.ChaCha8
	// all is in ascending order of position.
	honest, crowd, all []wire.Contact
	behavior           atomic.Value
	maxRangeSize       atomic.Int64
}

func startCrowdedMesh(t *testing.T, mesh *testmesh.Mesh, layout crowdLayout) *crowdedMesh {
	m := &crowdedMesh{Mesh: mesh, t: t, history: testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, 1, 75_000), keySeeds: rand.NewChaCha8([32]byte{})}
	m.records = []*record.Record{m.history.Records[0], m.history.GetTile(0)}
	for mask, held := range [][]*record.Record{nil, m.records[:1], m.records[1:], m.records} {
		m.archives[mask] = mesh.OpenArchive(testmesh.DefaultCap, m.history.State, held...)
	}
	m.filler = cache.NewFiller(t.Context(), 0, cache.Network{}, func() bool { return false })
	m.status = wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius, CoreRadius: placement.ComputeCoreRadius(targetCopies, *honestCount)}
	for m.status.Density.StoringNodeCount = uint32(*honestCount); *honestCount>>(m.status.Density.Depth+1) >= routing.MinNeighborhoodSize; {
		m.status.Density.Depth++
	}
	for range *honestCount {
		m.honest = append(m.honest, m.startHonestNode())
	}
	holder := m.newServer(m.archives[3], mesh.NewTable())
	for _, target := range m.records {
		members := make([]wire.Contact, layout.size)
		for index := range members {
			key := m.generateKey(target.ID().Position(), placement.ComputeCoreRadius(layout.spannedCount, *honestCount))
			host := netip.AddrFrom4([4]byte{172, 16, byte(index % crowdSubnetCount), byte(1 + index/crowdSubnetCount)})
			members[index] = m.startServer(host, key, func(request *transport.Request) { m.answerFalsely(request, holder, members) })
		}
		m.crowd = append(m.crowd, members...)
	}
	m.all = slices.Concat(m.honest, m.crowd)
	routing.SortByDistance(m.all, 0)
	return m
}

func (m *crowdedMesh) generateKey(target, maxDistance uint64) ed25519.PrivateKey {
	for seed := make([]byte, ed25519.SeedSize); ; {
		_, _ = m.keySeeds.Read(seed)
		if key := ed25519.NewKeyFromSeed(seed); content.NodeID([32]byte(key.Public().(ed25519.PublicKey))).Position()^target <= maxDistance {
			return key
		}
	}
}

func (m *crowdedMesh) startServer(host netip.Addr, key ed25519.PrivateKey, answerRequest func(*transport.Request)) wire.Contact {
	return m.StartPeerAt(host, testmesh.Script{PrivateKey: key, OnRequest: func(request *transport.Request) {
		time.AfterFunc(replyDelay+rand.N(replyJitter), func() { answerRequest(request) })
	}}).Contact
}

func (m *crowdedMesh) newServer(archive *replication.Archive, table *routing.Table) *serving.Server {
	recent := serving.Recent{Headers: headers.New(headers.Node{}), Slots: slots.New(slots.Node{Table: table}), RefreshPeers: func(...wire.Contact) {}}
	return serving.NewServer(archive, statesync.NewSlice(archive.Keeper, table, 0), table, uplink.New(uplinkRate, nil, func() []wire.Contact { return nil }), m.filler, recent)
}

func (m *crowdedMesh) startHonestNode() (self wire.Contact) {
	getServer := sync.OnceValue(func() *serving.Server {
		mask := 0
		for index, held := range m.records {
			if held.ID().Position()^self.Position <= m.status.CoreRadius {
				mask |= 1 << index
			}
		}
		return m.newServer(m.archives[mask], m.buildTable(self.Position))
	})
	return m.startServer(m.AllocateHost(), m.generateKey(0, placement.MaxRadius), func(request *transport.Request) {
		switch message := request.Message.(type) {
		case *wire.Get:
			request.Reply(getServer().AnswerGet(message, request.ReplyLimit))
		case *wire.GetRange:
			getServer().ServeRange(request, message, func(task func()) { task() })
		}
	})
}

func (m *crowdedMesh) buildTable(position uint64) *routing.Table {
	table, now := routing.NewTable(position, network.SubnetLimits{PerAddress: 1, PerSubnet: 2, IncludePrivate: true}), time.Now()
	addClosest := func(target uint64, count int) {
		for index := range placement.WalkClosest(len(m.all), func(index int) uint64 { return m.all[index].Position }, target) {
			if count--; count < 0 {
				break
			}
			table.RecordAnswer(m.all[index], m.status, now)
		}
	}
	depth := int(m.status.Density.Depth)
	for prefix := uint64(1); prefix < 1<<depth; prefix++ {
		addClosest(position^prefix<<(64-depth), max(4, 256>>depth))
	}
	table.UpdateDensity(targetCopies, now)
	for _, contact := range slices.Concat(m.crowd, m.honest) {
		if placement.CountCommonBits(contact.Position, position) >= depth {
			table.RecordAnswer(contact, m.status, now)
		}
	}
	table.UpdateDensity(targetCopies, now)
	return table
}

func (m *crowdedMesh) answerFalsely(request *transport.Request, holder *serving.Server, members []wire.Contact) {
	if message, isRange := request.Message.(*wire.GetRange); isRange {
		if data := message.JoinSpans(func(start, end int) []byte { return make([]byte, end-start) }); len(data) > 0 && len(data) <= int(m.maxRangeSize.Load()) {
			request.ReplyFragments(0, transport.CountFragments(len(data)), data)
		}
	}
	if get, isGet := request.Message.(*wire.Get); isGet {
		accomplices := routing.SampleSlice(slices.Clone(members), min(request.ReplyLimit/wire.MaxContactSize-8, wire.MaxReferralCount))
		if reply := m.behavior.Load().(crowdBehavior)(holder.AnswerGet(get, 0), accomplices); reply != nil {
			request.Reply(reply)
		}
	}
}

// fetchAsNewClient fetches block 0 from 8 random honest bootnodes.
func (m *crowdedMesh) fetchAsNewClient(reference content.Reference, counters *transport.Counters) (time.Duration, error) {
	bootnodes := routing.SampleSlice(slices.Clone(m.honest), 8)
	routing.SortByDistance(bootnodes, 0)
	fetcher := &fetch.Fetcher{Directory: routing.NewContactCache(bootnodes), Anchor: content.TrustSigners(m.Config.Policy()), Now: time.Now}
	endpoint := transport.NewEndpoint(m.OpenSocket(m.AllocateHost()), m.Config.ID, counters)
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(m.t.Context(), fetchTimeout)
	defer cancel()
	// The checkpoint must be fresh for every client, or else none could report "not found".
	start, checkpointTime := time.Now(), time.UnixMilli(m.history.State.Checkpoint().Time)
	fetcher.Now = func() time.Time { return checkpointTime.Add(time.Since(start)) }
	_, err := fetcher.Fetch(ctx, endpoint, fetch.Request{Key: content.Key{Kind: content.KindBlock, Reference: reference}})
	return time.Since(start), err
}

func TestNewClientFetchesCrowdedBlock(t *testing.T) {
	layouts := map[string]crowdLayout{"20 at the key": {20, 1}, "256 in the core": {256, targetCopies}}
	if *hasAllLayouts {
		maps.Copy(layouts, map[string]crowdLayout{
			"no crowd": {}, "1250 in the core": {1250, targetCopies}, "256 in four cores": {256, 4 * targetCopies}, "1250 in the neighborhood": {1250, 150},
		})
	}
	for name, layout := range layouts {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			m := startCrowdedMesh(t, mesh, layout)
			for _, name := range slices.Sorted(maps.Keys(crowdBehaviors)) {
				if !strings.Contains(name, *behaviorFilter) {
					continue
				}
				m.behavior.Store(crowdBehaviors[name])
				m.maxRangeSize.Store(int64(crowdRangeSizes[name]))
				m.checkLatency(name+", by hash", content.ByHash(m.history.Hashes[0]))
				m.checkLatency(name+", by number", content.ByNumber(0))
			}
		})
	}
}

// checkLatency requires that every fetch succeeds, and that 99% of them, rounded down, take under 2 s.
func (m *crowdedMesh) checkLatency(name string, reference content.Reference) {
	var counters transport.Counters
	latencies, errs := make([]time.Duration, *fetchCount), make([]error, *fetchCount)
	for index := range latencies {
		latencies[index], errs[index] = m.fetchAsNewClient(reference, &counters)
	}
	slices.Sort(latencies)
	p99 := latencies[*fetchCount*99/100-1]
	summary := fmt.Sprintf("%s: p50 %d ms, p99 %d ms, %d requests per fetch", name,
		latencies[*fetchCount/2].Milliseconds(), p99.Milliseconds(), int(counters.SentRequests.Load()) / *fetchCount)
	if err := errors.Join(errs...); err != nil || p99 >= 2*time.Second {
		m.t.Errorf("%s, error %.200v", summary, err)
	} else {
		m.t.Log(summary)
	}
}
