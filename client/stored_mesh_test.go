package client_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// The ledger of a storedMesh has one run of 4,096 blocks, one of 256, and 8 further blocks of which 4 are final.
const (
	storedBlockCount = 4096 + 256 + 8
	storedFinalCount = storedBlockCount - 4
	// Every sparsePeriod-th block exists, as do block 1 and all from denseStart on. The others have only a hash.
	sparsePeriod = 399
	denseStart   = storedBlockCount - 12
	// busyNumber has so many transactions of frequentAddress that its bucket has several parts.
	busyNumber = 3 * sparsePeriod
)

var (
	largeRun = index.RunID{Level: 12}
	smallRun = index.RunID{Level: 8, FirstNumber: 4096}
	// everyBlockAddress has everyBlockCount entries in each block of largeRun, but no transaction that exists.
	everyBlockAddress = common.Address{5}
)

// storedMesh is 5 nodes that hold every block of a ledger, and the pages that a test stores.
type storedMesh struct {
	*indexedMesh
	scan indextest.Scan
	// entries are those of all blocks. A test may add some before it builds a run.
	entries []index.Entry

	mutex sync.Mutex
	// handle, if set, reports whether it has handled a GetBucket or a ListRuns.
	handle       func(nodeIndex int, request *transport.Request, honest transport.Handler) bool
	requestCount atomic.Int64
}

func startStoredMesh(t *testing.T, mesh *testmesh.Mesh) *storedMesh {
	m := startEmptyStoredMesh(t, mesh)
	m.publishLedger()
	return m
}

func startEmptyStoredMesh(t *testing.T, mesh *testmesh.Mesh) *storedMesh {
	m := &storedMesh{indexedMesh: &indexedMesh{Mesh: mesh, t: t, signers: mesh.Signers}}
	mesh.Config.TransactionIndex = new(network.TransactionIndex)
	nodeCount := 0
	mesh.StartNodes(5, func(config *node.Config) {
		nodeIndex := nodeCount
		nodeCount++
		config.WrapHandler = func(honest transport.Handler, _ ed25519.PrivateKey) transport.Handler {
			return testmesh.Script{OnStream: honest.HandleStream, OnRequest: func(request *transport.Request) {
				if !m.handleRequest(nodeIndex, request, honest) {
					honest.HandleRequest(request)
				}
			}}
		}
	})
	return m
}

func (m *storedMesh) handleRequest(nodeIndex int, request *transport.Request, honest transport.Handler) bool {
	switch request.Message.(type) {
	case *wire.GetBucket:
		m.requestCount.Add(1)
	case *wire.ListRuns:
	default:
		return false
	}
	m.mutex.Lock()
	handle := m.handle
	m.mutex.Unlock()
	return handle != nil && handle(nodeIndex, request, honest)
}

func (m *storedMesh) setHandler(handle func(int, *transport.Request, transport.Handler) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.handle = handle
}

func (m *storedMesh) publishLedger() {
	m.finalCount = storedFinalCount
	m.hashes = commitmenttest.GenerateHashes(1, storedBlockCount)
	m.blocks = make([]ledger.Block, storedBlockCount)
	var numbers []int
	var blocks []ledger.Block
	for number := range storedBlockCount {
		if number%sparsePeriod != 0 && number != 1 && number < denseStart {
			continue
		}
		var recipients []*common.Address
		if number == busyNumber {
			recipients = slices.Repeat([]*common.Address{&frequentAddress}, 700)
		}
		m.blocks[number] = buildIndexedBlock(m.t, number, 0, recipients...)
		m.hashes[number] = ledger.HashHeader(m.blocks[number].Header)
		entries, _ := indextest.BuildRun(m.t, uint64(number), m.blocks[number]).ReadEntries(index.Prefix{})
		m.entries = append(m.entries, entries...)
		numbers = append(numbers, number)
		blocks = append(blocks, m.blocks[number])
	}
	m.scan = indextest.ScanBlocks(m.t, blocks...)
	var records []*record.Record
	for _, number := range numbers {
		var tileProof []ledger.Hash
		if start := number - number%commitment.TileSize; start+commitment.TileSize <= m.finalCount {
			tileProof = commitment.ProveInTile(m.hashes[start:start+commitment.TileSize], number-start)
		}
		records = append(records, record.FromBlock(uint64(number), m.blocks[number], tileProof))
	}
	state := m.signers.BuildState(m.t, m.hashes[:m.finalCount], m.hashes[m.finalCount:])
	for _, holder := range m.Nodes {
		holder.StoreRecordsBesideRepair(state, records...)
	}
	m.publishRoots(denseStart, storedBlockCount, m.Nodes...)
}

