package slots_test

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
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
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// This file runs one slot of a mesh, and the owners of its blocks. Each member has a node's real
// keeper, server, uplink and transport. The other 15 slots, gossip and probes are left out.

const (
	ownerCount = 17
	// gossipTime is the spread of the times at which the members learn of a checkpoint.
	gossipTime = time.Second
)

// behavior is what a member does. All but honest and dead ones have every block, and offer it at once.
type behavior int

const (
	honest behavior = iota
	dead
	// withholding announces the block, and sends no range.
	withholding
	// stalling sends the first ranges, and then none.
	stalling
	// trickling has an uplink of tricklingRate.
	trickling
	forging
)

const tricklingRate = 50_000

type member struct {
	*testmesh.Peer
	behavior  behavior
	table     *routing.Table
	directory fetch.Directory
	keeper    *slots.Keeper
	server    *serving.Server
	uplink    *uplink.Uplink
	rangeSize atomic.Int64
}

type slotMesh struct {
	*testmesh.Mesh
	t               *testing.T
	random          *rand.Rand
	members, owners []*member
	// Honest members share emptyArchive, and all others fullArchive.
	emptyArchive, fullArchive *replication.Archive
}

// startSlot starts the members of slot 0. getBehavior takes the index of a member, and ownerPosition is near all
// owners.
func startSlot(t *testing.T, mesh *testmesh.Mesh, memberCount int, ownerPosition uint64, getBehavior func(int) behavior) *slotMesh {
	m := &slotMesh{Mesh: mesh, t: t, random: rand.New(rand.NewPCG(1, 2))}
	m.emptyArchive = mesh.OpenArchive(testmesh.DefaultCap, new(commitment.State))
	m.fullArchive = mesh.OpenArchive(testmesh.DefaultCap, new(commitment.State))
	for index := range memberCount {
		m.members = append(m.members, m.startMember(0, getBehavior(index), false))
	}
	for range ownerCount {
		m.owners = append(m.owners, m.startMember(ownerPosition, honest, true))
	}
	var contacts []wire.Contact
	for _, started := range m.members {
		contacts = append(contacts, started.Contact)
	}
	routing.SortByDistance(contacts, 0)
	for _, started := range slices.Concat(m.members, m.owners) {
		m.fillTable(started, contacts)
	}
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	for _, started := range slices.Concat(m.listMembers(honest), m.owners) {
		running.Go(func() { started.keeper.Run(ctx) })
	}
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	time.Sleep(time.Second)
	return m
}

// generateKey returns the key of a node in the slot of position.
func (m *slotMesh) generateKey(position uint64) ed25519.PrivateKey {
	for seed := make([]byte, ed25519.SeedSize); ; {
		for index := range seed {
			seed[index] = byte(m.random.Uint32())
		}
		key := ed25519.NewKeyFromSeed(seed)
		if wire.GetNodeSlot(content.NodeID([32]byte(key.Public().(ed25519.PublicKey))).Position()) == wire.GetNodeSlot(position) {
			return key
		}
	}
}

func (m *slotMesh) startMember(position uint64, kind behavior, isOwner bool) *member {
	added := &member{behavior: kind, directory: routing.NewContactCache(nil)}
	added.Peer = m.StartPeerAt(m.AllocateHost(), testmesh.Script{PrivateKey: m.generateKey(position), OnRequest: func(request *transport.Request) {
		added.handleRequest(m.t.Context(), request)
	}})
	link, archive := netsim.Reference, m.fullArchive
	if kind == trickling {
		link.Uplink = tricklingRate
	}
	if kind == honest && !isOwner {
		archive = m.emptyArchive
	}
	m.SetLink(added.Address.Addr(), link)
	added.table = routing.NewTable(added.Position, m.Config.SubnetLimits)
	added.uplink = uplink.New(link.Uplink, added.Endpoint, func() []wire.Contact { return nil })
	added.keeper = slots.New(slots.Node{
		PublicKey: added.PublicKey,
		Endpoint:  added.Endpoint, Table: added.table, Directory: added.directory, GetState: archive.GetState,
		IsStored: archive.CanServe, IsOwned: archive.CanServe, GetUplinkRate: added.uplink.GetRate, IsInService: func() bool { return true },
	})
	recent := serving.Recent{Headers: headers.New(headers.Node{}), Slots: added.keeper, RefreshPeers: func(...wire.Contact) {}}
	filler := cache.NewFiller(m.t.Context(), 0, cache.Network{Endpoint: added.Endpoint}, func() bool { return false })
	index := statesync.NewSlice(archive.Keeper, added.table, 0)
	added.server = serving.NewServer(archive, index, added.table, added.uplink, filler, recent)
	return added
}

