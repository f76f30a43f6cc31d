package client_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var indexSeedCount = flag.Int("index-seeds", 2, "number of seeds of the random faults of the index")

// watchingWallet stores what a subscription to frequentAddress reports, as the manual's example does.
type watchingWallet struct {
	mutex sync.Mutex
	// blocks is indexed by number.
	blocks      []*client.AddressBlock
	resumeBlock uint64
}

// startSession subscribes with a new client, and returns the function that ends the subscription.
func (w *watchingWallet) startSession(m *indexedMesh) (endSession func()) {
	reader := newClient(m.t, m.Mesh, client.Options{})
	ctx, cancel := context.WithCancel(m.t.Context())
	var session sync.WaitGroup
	session.Go(func() {
		for block, err := range reader.SubscribeAddress(ctx, frequentAddress, content.ByNumber(w.resumeBlock)) {
			w.mutex.Lock()
			if err == nil && block.Number > uint64(len(w.blocks)) {
				m.t.Errorf("block %d follows %d blocks", block.Number, len(w.blocks))
			} else if err == nil {
				requireAllPayments(m.t, block)
				w.blocks = append(w.blocks[:block.Number], block)
				w.resumeBlock = block.ResumeNumber
			}
			w.mutex.Unlock()
		}
	})
	return func() {
		cancel()
		session.Wait()
		reader.Close()
	}
}

// requireChain compares the wallet's blocks with the mesh's.
func (w *watchingWallet) requireChain(m *indexedMesh) {
	m.t.Helper()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	testmesh.RequireEqual(m.t, "block count", len(w.blocks), len(m.hashes))
	for _, block := range w.blocks {
		testmesh.RequireEqual(m.t, fmt.Sprint("hash of block ", block.Number), block.Hash, m.hashes[block.Number])
	}
}

// requireAllPayments checks that block has the transactions of frequentAddress that buildIndexedBlock creates.
func requireAllPayments(t *testing.T, block *client.AddressBlock) {
	expectedCount := 1
	if block.Number%10 == 0 {
		expectedCount = 40
	}
	if len(block.Transactions) != expectedCount {
		t.Errorf("block %d has %d transactions, expected %d", block.Number, len(block.Transactions), expectedCount)
	}
}

func TestResumedSubscriptionReplacesOrphans(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startIndexedMesh(t, mesh, 0)
		m.finalCount = 2
		m.publishIndexed(0, 6, 0)
		var wallet watchingWallet
		for fork := range uint64(2) {
			endSession := wallet.startSession(m)
			time.Sleep(10 * time.Second)
			endSession()
			wallet.requireChain(m)
			testmesh.RequireEqual(t, "resume block", wallet.resumeBlock, uint64(m.finalCount))
			// The replacements are final before the wallet returns.
			m.finalCount = len(m.hashes)
			m.publishIndexed(len(m.hashes)-2, 4, fork+1)
		}
	})
}

// answerWithFault withholds a bucket, forges it, or answers for another block or prefix, depending on faultIndex.
func (m *indexedMesh) answerWithFault(faultIndex int64, request *transport.Request, honest transport.Handler) bool {
	get := request.Message.(*wire.Get)
	key := get.Key()
	key.Index = get.GetItemIndex()
	edited := *request
	switch faultIndex {
	case 0:
		return true
	case 1:
		key.Index ^= 1
	case 2:
		key.Reference = content.ByNumber(0)
	case 3:
		edited.Replier = replyEditor{request.Replier, func(reply *wire.GetReply) {
			reply.Payload = reply.Payload[:len(reply.Payload)/2]
		}}
	case 4:
		time.AfterFunc(3*time.Second, func() { honest.HandleRequest(request) })
		return true
	default:
		return false
	}
	edited.Message = wire.NewGet(key)
	honest.HandleRequest(&edited)
	return true
}

// chainLog has every chain that has been published.
type chainLog struct {
	mutex  sync.Mutex
	chains [][]ledger.Hash
}

func (l *chainLog) addChain(hashes []ledger.Hash) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.chains = append(l.chains, slices.Clone(hashes))
}

// hasPrefix reports whether a published chain starts with hashes.
func (l *chainLog) hasPrefix(hashes []ledger.Hash) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.chains, func(chain []ledger.Hash) bool {
		return len(chain) >= len(hashes) && slices.Equal(chain[:len(hashes)], hashes)
	})
}

