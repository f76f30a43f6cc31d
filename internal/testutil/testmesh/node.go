package testmesh

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/network"
)

// DefaultCap is a cap that no test fills.
const DefaultCap = 100_000_000

// Node is a real node with its own data directory.
type Node struct {
	wire.Contact
	// Config takes effect at the next Start.
	Config node.Config
	// Stop ends the node and waits for it. It is idempotent.
	Stop func()

	mesh *Mesh
}

// StartNodes starts count nodes and waits until they have joined the mesh,
// which needs at least 2. configure may be nil.
func (m *Mesh) StartNodes(count int, configure func(*node.Config)) []*Node {
	m.t.Helper()
	return m.startNodes(count, m.AllocateHost, configure)
}

// StartNodesInSubnet is like StartNodes, but the nodes share one new subnet.
func (m *Mesh) StartNodesInSubnet(count int) []*Node {
	m.t.Helper()
	host := m.AllocateHost()
	return m.startNodes(count, func() netip.Addr { host = host.Next(); return host }, nil)
}

func (m *Mesh) startNodes(count int, allocateHost func() netip.Addr, configure func(*node.Config)) []*Node {
	m.t.Helper()
	nodes, networkFile := make([]*Node, count), new(network.Config)
	for index := range nodes {
		host := allocateHost()
		config := node.Config{
			Network: networkFile, DataDirectory: filepath.Join(m.t.TempDir(), "node"), Cap: DefaultCap, Logger: slog.New(slog.DiscardHandler),
			Listen: netip.MustParseAddrPort("127.0.0.1:0"), WrapSocket: m.NewSocketWrapper(host),
		}
		if configure != nil {
			configure(&config)
		}
		key := deriveNodeKey(host)
		RequireNoError(m.t, store.CreateWithKey(store.Options{Directory: config.DataDirectory, NetworkID: m.Config.ID, Cap: config.Cap}, key))
		contact := wire.NewContact([32]byte(key.Public().(ed25519.PublicKey)), netip.AddrPortFrom(host, firstPort))
		nodes[index] = &Node{Contact: contact, Config: config, mesh: m}
		m.Config.Bootnodes = append(m.Config.Bootnodes, network.Bootnode{PublicKey: contact.PublicKey, Address: contact.Address})
	}
	*networkFile, m.Nodes = *m.Config, append(m.Nodes, nodes...)
	for _, started := range nodes {
		started.Start()
	}
	for _, started := range nodes {
		started.WaitUntilReady()
	}
	return nodes
}

// deriveNodeKey gives every run the same node positions, so that a failure is
// reproducible. Each value of the environment variable NUVOLA_TEST_SEED gives other ones.
func deriveNodeKey(host netip.Addr) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(host.String() + "/" + os.Getenv("NUVOLA_TEST_SEED")))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Start runs a stopped node at its previous address.
func (n *Node) Start() {
	t, config, result := n.mesh.t, n.Config, make(chan error, 1)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { result <- node.Run(ctx, config) }()
	n.Stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("node %v failed: %v", n.Contact, err)
		}
	})
	t.Cleanup(n.Stop)
}

// WaitUntilReady waits until the node is no longer syncing.
func (n *Node) WaitUntilReady() {
	n.mesh.t.Helper()
	WaitUntil(n.mesh.t, time.Minute, "the node is ready", func() bool { return !n.FetchStatus().Flags.Has(wire.FlagSyncing) })
}

// Exchange sends the node a request, and fails the test unless it answers.
func (n *Node) Exchange(request wire.Request, reply any) {
	n.mesh.t.Helper()
	RequireNoError(n.mesh.t, n.mesh.Requester.Endpoint.Exchange(n.mesh.t.Context(), n.Contact, request, reply))
}

// FetchStatus returns the status that the node shows its peers.
func (n *Node) FetchStatus() wire.Status {
	n.mesh.t.Helper()
	var reply wire.Nodes
	n.Exchange(new(wire.FindNodes), &reply)
	return reply.Status
}

// StoreRecords sends the node state and records, and fails the test unless it confirms all of them.
func (n *Node) StoreRecords(state *commitment.State, records ...*record.Record) {
	t := n.mesh.t
	t.Helper()
	result, err := n.mesh.Requester.Offer(t.Context(), n.Contact, state, NewItems(records...), true)
	RequireNoError(t, err)
	RequireEqual(t, "outcomes", result.Outcomes, slices.Repeat([]replication.Outcome{replication.OutcomeConfirmed}, len(records)))
}

// StoreRecordsBesideRepair is like StoreRecords, but repeats the offer while a neighbor's repair is sending one of the records.
func (n *Node) StoreRecordsBesideRepair(state *commitment.State, records ...*record.Record) {
	t := n.mesh.t
	t.Helper()
	WaitUntil(t, 30*time.Second, "every record is confirmed", func() bool {
		result, err := n.mesh.Requester.Offer(t.Context(), n.Contact, state, NewItems(records...), true)
		RequireNoError(t, err)
		if slices.Contains(result.Outcomes, replication.OutcomeDeclined) {
			t.Fatalf("the node declined a record: outcomes %v", result.Outcomes)
		}
		return slices.Equal(result.Outcomes, slices.Repeat([]replication.Outcome{replication.OutcomeConfirmed}, len(records)))
	})
}

// CountCopies returns, for each record, how many of the running nodes hold it within their radius.
func CountCopies(nodes []*Node, records ...*record.Record) []int {
	if limit := wire.MaxInventoryCount; len(records) > limit {
		return append(CountCopies(nodes, records[:limit]...), CountCopies(nodes, records[limit:]...)...)
	}
	inventory, copyCounts := new(wire.Inventory), make([]int, len(records))
	for _, counted := range records {
		inventory.Positions = append(inventory.Positions, counted.ID().Position())
	}
	for _, asked := range nodes {
		var reply wire.InventoryReply
		asked.Exchange(inventory, &reply)
		for index, isHeld := range reply.IsHeld {
			if isHeld {
				copyCounts[index]++
			}
		}
	}
	return copyCounts
}
