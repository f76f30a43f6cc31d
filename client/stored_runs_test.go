package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const lastStoredNumber = storedBlockCount - 1

// requireUnavailable fails for a result that a caller could take for a proven absence.
func requireUnavailable(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrNotYetAvailable) {
		t.Fatalf("error is %v, expected only %v", err, client.ErrUnavailable)
	}
}

func TestStoredRunsEqualAScan(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startStoredMesh(t, mesh)
		m.addFillerEntries()
		// The fingerprints of two hashes collide with that of the first transaction of block 0.
		for _, hash := range []ledger.Hash{{1}, m.getHash(sparsePeriod, 2)} {
			m.entries = append(m.entries, index.NewEntry(index.ComputeFingerprint(hash[:]), index.Position{}))
		}
		m.storeRuns(largeRun, smallRun)
		reader := m.newReader()
		colliding := indextest.CollidingAddresses
		for _, address := range []common.Address{frequentAddress, rareAddress, colliding[0], colliding[1], {9}} {
			testmesh.RequireNoError(t, m.checkHistory(reader, address, 0, lastStoredNumber))
		}
		for _, bounds := range [][2]uint64{{1, 2 * sparsePeriod}, {busyNumber, busyNumber}, {4095, denseStart}} {
			testmesh.RequireNoError(t, m.checkHistory(reader, frequentAddress, bounds[0], bounds[1]))
		}
		for _, number := range []int{0, sparsePeriod, denseStart, lastStoredNumber} {
			m.requireTransaction(reader, number, 2)
		}
		_, err := reader.FindTransaction(t.Context(), ledger.Hash{1})
		testmesh.RequireError(t, err, client.ErrTransactionNotFound)
		m.requestCount.Store(0)
		_, err = reader.FindTransaction(t.Context(), ledger.Hash{1})
		testmesh.RequireError(t, err, client.ErrTransactionNotFound)
		testmesh.RequireEqual(t, "bucket requests of a repeated query", m.requestCount.Load(), 0)
		testmesh.RequireEqual(t, "rejected count", reader.GetStats().RejectedCount, 0)

		piece, err := m.newReader().WaitForTransaction(t.Context(), m.getHash(sparsePeriod, 0), 1)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "block number", piece.Number, sparsePeriod)
	})
}

func TestAddressInEveryBlockIsPaged(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startStoredMesh(t, mesh)
		m.addEveryBlockEntries(client.MaxHistoryLength/4096 + 1)
		m.storeRuns(largeRun)
		reader := m.newReader()
		listBlocks := func(first, last uint64) ([]client.CandidateBlock, error) {
			return reader.ListCandidateBlocks(
				t.Context(), []common.Address{everyBlockAddress}, first, content.ByNumber(last))
		}
		const first, last = sparsePeriod - 40, sparsePeriod
		blocks, err := listBlocks(first, last)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "block count", len(blocks), last-first+1)
		testmesh.RequireEqual(t, "first block", blocks[0].Number, first)
		if count := m.requestCount.Load(); count > 30 {
			t.Errorf("%d blocks took %d requests, expected at most 30", len(blocks), count)
		}
		blocks, err = listBlocks(0, 10*sparsePeriod)
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "block count", len(blocks), 10*sparsePeriod+1)
		m.storeRuns(smallRun)
		_, err = listBlocks(0, denseStart)
		testmesh.RequireError(t, err, client.ErrTooManyTransactions)
	})
}

func TestLostPageIsReplacedBySmallerRunsOrIsAnError(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startStoredMesh(t, mesh)
		children := largeRun.ListChildren()
		m.storeRuns(children[:15]...)
		for _, run := range []index.RunID{children[15], largeRun, smallRun} {
			testmesh.AnnounceRun(m.Nodes, m.buildRun(run).Root)
		}
		reader := m.newReader()
		testmesh.RequireNoError(t, m.checkHistory(reader, frequentAddress, 0, 9*sparsePeriod))
		testmesh.RequireNoError(t, m.checkHistory(reader, frequentAddress, denseStart, lastStoredNumber))
		m.requireTransaction(reader, sparsePeriod, 1)
		// The last child has lost its page too, and its first blocks are not among the recent ones.
		requireUnavailable(t, m.checkHistory(reader, frequentAddress, 0, 10*sparsePeriod))
		_, err := reader.FindTransaction(t.Context(), ledger.Hash{1})
		requireUnavailable(t, err)
	})
}

func TestRangeWithoutARunIsUnavailable(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startStoredMesh(t, mesh)
		children := largeRun.ListChildren()
		m.storeRuns(slices.Concat(children[:1], children[2:], []index.RunID{smallRun})...)
		reader := m.newReader()
		testmesh.RequireError(t, m.checkHistory(reader, rareAddress, 0, lastStoredNumber), client.ErrOutsideIndex)
		testmesh.RequireNoError(t, m.checkHistory(reader, rareAddress, 512, lastStoredNumber))
		m.requireTransaction(reader, 0, 1)
		for _, hash := range []ledger.Hash{{1}, m.getHash(sparsePeriod, 0)} {
			_, err := reader.FindTransaction(t.Context(), hash)
			requireUnavailable(t, err)
		}
		m.storeRuns(children[1])
		testmesh.RequireNoError(t, m.checkHistory(reader, rareAddress, 0, lastStoredNumber))
	})
}

