package crawl

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const bootnodeCount = 8

// simulatedMesh answers FindNodes as routing tables would. Tables still list dead nodes.
type simulatedMesh struct {
	nodeCount                 int
	deadPercent, lyingPercent uint64
	// isInOutage, if set, selects further dead nodes.
	isInOutage func(wire.Contact) bool
	// listFalseContacts, if set, replaces inventContacts.
	listFalseContacts func(referrer wire.Contact) []wire.Contact
	contacts          []wire.Contact
	requestCount      atomic.Int64
}

func newTestContact(index uint64) wire.Contact {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], index)
	return wire.NewContact(key, netip.MustParseAddrPort("127.0.0.1:9000"))
}

func (m *simulatedMesh) isDead(peer wire.Contact) bool {
	return peer.Position%100 < m.deadPercent || m.isInOutage != nil && m.isInOutage(peer)
}

func (m *simulatedMesh) newCrawler() *Crawler {
	var seeds []wire.Contact
	crawler := &Crawler{askForNodes: m.askForNodes, pingNode: m.pingNode, selectSeeds: func(context.Context) []wire.Contact { return seeds }}
	for index := range m.nodeCount {
		contact := newTestContact(uint64(index))
		m.contacts = append(m.contacts, contact)
		if index < bootnodeCount {
			seeds = append(seeds, contact)
		}
	}
	routing.SortByDistance(m.contacts, 0)
	return crawler
}

func (m *simulatedMesh) askForNodes(ctx context.Context, peer wire.Contact, request *wire.FindNodes) (*wire.Nodes, error) {
	m.requestCount.Add(1)
	if m.isDead(peer) || binary.BigEndian.Uint64(peer.PublicKey[:]) >= uint64(m.nodeCount) || peer.Address.Port() != 9000 {
		timing.Sleep(ctx, 3*time.Second)
		return nil, transport.ErrTimeout
	}
	timing.Sleep(ctx, 160*time.Millisecond)
	var contacts []wire.Contact
	switch {
	case 99-peer.Position%100 >= m.lyingPercent:
		contacts = m.buildTable(peer)
	case m.listFalseContacts != nil:
		contacts = m.listFalseContacts(peer)
	default:
		contacts = m.inventContacts(peer)
	}
	routing.SortByDistance(contacts, request.Target)
	return &wire.Nodes{Contacts: contacts[:min(len(contacts), int(request.Count))]}, nil
}

func (m *simulatedMesh) pingNode(ctx context.Context, peer wire.Contact) (wire.Pong, error) {
	_, err := m.askForNodes(ctx, peer, new(wire.FindNodes))
	return wire.Pong{}, err
}

// inventContacts returns unknown keys, and real keys at wrong addresses.
func (m *simulatedMesh) inventContacts(peer wire.Contact) (contacts []wire.Contact) {
	random := rand.New(rand.NewPCG(peer.Position, 0))
	for range 16 {
		moved := m.contacts[random.IntN(m.nodeCount)]
		moved.Address = netip.AddrPortFrom(moved.Address.Addr(), uint16(10_000+peer.Position%50_000))
		contacts = append(contacts, moved, newTestContact(random.Uint64()))
	}
	return contacts
}

func (m *simulatedMesh) listClosest(target uint64, isIncluded func(rank int, contact wire.Contact) bool) (closest []wire.Contact) {
	for index := range placement.WalkClosest(m.nodeCount, func(index int) uint64 { return m.contacts[index].Position }, target) {
		if !isIncluded(len(closest), m.contacts[index]) {
			break
		}
		closest = append(closest, m.contacts[index])
	}
	return closest
}

func (m *simulatedMesh) buildTable(peer wire.Contact) []wire.Contact {
	depth := 0
	table := m.listClosest(peer.Position, func(rank int, contact wire.Contact) bool {
		commonBits := placement.CountCommonBits(peer.Position, contact.Position)
		if rank <= routing.MinNeighborhoodSize {
			depth = commonBits % 64
		}
		return commonBits >= depth
	})[1:]
	for prefix := uint64(1); prefix < 1<<depth; prefix++ {
		table = append(table, m.listClosest(peer.Position^prefix<<(64-depth), func(rank int, _ wire.Contact) bool { return rank < 4 })...)
	}
	return table
}

// checkCrawls requires a first crawl and a refresh to list exactly the live
// nodes, and returns the longer of their simulated durations.
func checkCrawls(t *testing.T, mesh *simulatedMesh) (longest time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		crawler := mesh.newCrawler()
		for _, pass := range []string{"first crawl", "refresh"} {
			startTime := time.Now()
			nodes, err := crawler.ListNodes(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%s: %d requests, %v of simulated time", pass, mesh.requestCount.Swap(0), time.Since(startTime))
			longest = max(longest, time.Since(startTime))
			var listed []wire.Contact
			for _, node := range nodes {
				listed = append(listed, node.Contact)
			}
			listed = slices.DeleteFunc(listed, mesh.isDead)
			if expected := slices.DeleteFunc(slices.Clone(mesh.contacts), mesh.isDead); !slices.Equal(listed, expected) {
				t.Errorf("%s listed %d contacts, expected exactly the %d live ones in order", pass, len(listed), len(expected))
			}
		}
	})
	return longest
}

