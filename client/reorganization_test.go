package client_test

import (
	"errors"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// The blocks of a testmesh ledger have no parent links, like blocks of different forks.
func TestRangeOfPendingBlocksNeverMixesForks(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewLedger(t, mesh.Signers, 3, 3, 100)
		mesh.StartNodes(3, nil)[0].StoreRecords(mesh.Signers.BuildState(t, nil, history.Hashes), history.Records...)
		var errs []error
		for _, err := range newClient(t, mesh, client.Options{}).FetchRange(t.Context(), content.KindHeader, 0, 2) {
			errs = append(errs, err)
		}
		testmesh.RequireEqual(t, "result count", len(errs), 2)
		testmesh.RequireNoError(t, errs[0])
		testmesh.RequireError(t, errs[1], client.ErrUnavailable)
	})
}

// publishFork stores a chain on every node. Its blocks from forkNumber on are its own, and its last unconfirmedCount are unconfirmed.
func publishFork(t *testing.T, mesh *testmesh.Mesh, forkNumber, pendingCount, unconfirmedCount int) []ledger.Hash {
	const finalCount = 1
	committedCount := finalCount + pendingCount
	sizes := slices.Repeat([]int{100}, committedCount+unconfirmedCount)
	if forkNumber < len(sizes) {
		sizes[forkNumber]++
	}
	hashes, records := buildChain(t, sizes...)
	state := mesh.Signers.BuildState(t, hashes[:finalCount], hashes[finalCount:committedCount], hashes[committedCount:]...)
	for _, holder := range mesh.Nodes {
		holder.StoreRecords(state, records...)
	}
	return hashes
}

const noFork = 1000

func TestRangeYieldsNoBlockThatWasReplacedInItsQueue(t *testing.T) {
	for name, waitInLoop := range map[string]func(*testing.T, *client.Client){
		"another fetch sees the reorganization": func(t *testing.T, reader *client.Client) { testmesh.RequireNoError(t, fetchHeader(t, reader, 4)) },
		"the checkpoint ages":                   func(*testing.T, *client.Client) { time.Sleep(25 * time.Second) },
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			mesh.StartNodes(3, nil)
			publishFork(t, mesh, noFork, 4, 0)
			var actual, expected []ledger.Hash
			reader := newClient(t, mesh, client.Options{})
			// Block 5 does not exist when its first fetch ends.
			for piece, err := range reader.FetchRange(t.Context(), content.KindBlock, 0, 5) {
				testmesh.RequireNoError(t, err)
				if actual = append(actual, piece.Hash); piece.Number == 0 {
					time.Sleep(time.Second)
					expected = publishFork(t, mesh, 2, 5, 0)
					waitInLoop(t, reader)
				}
			}
			testmesh.RequireEqual(t, "hashes", actual, expected)
		})
	}
}

func TestRangeChecksTheParentOfTheFirstPendingBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewLedger(t, mesh.Signers, 2, 2, 100)
		mesh.StartNodes(3, nil)[0].StoreRecords(mesh.Signers.BuildState(t, history.Hashes[:1], history.Hashes[1:]), history.Records...)
		var lastErr error
		for _, err := range newClient(t, mesh, client.Options{}).FetchRange(t.Context(), content.KindHeader, 0, 1) {
			lastErr = err
		}
		testmesh.RequireError(t, lastErr, client.ErrUnavailable)
	})
}

func TestSubscriptionDeliversReplacementsBelowItsFirstHead(t *testing.T) {
	for name, unconfirmedCount := range map[string]int{"longer chain": 5, "shorter chain": 3} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			mesh.StartNodes(3, nil)
			expected := publishFork(t, mesh, noFork, 2, 4)[6:]
			readHead, stop := iter.Pull2(newClient(t, mesh, client.Options{Confirmations: new(uint64(0))}).SubscribeHeads(t.Context()))
			defer stop()
			for index := 0; index < len(expected); index++ {
				head, err, _ := readHead()
				testmesh.RequireNoError(t, err)
				if testmesh.RequireEqual(t, "head", head.Hash, expected[index]); index == 0 {
					expected = append(expected, publishFork(t, mesh, 4, 2, unconfirmedCount)[4:]...)
				}
			}
		})
	}
}

func TestReplayOfAFreshCheckpointHidesNothing(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.StartNodes(3, nil)
		publishFork(t, mesh, noFork, 2, 0)
		// The signers replace block 2 and add block 3, and every node withholds that checkpoint.
		expected, _ := buildChain(t, 100, 100, 101, 100)
		mesh.Signers.BuildState(t, expected[:1], expected[1:])
		reader := newClient(t, mesh, client.Options{})
		replaced, err := reader.Fetch(t.Context(), content.KindHeader, content.ByNumber(2))
		knownissue.ExpectFailure(t, "F93", func(t testing.TB) {
			if err == nil && replaced.Hash != expected[2] {
				t.Errorf("block 2 is %v, expected an error or %v", replaced.Hash, expected[2])
			}
		})
		_, err = reader.Fetch(t.Context(), content.KindHeader, content.ByHash(expected[3]))
		knownissue.ExpectFailure(t, "F93", func(t testing.TB) {
			if errors.Is(err, client.ErrNotFound) {
				t.Errorf("the error for block 3 is %v, expected no claim of absence", err)
			}
		})
	})
}