// fillTable gives filled the contacts that discovery would: its neighborhood, and a few for each other prefix.
func (m *slotMesh) fillTable(filled *member, members []wire.Contact) {
	const neighborCount, bucketSize, bucketBits = 2 * routing.MinNeighborhoodSize, 4, 8
	status := wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius}
	for _, index := range m.random.Perm(ownerCount)[:2*bucketSize] {
		filled.table.RecordAnswer(m.owners[index].Contact, status, time.Now())
	}
	// The nodes of other slots only have to be counted.
	for _, other := range testmesh.GenerateContacts(slots.MinNodeCount) {
		filled.table.RecordAnswer(other, status, time.Now())
		filled.table.RecordFailure(other, time.Now())
	}
	status.KeepsHeaders = true
	status.SlotStart = wire.NewSlotStart(0)
	addClosest := func(target uint64, count int) {
		for index := range placement.WalkClosest(len(members), func(index int) uint64 { return members[index].Position }, target) {
			if count--; count < 0 {
				break
			}
			filled.table.RecordAnswer(members[index], status, time.Now())
		}
	}
	addClosest(filled.Position, neighborCount)
	for prefix := range uint64(1 << (bucketBits - wire.SlotBits)) {
		addClosest(prefix<<(64-bucketBits)|filled.Position<<bucketBits>>bucketBits, bucketSize)
	}
}

// forgingReplier flips a bit in each datagram of a range.
type forgingReplier struct{ transport.Replier }

func (r forgingReplier) ReplyFragments(firstIndex, fragmentCount int, data []byte) {
	data = slices.Clone(data)
	for offset := 0; offset < len(data); offset += transport.FragmentSize {
		data[offset] ^= 1
	}
	r.Replier.ReplyFragments(firstIndex, fragmentCount, data)
}

func (m *member) handleRequest(ctx context.Context, request *transport.Request) {
	const stallingSize = 100_000
	if m.behavior == dead {
		return
	}
	m.uplink.ScheduleReplies(request)
	if get, isGet := request.Message.(*wire.Get); isGet {
		go m.server.ServeGet(ctx, request, get)
		return
	}
	if !request.IsValidated {
		request.RequireValidation()
		return
	}
	switch message := request.Message.(type) {
	case *wire.WatchSlot:
		if m.behavior == honest {
			go m.keeper.ServeWatch(ctx, request, message)
		} else {
			request.Reply(&wire.SlotOffer{IsOffered: true})
		}
	case *wire.AnnounceBlock:
		if m.behavior == honest {
			go m.keeper.ServeAnnouncement(ctx, request, message)
		}
	case *wire.WatchParts:
		go m.server.ServeWatch(ctx, request, message)
	case *wire.GetRange:
		if m.behavior == withholding || m.behavior == stalling && m.rangeSize.Load() > stallingSize {
			return
		}
		for _, span := range message.Spans {
			m.rangeSize.Add(int64(span.Size))
		}
		if m.behavior == forging {
			request.Replier = forgingReplier{request.Replier}
		}
		m.server.ServeRange(request, message, func(task func()) { go task() })
	}
}

func (m *slotMesh) listMembers(kind behavior) []*member {
	return slices.DeleteFunc(slices.Clone(m.members), func(listed *member) bool { return listed.behavior != kind })
}

// announceState gives all nodes a checkpoint whose last hash is unconfirmed.
func (m *slotMesh) announceState(hashes ...ledger.Hash) {
	state := m.Signers.BuildState(m.t, nil, hashes[:len(hashes)-1], hashes[len(hashes)-1])
	for _, archive := range []*replication.Archive{m.fullArchive, m.emptyArchive} {
		message := statesync.NewStateMessage(state, state.BuildDelta(0), archive.GetState().BaseRoot())
		testmesh.RequireNoError(m.t, archive.Keeper.Apply(message))
	}
	for _, announced := range m.members {
		time.AfterFunc(time.Duration(m.random.Int64N(int64(gossipTime))), announced.keeper.ObserveState)
	}
	for _, owner := range m.owners {
		owner.keeper.ObserveState()
	}
}

// storeAtOwners gives the owners a block of the current state.
func (m *slotMesh) storeAtOwners(block *record.Record) {
	testmesh.RequireNoError(m.t, m.fullArchive.WriteRecords([]*record.Record{block})[0])
	for _, owner := range m.owners {
		if owner.behavior == honest {
			owner.keeper.ObserveRecord(block)
		}
	}
}

// measureFillTimes returns when each honest member had all of block, in ascending order. It fails the test after
// timeout.
func (m *slotMesh) measureFillTimes(block *record.Record, timeout time.Duration) (times []time.Duration) {
	m.t.Helper()
	const resolution = 100 * time.Millisecond
	id := block.ID()
	for missing, start := m.listMembers(honest), time.Now(); len(missing) > 0; time.Sleep(resolution) {
		if time.Since(start) > timeout {
			m.t.Fatalf("%d members lack block %d after %v", len(missing), block.Number, timeout)
		}
		missing = slices.DeleteFunc(missing, func(checked *member) bool {
			entry := checked.keeper.FindEntry(id)
			if entry == nil || entry.IsPartial() {
				return false
			}
			testmesh.RequireEqual(m.t, "equality of the payloads", slices.Equal(entry.Payload, block.Payload), true)
			times = append(times, time.Since(start))
			return true
		})
	}
	return times
}

// listUploads returns the bytes that each of senders has sent, in copies of block and in ascending order, and their
// sum.
func listUploads(senders []*member, block *record.Record) (uploads []float64, sum float64) {
	for _, sender := range senders {
		upload := float64(sender.Counters.SentBytes.Load()) / float64(len(block.Payload))
		uploads = append(uploads, upload)
		sum += upload
	}
	slices.Sort(uploads)
	return uploads, sum
}
