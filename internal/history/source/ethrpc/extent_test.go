package ethrpc

import (
	"context"
	"errors"
	"math/big"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
)

// fakeNode is an in-memory endpoint with the methods that GetExtent calls.
type fakeNode struct {
	head, finalized       int64
	blockTime             time.Time
	syncStatus            any
	syncErr, finalizedErr error
	// nextDelay holds back one response.
	nextDelay time.Duration
	server    *rpc.Server
}

func (n *fakeNode) BlockNumber() hexutil.Uint64 { return hexutil.Uint64(n.head) }
func (n *fakeNode) Syncing() (any, error)       { return n.syncStatus, n.syncErr }

func (n *fakeNode) GetBlockByNumber(number rpc.BlockNumber, _ bool) (_ *types.Header, err error) {
	if number == rpc.FinalizedBlockNumber {
		number, err = rpc.BlockNumber(n.finalized), n.finalizedErr
	}
	return &types.Header{Number: big.NewInt(number.Int64()), Difficulty: new(big.Int), Time: uint64(n.blockTime.Unix())}, err
}

func (n *fakeNode) RoundTrip(request *http.Request) (*http.Response, error) {
	response, delay := httptest.NewRecorder(), n.nextDelay
	n.nextDelay = 0
	n.server.ServeHTTP(response, request)
	if !timing.Sleep(request.Context(), delay) {
		return nil, context.Cause(request.Context())
	}
	return response.Result(), nil
}

func runWithFakeNode(t *testing.T, test func(*testing.T, *fakeNode, *Source)) {
	synctest.Test(t, func(t *testing.T) {
		node := &fakeNode{head: 100, finalized: 40, blockTime: time.Now(), syncStatus: false, server: rpc.NewServer()}
		target, _ := parseEndpoint("http://127.0.0.1")
		target.transport.RegisterProtocol("http", node)
		sender, err := newCaller(t.Context(), target)
		if err := errors.Join(err, node.server.RegisterName("eth", node)); err != nil {
			t.Fatal(err)
		}
		test(t, node, &Source{caller: sender})
	})
}

func expectExtent(t *testing.T, opened *Source, blockCount uint64, isSyncing bool) {
	t.Helper()
	if extent, err := opened.GetExtent(t.Context()); err != nil || extent.BlockCount != blockCount || extent.IsSyncing != isSyncing {
		t.Fatalf("extent = %+v, %v, expected %d blocks and IsSyncing = %t", extent, err, blockCount, isSyncing)
	}
}

func TestFinalizedBlockAboveHeadKeepsItsNumber(t *testing.T) {
	runWithFakeNode(t, func(t *testing.T, node *fakeNode, opened *Source) {
		node.finalized = 115
		expectExtent(t, opened, 116, true)
	})
}

func TestSyncObjectCountsOnceHeadIsOld(t *testing.T) {
	runWithFakeNode(t, func(t *testing.T, node *fakeNode, opened *Source) {
		node.syncStatus = map[string]string{"currentBlock": "0x64", "highestBlock": "0x64"}
		expectExtent(t, opened, 101, false)
		time.Sleep(time.Minute)
		expectExtent(t, opened, 101, true)
	})
}

func TestFailedSyncProbeIsRepeated(t *testing.T) {
	runWithFakeNode(t, func(t *testing.T, node *fakeNode, opened *Source) {
		node.syncErr = errors.New("server is busy")
		if _, err := opened.GetExtent(t.Context()); !errors.Is(err, source.ErrTransient) {
			t.Fatalf("error = %v, expected ErrTransient", err)
		}
		node.syncErr = errors.New("method not allowed")
		expectExtent(t, opened, 101, false)
		node.syncStatus, node.syncErr = map[string]string{"highestBlock": "0x70"}, nil
		time.Sleep(2 * extentLifetime)
		expectExtent(t, opened, 101, true)
	})
}

func TestFailoverToServerWithoutOptionalMethods(t *testing.T) {
	runWithFakeNode(t, func(t *testing.T, node *fakeNode, opened *Source) {
		expectExtent(t, opened, 101, false)
		opened.hasHeaderMethod, node.syncErr = true, errors.New("method not allowed")
		if _, hashes, err := opened.ReadHashes(t.Context(), 50, 1); err != nil || len(hashes) != 1 {
			t.Errorf("read %d hashes without eth_getHeaderByNumber, error %v", len(hashes), err)
		}
		time.Sleep(2 * extentLifetime)
		expectExtent(t, opened, 101, false)
	})
}

func TestOnlyLastingRefusalMeansNoSyncStatus(t *testing.T) {
	runWithFakeNode(t, func(t *testing.T, node *fakeNode, opened *Source) {
		time.Sleep(time.Hour)
		node.syncErr = errors.New("not implemented")
		expectExtent(t, opened, 101, true)
		time.Sleep(refusalPeriod)
		expectExtent(t, opened, 101, false)
		node.syncErr = nil
		time.Sleep(2 * extentLifetime)
		expectExtent(t, opened, 101, false)
		node.syncErr, node.blockTime = errors.New("not implemented"), time.Now()
		time.Sleep(2 * extentLifetime)
		expectExtent(t, opened, 101, false)
	})
}

func TestRefusedSyncStatusEndsNoSync(t *testing.T) {
	runWithFakeNode(t, func(t *testing.T, node *fakeNode, opened *Source) {
		node.syncStatus = map[string]string{"highestBlock": "0x70"}
		expectExtent(t, opened, 101, true)
		time.Sleep(time.Hour)
		node.syncErr = errors.New("internal error")
		for range 2 {
			expectExtent(t, opened, 101, true)
			time.Sleep(2 * refusalPeriod)
		}
		node.syncErr = errors.New("method not allowed")
		expectExtent(t, opened, 101, true)
		time.Sleep(2 * extentLifetime)
		node.head, node.blockTime = 112, time.Now()
		expectExtent(t, opened, 113, false)
	})
}

func TestDelayedExtentIsNotCached(t *testing.T) {
	runWithFakeNode(t, func(t *testing.T, node *fakeNode, opened *Source) {
		node.nextDelay = pollTimeout - time.Second
		expectExtent(t, opened, 101, false)
		node.head++
		expectExtent(t, opened, 102, false)
	})
}

func TestPollAbandonsDeadConnectionEarly(t *testing.T) {
	runWithFakeNode(t, func(t *testing.T, node *fakeNode, opened *Source) {
		node.nextDelay = time.Hour
		startTime := time.Now()
		if expectExtent(t, opened, 101, false); time.Since(startTime) > 11*time.Second {
			t.Errorf("the poll took %v, expected at most 11 s", time.Since(startTime))
		}
	})
}

func TestMissingFinalizedBlockIsTransient(t *testing.T) {
	runWithFakeNode(t, func(t *testing.T, node *fakeNode, opened *Source) {
		node.finalizedErr = errors.New("finalized block not found")
		if _, err := opened.GetExtent(t.Context()); !errors.Is(err, source.ErrTransient) {
			t.Errorf("error = %v, expected ErrTransient", err)
		}
	})
}