// addFillerEntries gives largeRun several pages.
func (m *storedMesh) addFillerEntries() {
	for count := range uint64(20_000) {
		fingerprint := index.ComputeFingerprint(binary.BigEndian.AppendUint64(nil, count))
		m.entries = append(m.entries, index.NewEntry(fingerprint, index.Position{BlockNumber: count % 4096}))
	}
}

// addEveryBlockEntries adds count entries of everyBlockAddress to each block of largeRun.
func (m *storedMesh) addEveryBlockEntries(count uint64) {
	fingerprint := index.ComputeFingerprint(everyBlockAddress[:])
	for offset := range count * largeRun.GetEndNumber() {
		position := index.Position{BlockNumber: offset / count, TransactionIndex: offset % count}
		m.entries = append(m.entries, index.NewEntry(fingerprint, position))
	}
}

func (m *storedMesh) buildRun(run index.RunID) indextest.StoredRun {
	root := commitment.RunRoot{Level: run.Level, FirstNumber: run.FirstNumber, LastHash: m.hashes[run.GetEndNumber()-1]}
	entries := slices.DeleteFunc(slices.Clone(m.entries), func(entry index.Entry) bool {
		number := entry.GetPosition().BlockNumber
		return number < run.FirstNumber || number >= run.GetEndNumber()
	})
	return indextest.BuildRunOfEntries(m.t, m.signers, root, entries)
}

// storeRuns stores all pages of runs, and announces them.
func (m *storedMesh) storeRuns(runs ...index.RunID) {
	for _, run := range runs {
		built := m.buildRun(run)
		testmesh.StorePages(m.Nodes, built.Pages...)
		testmesh.AnnounceRun(m.Nodes, built.Root)
	}
}

// checkHistory compares the history of address from first to last with the scan, unless it is an error.
func (m *storedMesh) checkHistory(reader *client.Client, address common.Address, first, last uint64) error {
	m.t.Helper()
	history, err := reader.FetchHistory(m.t.Context(), address, first, content.ByNumber(last))
	if err != nil {
		return err
	}
	testmesh.RequireEqual(m.t, "positions", m.listPositions(history.Blocks), m.scanRange(address, first, last))
	return nil
}

func (m *storedMesh) listPositions(blocks []client.AddressBlock) (positions []index.Position) {
	for _, block := range blocks {
		testmesh.RequireEqual(m.t, "block hash", block.Hash, m.hashes[block.Number])
		for _, listed := range block.Transactions {
			position := index.Position{BlockNumber: block.Number, TransactionIndex: listed.Index}
			testmesh.RequireEqual(m.t, "position of the hash", m.scan.Hashes[listed.Transaction.Hash()], position)
			positions = append(positions, position)
		}
	}
	return positions
}

func (m *storedMesh) scanRange(address common.Address, first, last uint64) (positions []index.Position) {
	for _, position := range m.scan.Addresses[address] {
		if position.BlockNumber >= first && position.BlockNumber <= last {
			positions = append(positions, position)
		}
	}
	return positions
}

func (m *storedMesh) newReader() *client.Client { return newClient(m.t, m.Mesh, client.Options{}) }
