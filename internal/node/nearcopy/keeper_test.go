package nearcopy_test

import (
	"cmp"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	nodeCount       = 30
	regionCopyCount = 5
)

var regionalLink = netsim.Config{HasRegions: true, Jitter: netsim.Field.Jitter}

// fixture is a mesh that counts the lookups of its nodes.
type fixture struct {
	*testmesh.Mesh
	t        *testing.T
	getCount atomic.Int64
}

type countingHandler struct {
	transport.Handler
	getCount *atomic.Int64
}

func (h countingHandler) HandleRequest(request *transport.Request) {
	if get, isGet := request.Message.(*wire.Get); isGet && get.Purpose == wire.PurposeBulk {
		h.getCount.Add(1)
	}
	h.Handler.HandleRequest(request)
}

func startFixture(t *testing.T, mesh *testmesh.Mesh, link netsim.Config) *fixture {
	f := &fixture{Mesh: mesh, t: t}
	mesh.HasRegions, mesh.Config.TargetCopies = link.HasRegions, network.SavedCopies
	mesh.StartNodes(nodeCount, func(config *node.Config) {
		wrapSocket := config.WrapSocket
		config.WrapSocket = func(socket transport.Socket) transport.Socket {
			socket = wrapSocket(socket)
			mesh.SetLink(socket.LocalAddress().Addr(), link)
			return socket
		}
		config.WrapHandler = func(handler transport.Handler, _ ed25519.PrivateKey) transport.Handler {
			return countingHandler{handler, &f.getCount}
		}
	})
	return f
}

func selectClosest(nodes []*testmesh.Node, target *record.Record, count int) []*testmesh.Node {
	position := target.ID().Position()
	sorted := slices.SortedFunc(slices.Values(nodes), func(a, b *testmesh.Node) int { return cmp.Compare(a.Position^position, b.Position^position) })
	return sorted[:min(count, len(sorted))]
}

// publishRecords stores each record on its owners, and state on every node.
func (f *fixture) publishRecords(state *commitment.State, records ...*record.Record) {
	var offers sync.WaitGroup
	for _, owner := range f.Nodes {
		offers.Go(func() {
			coreRadius := owner.FetchStatus().CoreRadius
			batch := slices.DeleteFunc(slices.Clone(records), func(published *record.Record) bool {
				return owner.Position^published.ID().Position() > coreRadius && !slices.Contains(selectClosest(f.Nodes, published, network.SavedCopies), owner)
			})
			if _, err := f.Requester.Offer(f.t.Context(), owner.Contact, state, testmesh.NewItems(batch...), true); err != nil {
				f.t.Errorf("offer to %v: %v", owner.Contact, err)
			}
		})
	}
	offers.Wait()
}

func hasNearCopy(holder *testmesh.Node, id content.ID) bool {
	_, err := os.Stat(filepath.Join(holder.Config.DataDirectory, "near-copies", id.String()))
	return err == nil
}

func (f *fixture) listNearHolders(copied *record.Record) []*testmesh.Node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(holder *testmesh.Node) bool { return !hasNearCopy(holder, copied.ID()) })
}

// isServed asks for a block by its hash, which an old block's holder can prove only with the in-tile proof.
func isServed(holder *testmesh.Node, kind content.Kind, served *record.Record) bool {
	request, reply := &wire.Get{Kind: content.KindTile, Number: served.Number, Purpose: wire.PurposeCache}, new(wire.GetReply)
	if !served.IsTile {
		request = &wire.Get{Kind: kind, Hash: new(ledger.HashHeader(served.Header)), Purpose: wire.PurposeCache}
	}
	holder.Exchange(request, reply)
	return reply.Availability == wire.AvailabilityHeld
}

func (f *fixture) requireRegionsServeAfter(delay time.Duration, records ...*record.Record) {
	f.t.Helper()
	regions := make(map[netsim.Region][]*testmesh.Node)
	for _, member := range f.Nodes {
		region := netsim.Field.GetRegion(member.Address.Addr())
		regions[region] = append(regions[region], member)
	}
	time.Sleep(delay)
	for _, copied := range records {
		for _, members := range regions {
			for _, holder := range selectClosest(members, copied, regionCopyCount) {
				if !isServed(holder, content.KindBody, copied) {
					f.t.Fatalf("node %v does not serve record %d after %v", holder.Contact, copied.Number, delay)
				}
			}
		}
	}
}

