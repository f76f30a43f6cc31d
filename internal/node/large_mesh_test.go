package node_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	largeMeshSize  = 50_000
	largeMeshDepth = 8
	// farBucketSize is the number of contacts that a peer has for each other prefix.
	farBucketSize = 4
)

// largeMesh is a settled mesh of scripted peers. Each peer opens its socket when a reply first names it.
type largeMesh struct {
	*testmesh.Mesh
	t        *testing.T
	contacts []wire.Contact // In ascending order of position.
	keys     map[wire.Contact]ed25519.PrivateKey
	counters transport.Counters

	// While hasOutage is set, 30% of the peers are silent.
	hasOutage atomic.Bool
	// getFailureTime, if set, returns when a peer stops. Its neighbors then report it.
	getFailureTime    func(wire.Contact) time.Time
	answeredPingCount atomic.Int64

	mutex     sync.Mutex
	endpoints map[wire.Contact]*transport.Endpoint
}

func startLargeMesh(t *testing.T, mesh *testmesh.Mesh) *largeMesh {
	m := &largeMesh{Mesh: mesh, t: t}
	m.keys = map[wire.Contact]ed25519.PrivateKey{}
	m.endpoints = map[wire.Contact]*transport.Endpoint{}
	for index := range largeMeshSize {
		seed := sha256.Sum256(fmt.Append(nil, index))
		key := ed25519.NewKeyFromSeed(seed[:])
		host := netip.AddrFrom4([4]byte{11, byte(index >> 8), byte(index), 1})
		contact := wire.NewContact([32]byte(key.Public().(ed25519.PublicKey)), netip.AddrPortFrom(host, 9000))
		m.contacts = append(m.contacts, contact)
		m.keys[contact] = key
	}
	const bootnodeCount = 16
	for _, contact := range m.startPeers(m.contacts[:bootnodeCount]) {
		bootnode := network.Bootnode{PublicKey: contact.PublicKey, Address: contact.Address}
		mesh.Config.Bootnodes = append(mesh.Config.Bootnodes, bootnode)
	}
	slices.SortFunc(m.contacts, func(a, b wire.Contact) int { return cmp.Compare(a.Position, b.Position) })
	t.Cleanup(func() {
		for _, endpoint := range m.endpoints {
			_ = endpoint.Close()
		}
	})
	return m
}

// startPeers returns contacts. The profiler label separates the peers' CPU time from the node's.
func (m *largeMesh) startPeers(contacts []wire.Contact) []wire.Contact {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, contact := range contacts {
		if m.endpoints[contact] != nil {
			continue
		}
		pprof.Do(context.Background(), pprof.Labels("role", "peer"), func(context.Context) {
			endpoint := transport.NewEndpoint(m.OpenSocket(contact.Address.Addr()), m.Config.ID, &m.counters)
			script := testmesh.Script{OnRequest: func(request *transport.Request) { m.answerRequest(contact, request) }}
			if err := endpoint.Serve(m.keys[contact], transport.NewAddressLimiter(0, 1, false), script); err != nil {
				m.t.Error(err)
			}
			m.endpoints[contact] = endpoint
		})
	}
	return contacts
}

func (m *largeMesh) listClosest(target uint64, count int) (closest []wire.Contact) {
	getPosition := func(index int) uint64 { return m.contacts[index].Position }
	for index := range placement.WalkClosest(len(m.contacts), getPosition, target) {
		if len(closest) == count {
			break
		}
		closest = append(closest, m.contacts[index])
	}
	return closest
}

// listKnown returns the count peers closest to target in the table of the peer at position.
func (m *largeMesh) listKnown(position, target uint64, count int) (known []wire.Contact) {
	const suffixBits = 64 - largeMeshDepth
	for prefixDistance := uint64(0); len(known) < count; prefixDistance++ {
		cell := target ^ prefixDistance<<suffixBits
		members := m.listClosest(cell>>suffixBits<<suffixBits|position&(1<<suffixBits-1), farBucketSize)
		if cell>>suffixBits == position>>suffixBits {
			members = m.listClosest(cell, count+1)
		}
		known = append(known, slices.DeleteFunc(members, func(member wire.Contact) bool {
			isOutside := member.Position>>suffixBits != cell>>suffixBits
			return member.Position == position || isOutside || m.getDowntime(member) >= reportDelay
		})...)
	}
	return known[:count]
}

func (m *largeMesh) answerRequest(self wire.Contact, request *transport.Request) {
	if m.hasOutage.Load() && self.Position%10 < 3 || m.getDowntime(self) > 0 {
		return
	}
	status := wire.Status{
		Radius: placement.MaxRadius >> largeMeshDepth, KeySign: self.GetKeySign(),
		Reachability: wire.ReachabilityConfirmed,
		Density:      wire.Density{Depth: largeMeshDepth, StoringNodeCount: largeMeshSize},
	}
	switch message := request.Message.(type) {
	case *wire.Ping:
		m.answeredPingCount.Add(1)
		request.Reply(m.buildPong(self, status))
	case *wire.Get, *wire.GetHeaders, *wire.GetRecentHeaders, *wire.WatchSlot:
		request.ReplyBusy() // Silence would cause probes.
	case *wire.DialBack:
		request.Reply(&wire.DialBackResult{IsReachable: true})
	case *wire.FindNodes:
		known := m.listKnown(self.Position, message.Target, int(message.Count))
		request.Reply(&wire.Nodes{Status: status, Contacts: m.startPeers(known)})
	}
}

// limitRequests fails the test if the peers receive over maxCount requests during action and duration after it.
func (m *largeMesh) limitRequests(name string, maxCount uint64, duration time.Duration, action func()) {
	previousCounts, previousTotal := m.counters.GetRequestCounts(), m.counters.ReceivedRequests.Load()
	pprof.Do(context.Background(), pprof.Labels("phase", name), func(context.Context) { action() })
	time.Sleep(duration)
	counts := map[string]uint64{}
	for labels, count := range m.counters.GetRequestCounts() {
		if count > previousCounts[labels] {
			counts[labels.Type+"/"+labels.Cause.String()] = count - previousCounts[labels]
		}
	}
	total := m.counters.ReceivedRequests.Load() - previousTotal
	m.t.Logf("%s: %d requests in %v: %v", name, total, duration, counts)
	if total > maxCount {
		m.t.Errorf("%s: expected at most %d requests", name, maxCount)
	}
}

// The table has about 1,200 peers. With -cpuprofile, the label "phase" selects a run of the node.
func TestBackgroundRequestsInLargeMesh(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startLargeMesh(t, mesh)
		var measured *testmesh.Node
		m.limitRequests("join", 2100, time.Minute, func() { measured = mesh.StartNodes(1, nil)[0] })
		for prefix := range uint64(1 << largeMeshDepth) {
			target := prefix << (64 - largeMeshDepth)
			var reply wire.Nodes
			measured.Exchange(&wire.FindNodes{Target: target, Count: farBucketSize}, &reply)
			if placement.CountCommonBits(reply.Contacts[farBucketSize-1].Position, target) < largeMeshDepth {
				t.Errorf("prefix %d has fewer than %d contacts", prefix, farBucketSize)
			}
		}
		m.limitRequests("idle", 2000, time.Hour, func() {})
		measured.Stop()
		m.limitRequests("restart", 250, time.Minute, measured.Start)
		m.limitRequests("outage", 7000, 25*time.Minute, func() { m.hasOutage.Store(true) })
	})
}
