//go:build linux

// Package fault tests real node processes against the faults that similar
// networks have reported. Each test builds its own mesh, in which it chooses the
// address, cap and behavior of every node. It needs Linux, where all of
// 127.0.0.0/8 is local.
package fault

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"

	// The tests build the executable themselves. This import makes "go test"
	// discard cached results when its sources change.
	_ "github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/history/source/sourceconfig"
	"github.com/nuvola-mesh/nuvola/internal/lab/byzantine"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/scenario"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const (
	// maxRunningNodes bounds the node processes of all parallel tests together.
	maxRunningNodes = 40
	defaultCap      = 100_000_000
)

var nodeBudget = semaphore.NewWeighted(maxRunningNodes)

func TestMain(m *testing.M) {
	// The tests mostly wait for timers, so nodeBudget limits them instead of the core count.
	harness.RunTests(m, maxRunningNodes)
}

// mesh is a network with one signer. Edit config and source before start.
type mesh struct {
	t         *testing.T
	directory string
	config    *network.Config
	source    sourceconfig.Config
	oracle    *oracle.Oracle
	nodes     []*member
	signer    *harness.Command
	// base has the mesh's own loopback /16 and its port.
	base netip.AddrPort
}

// createMesh returns a mesh of nodeCount stopped nodes, each in its own /24.
func createMesh(t *testing.T, nodeCount int) *mesh {
	requireNoError(t, nodeBudget.Acquire(t.Context(), int64(nodeCount)))
	t.Cleanup(func() { nodeBudget.Release(int64(nodeCount)) })
	m := &mesh{
		t: t, directory: t.TempDir(),
		config: &network.Config{ID: commitmenttest.GenerateHashes(rand.Uint64(), 1)[0], SubnetLimits: network.GetDefaultSubnetLimits()},
		source: sourceconfig.Config{Seed: 1, BlockCount: 40, BlockSize: 8000, LiveBlockSize: 3000},
		base:   netip.MustParseAddrPort(fmt.Sprintf("127.%d.0.0:%d", 1+rand.IntN(254), 10000+rand.IntN(22000))),
	}
	m.addSignerSet(0)
	for index := range nodeCount {
		m.nodes = append(m.nodes, m.createMember(index))
	}
	return m
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (m *mesh) getAddress(subnet, host int) netip.AddrPort {
	ip := m.base.Addr().As4()
	ip[2], ip[3] = byte(subnet), byte(host)
	return netip.AddrPortFrom(netip.AddrFrom4(ip), m.base.Port())
}

func (m *mesh) getNetworkFile() string { return filepath.Join(m.directory, devnet.NetworkFileName) }

func (m *mesh) getSignerDirectory(index int) string {
	return filepath.Join(m.directory, fmt.Sprint("signer-", index))
}

// issueLease gives the network file the next lease, for the last of its signer sets and rotations.
func (m *mesh) issueLease() {
	roots, policy := commitmenttest.NewSigners(1), m.config.Policy()
	next := lease.Propose(policy.WithoutLease(), commitment.PinnedTree{}, commitmenttest.DefaultExpiry).Lease
	next.Version = policy.GetLeaseVersion() + 1
	roots.SignLease(next)
	m.config.Roots = roots.Network.Roots
	m.config.Lease = next
}

// addSignerSet appends a set of one new signer, and leases it.
func (m *mesh) addSignerSet(fromSize uint64) {
	index := len(m.config.SignerSets)
	key, err := devnet.InitSignerDirectory(m.getSignerDirectory(index))
	requireNoError(m.t, err)
	m.config.SignerSets = append(m.config.SignerSets, commitment.SignerSet{FromSize: fromSize, Threshold: 1, Keys: []ed25519.PublicKey{key}})
	m.config.SignerURLs = append(m.config.SignerURLs, "http://"+m.getAddress(0, index+1).String())
	m.issueLease()
}

// startCommand starts a command of nuvola-lab on this network.
func (m *mesh) startCommand(name string, arguments ...string) *harness.Command {
	return harness.StartArgv(m.t, append([]string{harness.BuildExecutable(m.t, "nuvola-lab"), name, "--network", m.getNetworkFile()}, arguments...)...)
}

func (m *mesh) startSigner(index int) *harness.Command {
	return m.startCommand("signer", append(m.source.FormatArguments(), "--data-dir", m.getSignerDirectory(index), "--listen", m.getAddress(0, index+1).String())...)
}

// start starts the signer and the given nodes, which are also the bootnodes.
func (m *mesh) start(nodes []*member) {
	var err error
	m.oracle, err = oracle.Open(m.t.Context(), m.source)
	requireNoError(m.t, err)
	m.t.Cleanup(func() { m.oracle.Close() })
	m.config.Bootnodes = listBootnodes(nodes)
	m.startNodes(nodes)
	m.signer = m.startSigner(0)
}

// startNodes saves the network file, starts nodes, and waits until they know each other.
func (m *mesh) startNodes(nodes []*member) {
	requireNoError(m.t, m.config.Save(m.getNetworkFile()))
	for _, n := range nodes {
		n.start()
	}
	answering := selectMembers(nodes, func(n *member) bool { return n.behavior != byzantine.Mute })
	for _, n := range nodes {
		n.waitForPeers(len(answering) - 1)
	}
}

func listBootnodes(nodes []*member) (bootnodes []network.Bootnode) {
	for _, n := range nodes {
		bootnodes = append(bootnodes, network.Bootnode{PublicKey: n.PublicKey, Address: n.Address})
	}
	return bootnodes
}

func selectMembers(nodes []*member, matches func(*member) bool) []*member {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *member) bool { return !matches(n) })
}