func (f *fixture) requireNoLookups(duration time.Duration) {
	f.t.Helper()
	previousCount := f.getCount.Load()
	time.Sleep(duration)
	testmesh.RequireEqual(f.t, "lookup count", f.getCount.Load()-previousCount, 0)
}

func TestEachRegionServesRecordsAndPressureStartsNoCopying(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f, history := startFixture(t, mesh, regionalLink), testmesh.NewLedger(t, mesh.Signers, 24, 24, 3000)
		f.publishRecords(history.State, history.Records...)
		f.requireRegionsServeAfter(2*time.Minute, history.Records...)

		copied := history.Records[0]
		holders := f.listNearHolders(copied)
		testmesh.RequireEqual(t, "near copies in inventories", testmesh.CountCopies(holders, copied)[0], 0)
		result, err := replication.Challenge(t.Context(), mesh.Requester.Endpoint, holders[0].Contact, testmesh.NewItems(copied))
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "outcome of a challenge", result.Outcomes[0], replication.OutcomeDeclined)

		holders[0].Stop()
		holders[0].Start()
		holders[0].WaitUntilReady()
		testmesh.RequireEqual(t, "service after a restart", isServed(holders[0], content.KindHeader, copied), true)
		testmesh.RequireEqual(t, "advertisement", holders[0].FetchStatus().NearRadius >= holders[0].Position^copied.ID().Position(), true)
		f.requireNoLookups(2 * time.Minute)

		for _, delayed := range f.Nodes[:nodeCount/2] {
			f.SetLink(delayed.Address.Addr(), netsim.Config{HasRegions: true, RTT: 300 * time.Millisecond, Jitter: 50 * time.Millisecond})
		}
		f.requireNoLookups(12 * time.Minute)
		for _, failed := range f.Nodes[:nodeCount*3/10] {
			failed.Stop()
		}
		f.requireNoLookups(14 * time.Minute)
	})
}

func TestEquallyNearNodesCopyNothing(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f, history := startFixture(t, mesh, netsim.Reference), testmesh.NewLedger(t, mesh.Signers, 24, 24, 100)
		f.publishRecords(history.State, history.Records...)
		time.Sleep(3 * time.Minute)
		testmesh.RequireEqual(t, "lookup count", f.getCount.Load(), 0)
		for _, member := range f.Nodes {
			testmesh.RequireEqual(t, "near radius", member.FetchStatus().NearRadius, 0)
		}
	})
}

func TestNewBlocksAreCopiedEarlyAndFollowCommitment(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := startFixture(t, mesh, regionalLink)
		time.Sleep(time.Minute)
		replaced, final := record.FromBlock(1, testmesh.NewBlock(t, 1, 100), nil), record.FromBlock(1, testmesh.NewBlock(t, 1, 200), nil)
		hashes := commitmenttest.GenerateHashes(1, testmesh.LongLedgerSize)
		first := record.FromBlock(0, testmesh.NewBlock(t, 0, 100), nil)
		hashes[0], hashes[1] = ledger.HashHeader(first.Header), ledger.HashHeader(final.Header)
		for _, unconfirmed := range []*record.Record{replaced, final} {
			f.publishRecords(mesh.Signers.BuildState(t, hashes[:1], nil, ledger.HashHeader(unconfirmed.Header)), first, unconfirmed)
			f.requireRegionsServeAfter(12*time.Second, unconfirmed)
		}
		for _, size := range []int{commitment.TileSize, testmesh.LongLedgerSize} {
			f.publishRecords(mesh.Signers.BuildState(t, hashes[:size], nil), record.FromTile(0, hashes[:commitment.TileSize]))
			time.Sleep(time.Minute)
		}
		f.requireRegionsServeAfter(0, final)
		testmesh.RequireEqual(t, "near copies of the replaced block", len(f.listNearHolders(replaced)), 0)
	})
}