// listStoredFaults returns the ways in which a node can answer a GetBucket or a ListRuns falsely.
func (m *storedMesh) listStoredFaults() map[string]func(*transport.Request) {
	honest := m.buildRun(largeRun)
	empty := indextest.BuildRunOfEntries(m.t, commitmenttest.NewSigners(7), *honest.Root, nil)
	emptyProof := empty.ProveBucket(m.t, index.BucketRequest{})
	answer := func(bucket *wire.BucketReply, roots ...[]byte) func(*transport.Request) {
		return func(request *transport.Request) {
			if _, isList := request.Message.(*wire.ListRuns); isList {
				request.Reply(&wire.Runs{Encoded: roots})
			} else {
				request.Reply(bucket)
			}
		}
	}
	// This proof is valid, but its prefix has no address of the tests.
	otherProof := honest.ProveBucket(m.t, index.NewBucketRequest(honest.Root, index.Fingerprint{}))
	invented := wire.BucketReply{Contacts: slices.Repeat([]wire.Contact{m.Nodes[0].Contact}, 6)}
	for offset := range invented.Contacts {
		invented.Contacts[offset] = wire.NewContact([32]byte{9, byte(offset)}, m.Nodes[0].Address)
	}
	return map[string]func(*transport.Request){
		"silence":           func(*transport.Request) {},
		"busy":              func(request *transport.Request) { request.ReplyBusy() },
		"invented contacts": answer(&invented, honest.Root.Encode()),
		"empty run":         answer(&wire.BucketReply{Proof: emptyProof}, empty.Root.Encode()),
		"other bucket":      answer(&wire.BucketReply{Proof: otherProof}, honest.Root.Encode()),
	}
}

func TestFaultyNodesCannotShortenAStoredHistory(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startStoredMesh(t, mesh)
		m.addFillerEntries()
		m.storeRuns(largeRun, smallRun)
		const last = 2 * sparsePeriod
		for name, misbehave := range m.listStoredFaults() {
			var faultyCount atomic.Int64
			m.setHandler(func(nodeIndex int, request *transport.Request, _ transport.Handler) bool {
				isFaulty := int64(nodeIndex) < faultyCount.Load()
				if isFaulty {
					misbehave(request)
				}
				return isFaulty
			})
			faultyCount.Store(int64(len(m.Nodes) - 1))
			m.renewCheckpoint()
			if err := m.checkHistory(m.newReader(), frequentAddress, 0, last); err != nil {
				t.Errorf("%s on all nodes but one: %v", name, err)
			}
			faultyCount.Add(1)
			requireUnavailable(t, m.checkHistory(m.newReader(), frequentAddress, 0, last))
			_, err := m.newReader().FindTransaction(t.Context(), m.getHash(sparsePeriod, 0))
			requireUnavailable(t, err)
		}
	})
}

func (m *storedMesh) renewCheckpoint() { m.publishBlocks(len(m.hashes), 0, 0) }

func TestBusyHoldersCauseNoReadsOfSmallerRuns(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startStoredMesh(t, mesh)
		m.storeRuns(append(largeRun.ListChildren(), largeRun)...)
		pageID := content.PageID(m.buildRun(largeRun).Root, index.Prefix{})
		m.setHandler(func(nodeIndex int, request *transport.Request, _ transport.Handler) bool {
			switch message, isGet := request.Message.(*wire.GetBucket); {
			case !isGet:
				return false
			case message.PageID != pageID:
				t.Error("the client read a smaller run")
			case nodeIndex < 2:
				request.ReplyBusy()
			default:
				request.Reply(new(wire.BucketReply))
			}
			return true
		})
		requireUnavailable(t, m.checkHistory(m.newReader(), rareAddress, 0, sparsePeriod))
		// That is 5 nodes, 9 tokens, and 2 after each backoff.
		if count := m.requestCount.Load(); count > 32 {
			t.Errorf("the client sent %d requests, expected at most 32", count)
		}
	})
}