// listHistory returns the hashes of the blocks of a history of frequentAddress, or nil after an error.
func listHistory(ctx context.Context, t *testing.T, reader *client.Client) (hashes []ledger.Hash) {
	history, err := reader.FetchHistory(ctx, frequentAddress, 0, content.Latest())
	if err != nil {
		return nil
	}
	for _, block := range history.Blocks {
		requireAllPayments(t, &block)
		hashes = append(hashes, block.Hash)
	}
	if uint64(len(hashes)) != history.Last.Number+1 {
		t.Errorf("the history has %d blocks, and ends at block %d", len(hashes), history.Last.Number)
	}
	return hashes
}

func TestIndexUnderRandomFaults(t *testing.T) {
	for seed := range uint64(*indexSeedCount) {
		testmesh.RunSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T, mesh *testmesh.Mesh) {
			runRandomIndexFaults(startIndexedMesh(t, mesh, 0), rand.New(rand.NewPCG(seed, 480)), 1)
		})
	}
}

func TestIndexGivesNoWrongAnswerIfMostNodesForge(t *testing.T) {
	for seed := range uint64(*indexSeedCount) {
		testmesh.RunSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T, mesh *testmesh.Mesh) {
			runRandomIndexFaults(startIndexedMesh(t, mesh, 0), rand.New(rand.NewPCG(seed, 480)), 3)
		})
	}
}

// runRandomIndexFaults queries the index while blocks are replaced, roots are late, and nodes falsify buckets.
// With a forgerCount above 1, the nodes that a client has not banned are no quorum, so its queries may all fail.
func runRandomIndexFaults(m *indexedMesh, random *rand.Rand, forgerCount int) {
	t := m.t
	hasHonestQuorum := forgerCount == 1
	var faultIndexes [4]atomic.Int64
	m.intercept = func(nodeIndex int, request *transport.Request, honest transport.Handler) bool {
		return m.answerWithFault(faultIndexes[nodeIndex].Load(), request, honest)
	}
	var log chainLog
	m.finalCount = 10
	m.publishIndexed(0, 18, 0)
	log.addChain(m.hashes)
	var wallet watchingWallet
	endSession := wallet.startSession(m)
	reader := newClient(t, m.Mesh, client.Options{})
	var queries sync.WaitGroup
	var histories [15][]ledger.Hash
	for step := range histories {
		for nodeIndex := range forgerCount {
			faultIndexes[nodeIndex].Store(random.Int64N(5))
		}
		for nodeIndex := forgerCount; nodeIndex < len(faultIndexes); nodeIndex++ {
			faultIndexes[nodeIndex].Store(4 * random.Int64N(4))
		}
		finalHash := m.getHash(random.IntN(m.finalCount), 2)
		queries.Go(func() { histories[step] = listHistory(t.Context(), t, reader) })
		queries.Go(func() {
			if _, err := reader.FindTransaction(t.Context(), finalHash); errors.Is(err, client.ErrNotYetAvailable) {
				t.Errorf("a final transaction is reported as absent: %v", err)
			}
		})
		time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
		first := max(m.finalCount, len(m.hashes)-random.IntN(2)*random.IntN(6))
		count := 1 + random.IntN(4)
		m.finalCount = max(m.finalCount, first-random.IntN(8))
		m.publishBlocks(first, count, uint64(step+1))
		log.addChain(m.hashes)
		time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
		m.publishRoots(first, first+count, m.Nodes...)
		if random.IntN(4) == 0 {
			endSession()
			endSession = wallet.startSession(m)
		}
		time.Sleep(time.Duration(random.IntN(6000)) * time.Millisecond)
	}
	for nodeIndex := range faultIndexes {
		faultIndexes[nodeIndex].Store(-1)
	}
	queries.Wait()
	listCount := 0
	for step, hashes := range histories {
		if listCount += min(len(hashes), 1); !log.hasPrefix(hashes) {
			t.Errorf("the history of step %d mixes the blocks of several chains", step)
		}
	}
	if t.Logf("%d of %d histories succeeded", listCount, len(histories)); listCount == 0 && hasHonestQuorum {
		t.Error("no history succeeded")
	}
	// The final chain is the longest, so that it replaces every orphan.
	for range 6 {
		m.publishIndexed(len(m.hashes), 3, 0)
		time.Sleep(5 * time.Second)
	}
	if !hasHonestQuorum {
		// A new client has no bans, so what the wallet has stored must lead to the mesh's chain.
		endSession()
		endSession = wallet.startSession(m)
		time.Sleep(10 * time.Second)
		reader = newClient(t, m.Mesh, client.Options{})
	}
	wallet.requireChain(m)
	endSession()
	m.requireHistory(reader, frequentAddress, 0)
}