func TestListNodesFindsEveryLiveNode(t *testing.T) {
	for name, mesh := range map[string]*simulatedMesh{
		"one node":       {nodeCount: 1},
		"one region":     {nodeCount: 64},
		"50,000 nodes":   {nodeCount: 50_000},
		"30% dead":       {nodeCount: 20_000, deadPercent: 30},
		"dead and lying": {nodeCount: 2_000, deadPercent: 20, lyingPercent: 10},
	} {
		t.Run(name, func(t *testing.T) { checkCrawls(t, mesh) })
	}
}

func TestInventedReferralsDoNotStallCrawl(t *testing.T) {
	const inventedCount, maxDuration = 4096, 10 * time.Second
	for _, nodeCount := range []int{40, 800} {
		for _, isColluding := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d nodes, colluding=%t", nodeCount, isColluding), func(t *testing.T) {
				mesh := &simulatedMesh{nodeCount: nodeCount, lyingPercent: 30}
				mesh.listFalseContacts = func(referrer wire.Contact) (contacts []wire.Contact) {
					seed := referrer.Position
					if isColluding {
						seed = 0
					}
					random := rand.New(rand.NewPCG(seed, 0))
					for range inventedCount {
						contacts = append(contacts, newTestContact(random.Uint64()))
					}
					return contacts
				}
				if duration := checkCrawls(t, mesh); duration > maxDuration {
					t.Errorf("a crawl took %v of simulated time, expected at most %v", duration, maxDuration)
				}
			})
		}
	}
}

func TestOutageOfAdjacentNodesDoesNotDiscreditHonestReplies(t *testing.T) {
	bootnode := newTestContact(0)
	// The crawl asks around a random position, which must fall inside the outage in some run.
	for range 20 {
		checkCrawls(t, &simulatedMesh{nodeCount: 100, isInOutage: func(peer wire.Contact) bool {
			isOtherBootnode := peer != bootnode && binary.BigEndian.Uint64(peer.PublicKey[:]) < bootnodeCount
			return isOtherBootnode || (peer.Position^bootnode.Position)>>62 == 3
		}})
	}
}

func TestListNodesReportsUnreachableMesh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := &simulatedMesh{nodeCount: 20, deadPercent: 100}
		if nodes, err := mesh.newCrawler().ListNodes(t.Context()); !errors.Is(err, ErrUnreachable) {
			t.Errorf("got %d nodes and error %v, expected ErrUnreachable", len(nodes), err)
		}
	})
}

func TestSelectNewestStateIgnoresFalseClaims(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signers, hashes := commitmenttest.NewSigners(1), commitmenttest.GenerateHashes(1, 20)
		older, newest := signers.BuildState(t, hashes[:10], nil), signers.BuildState(t, hashes, nil)
		claims := []wire.Version{{Size: 900}, {Size: 800}, wire.NewVersion(older.Version()), wire.NewVersion(newest.Version())}
		served := []*commitment.State{nil, older, older, newest}
		var nodes []Node
		for index, claimed := range claims {
			nodes = append(nodes, Node{wire.Contact{Position: uint64(index)}, &wire.Status{Version: claimed}})
		}
		startTime := time.Now()
		state := selectNewestState(t.Context(), nodes, func(ctx context.Context, peer wire.Contact) (*commitment.State, error) {
			if served[peer.Position] == nil {
				<-ctx.Done()
			}
			return served[peer.Position], ctx.Err()
		})
		if state != newest || time.Since(startTime) >= stateTimeout {
			t.Errorf("got version %v after %v, expected %v before the timeout", state.Version(), time.Since(startTime), newest.Version())
		}
	})
}

func TestOneHostCannotHideTheNewestStateBehindSlowReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signers, hashes := commitmenttest.NewSigners(1), commitmenttest.GenerateHashes(1, 20)
		replayed, newest := signers.BuildState(t, hashes[:10], nil), signers.BuildState(t, hashes, nil)
		nodes := []Node{{wire.Contact{Address: netip.MustParseAddrPort("198.18.0.1:1")}, &wire.Status{Version: wire.NewVersion(newest.Version())}}}
		for index := range uint64(11) {
			nodes = append(nodes, Node{newTestContact(index), &wire.Status{Version: wire.Version{Size: 900 - index}}})
		}
		served := map[wire.Contact]*commitment.State{nodes[0].Contact: newest, nodes[1].Contact: replayed}
		state := selectNewestState(t.Context(), nodes, func(ctx context.Context, peer wire.Contact) (*commitment.State, error) {
			if served[peer] == nil {
				<-ctx.Done()
			}
			return served[peer], nil
		})
		if state != newest {
			t.Errorf("got version %v, expected %v", state.Version(), newest.Version())
		}
	})
}