func TestStoredRootsOfRetiredSignersAreNotUsed(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startStoredMesh(t, mesh)
		// The lease proves every block of the range, so only the index needs the signers.
		m.signers = m.signers.Renew(m.hashes[:m.finalCount], commitmenttest.DefaultExpiry)
		mesh.Config.Lease = m.signers.Network.Lease
		mesh.PublishLease(m.signers.Network.Lease)
		m.storeRuns(largeRun)
		returning := m.newReader()
		testmesh.RequireNoError(t, m.checkHistory(returning, rareAddress, 0, sparsePeriod))

		forged := indextest.BuildRunOfEntries(t, m.signers, *m.buildRun(largeRun).Root, nil)
		m.signers = m.signers.Rotate(2)
		mesh.PublishLease(m.signers.Network.Lease)
		m.renewCheckpoint()
		forgedProof := forged.ProveBucket(t, index.BucketRequest{})
		m.setHandler(func(_ int, request *transport.Request, _ transport.Handler) bool {
			if _, isList := request.Message.(*wire.ListRuns); isList {
				request.Reply(&wire.Runs{Encoded: [][]byte{forged.Root.Encode()}})
			} else {
				request.Reply(&wire.BucketReply{Proof: forgedProof})
			}
			return true
		})
		requireUnavailable(t, m.checkHistory(m.newReader(), rareAddress, 0, sparsePeriod))
		_, err := returning.FetchCheckpoint(t.Context())
		testmesh.RequireNoError(t, err)
		requireUnavailable(t, m.checkHistory(returning, rareAddress, 0, sparsePeriod))

		m.setHandler(nil)
		m.storeRuns(largeRun)
		testmesh.RequireNoError(t, m.checkHistory(returning, rareAddress, 0, sparsePeriod))
	})
}

func TestSubscriptionCatchesUpThroughStoredRuns(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startStoredMesh(t, mesh)
		m.storeRuns(largeRun, smallRun)
		// Only even blocks touch the address, so the first block is empty.
		const first = sparsePeriod
		address := indextest.CollidingAddresses[0]
		var blocks []client.AddressBlock
		for block, err := range m.newReader().SubscribeAddress(t.Context(), address, content.ByNumber(first)) {
			testmesh.RequireNoError(t, err)
			if blocks = append(blocks, *block); block.Number == lastStoredNumber {
				break
			}
		}
		testmesh.RequireEqual(t, "first block", blocks[0].Number, first)
		testmesh.RequireEqual(t, "resume number", blocks[len(blocks)-1].ResumeNumber, storedFinalCount)
		testmesh.RequireEqual(t, "positions", m.listPositions(blocks), m.scanRange(address, first, lastStoredNumber))
	})
}

func TestSuspendedSubscriptionCatchesUp(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startEmptyStoredMesh(t, mesh)
		m.finalCount = 1
		m.publishIndexed(0, 3, 0)
		var blocks []client.AddressBlock
		for block, err := range m.newReader().SubscribeAddress(t.Context(), frequentAddress, content.ByNumber(0)) {
			testmesh.RequireNoError(t, err)
			isReplaced := func(stored client.AddressBlock) bool { return stored.Number >= block.Number }
			if blocks = append(slices.DeleteFunc(blocks, isReplaced), *block); block.Number == lastStoredNumber {
				break
			}
			if block.Number == 2 {
				m.publishLedger() // It replaces block 2.
				m.storeRuns(largeRun, smallRun)
			}
		}
		expected := m.scanRange(frequentAddress, 0, lastStoredNumber)
		testmesh.RequireEqual(t, "positions", m.listPositions(blocks), expected)
	})
}

func TestStoredRunsUnderRandomFaults(t *testing.T) {
	for seed := range uint64(2) {
		testmesh.RunSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T, mesh *testmesh.Mesh) {
			m := startStoredMesh(t, mesh)
			m.addFillerEntries()
			m.storeRuns(append(largeRun.ListChildren(), largeRun, smallRun)...)
			faults := m.listStoredFaults()
			names := []string{"silence", "busy", "invented contacts", "empty run", "other bucket"}
			random := rand.New(rand.NewPCG(seed, 1))
			successCount := 0
			for round := range 12 {
				// Node 0 forges, and the others leave half of the requests without a result.
				var requestCount atomic.Uint64
				m.setHandler(func(nodeIndex int, request *transport.Request, _ transport.Handler) bool {
					draw := rand.New(rand.NewPCG(seed<<8|uint64(round), requestCount.Add(1))).IntN(6)
					isFaulty := draw < 3 || nodeIndex == 0 && draw < len(names)
					if isFaulty {
						faults[names[draw]](request)
					}
					return isFaulty
				})
				m.publishIndexed(storedFinalCount, 4, uint64(round+1))
				hasOnlyHash := func(block ledger.Block) bool { return block.Header == nil }
				m.scan = indextest.ScanBlocks(t, slices.DeleteFunc(slices.Clone(m.blocks), hasOnlyHash)...)
				time.Sleep(time.Second)
				reader := m.newReader()
				historyErr := m.checkHistory(reader, frequentAddress, random.Uint64N(4096), lastStoredNumber)
				number := random.IntN(11) * sparsePeriod
				piece, findErr := reader.FindTransaction(t.Context(), m.getHash(number, 1))
				if findErr == nil {
					testmesh.RequireEqual(t, "block hash", piece.Hash, m.hashes[number])
				}
				for _, err := range []error{historyErr, findErr} {
					if err == nil {
						successCount++
					} else {
						requireUnavailable(t, err)
					}
				}
			}
			if t.Logf("%d of 24 queries succeeded", successCount); successCount < 12 {
				t.Error("expected at least half")
			}
		})
	}
}