// assignBehaviors makes the last nodes misbehave.
func (m *mesh) assignBehaviors(behaviors ...byzantine.Behavior) (honest, misbehaving []*member) {
	honestCount := len(m.nodes) - len(behaviors)
	for index, behavior := range behaviors {
		m.nodes[honestCount+index].behavior = behavior
	}
	return m.nodes[:honestCount], m.nodes[honestCount:]
}

// waitForExit requires that command exits with expectedCode, and returns its standard error.
func (m *mesh) waitForExit(command *harness.Command, expectedCode int) string {
	m.t.Helper()
	harness.WaitUntil(m.t, "the command exits", command.HasExited)
	result := command.Wait(m.t)
	if result.ExitCode != expectedCode {
		m.t.Fatalf("exit code is %d, expected %d:\n%s", result.ExitCode, expectedCode, result.Stderr)
	}
	return result.Stderr
}

// publishBlocks runs a bridge until the first count blocks are saved.
func (m *mesh) publishBlocks(count uint64) {
	m.t.Helper()
	m.waitForExit(m.startCommand("bridge", append(m.source.FormatArguments(), "--range", fmt.Sprint("0-", count-1))...), 0)
}

// startAndPublish starts nodes and publishes the whole static ledger.
func (m *mesh) startAndPublish(nodes []*member) {
	m.t.Helper()
	m.start(nodes)
	m.publishBlocks(m.source.BlockCount)
}

// startLiveLedger starts all nodes, and returns the bridge that follows a growing ledger.
func (m *mesh) startLiveLedger(blockInterval time.Duration) *harness.Command {
	harness.BuildExecutable(m.t, "nuvola-lab") // The ledger must not grow during the build.
	m.source.BlockInterval, m.source.FinalityDepth, m.source.StartTime = blockInterval, 8, time.Now().UTC().Truncate(time.Millisecond)
	m.start(m.nodes)
	return m.startCommand("bridge", m.source.FormatArguments()...)
}

func (m *mesh) readBlock(number uint64) ledger.Block {
	block, err := m.oracle.ReadBlock(m.t.Context(), number)
	requireNoError(m.t, err)
	return block
}

func (m *mesh) readHashes(count uint64) []ledger.Hash {
	_, hashes, err := m.oracle.ReadHashes(m.t.Context(), 0, int(count))
	requireNoError(m.t, err)
	return hashes
}

func (m *mesh) readBlockID(number uint64) content.ID {
	return content.BlockID(ledger.HashHeader(m.readBlock(number).Header))
}

func (m *mesh) findLargestBlock() (largest uint64) {
	for number := range m.source.BlockCount {
		if oracle.CountBytes(m.readBlock(number)) > oracle.CountBytes(m.readBlock(largest)) {
			largest = number
		}
	}
	return largest
}

func selectHolders(nodes []*member, id content.ID) []*member {
	return selectMembers(nodes, func(n *member) bool { return n.hasRecord(id) })
}

// countMinCopies returns the fewest copies that the disks of nodes have of the first blockCount blocks.
func (m *mesh) countMinCopies(nodes []*member, blockCount uint64) int {
	minCopies := len(nodes)
	for _, hash := range m.readHashes(blockCount) {
		minCopies = min(minCopies, len(selectHolders(nodes, content.BlockID(hash))))
	}
	return minCopies
}

func (m *mesh) waitForCopies(nodes []*member, blockCount uint64, copyCount int) {
	m.t.Helper()
	harness.WaitUntil(m.t, fmt.Sprintf("%d blocks are each on %d of %d nodes", blockCount, copyCount, len(nodes)), func() bool {
		return m.countMinCopies(nodes, blockCount) >= copyCount
	})
}

// assertSaved requires that the disks of nodes have 8 copies of every initial block now.
func (m *mesh) assertSaved(nodes []*member) {
	m.t.Helper()
	if copyCount := m.countMinCopies(nodes, m.source.BlockCount); copyCount < network.SavedCopies {
		m.t.Errorf("a block has %d copies, expected at least %d", copyCount, network.SavedCopies)
	}
}

func (m *mesh) compareDisks(nodes []*member) scenario.RecordComparison {
	var directories []string
	for _, n := range nodes {
		directories = append(directories, n.directory)
	}
	comparison, err := scenario.CompareRecords(m.t.Context(), m.oracle, directories)
	requireNoError(m.t, err)
	return comparison
}

func (m *mesh) assertDisksEqualSource(nodes []*member) {
	m.t.Helper()
	if comparison := m.compareDisks(nodes); comparison.RecordCount == 0 || len(comparison.Mismatches) > 0 {
		m.t.Errorf("of %d records, these differ from the source: %v", comparison.RecordCount, comparison.Mismatches)
	}
}
