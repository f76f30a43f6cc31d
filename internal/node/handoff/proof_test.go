package handoff_test

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// Node 1 loses its records between its confirmation and its first heartbeat, and cannot take them again.
func TestLossAtConfirmerStopsDeletion(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(network.SavedCopies+1, heldRecordCount, 100)
		confirmer := nodes[1]
		confirmer.Stop()
		var hasLost atomic.Bool
		confirmer.Config.WrapHandler = func(next transport.Handler, _ ed25519.PrivateKey) transport.Handler {
			return testmesh.Script{OnRequest: func(request *transport.Request) {
				if challenge, isChallenge := request.Message.(*wire.Challenge); isChallenge && len(challenge.IDs) > 2 && !hasLost.Swap(true) {
					replier := request.Replier
					request.Replier = interceptedReplier{replier, func(message any) {
						packs, _ := filepath.Glob(filepath.Join(confirmer.Config.DataDirectory, "records", "pack-*"))
						for _, path := range packs {
							_ = os.Truncate(path, 0)
						}
						go func() {
							_, _ = replication.Challenge(t.Context(), mesh.Requester.Endpoint, confirmer.Contact, testmesh.NewItems(history.Records...))
							replier.Reply(message)
						}()
					}}
				}
				next.HandleRequest(request)
			}}
		}
		confirmer.Start()
		time.Sleep(30 * time.Second)
		err := drainNodes(t, nodes[:1], 0)
		testmesh.RequireEqual(t, "occurrence of the loss", hasLost.Load(), true)
		if count := len(nodes[0].ReadStoredRecords()); err == nil || count < heldRecordCount {
			t.Fatalf("the drain kept %d of %d records with error %v", count, heldRecordCount, err)
		}
	})
}

func TestOptionalTrimCollectsMarginOfProofs(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const nodeCount, expectedCount = 30, 12
		mesh.Config.TargetCopies = expectedCount
		nodes, history := mesh.StartNodes(nodeCount, nil), testmesh.NewLedger(t, mesh.Signers, 3, 3, 100)
		log := newConfirmationLog(t, mesh, 1)
		for _, holder := range nodes {
			holder.Stop()
			holder.Config.WrapHandler = log.wrapHandler
			holder.Start()
			holder.WaitUntilReady()
		}
		for _, holder := range nodes {
			holder.StoreRecords(history.State, history.Records...)
		}
		stored, _ := listDiskCopies(t, nodes)
		time.Sleep(4 * time.Minute)
		kept, _ := listDiskCopies(t, nodes)
		var proofCounts []int
		for key := range stored {
			if !kept[key] {
				proofCounts = append(proofCounts, log.takeConfirmerCount(key))
			}
		}
		if len(proofCounts) == 0 || slices.Min(proofCounts) < expectedCount {
			t.Errorf("the trims had %v proofs, expected at least %d each", proofCounts, expectedCount)
		}
	})
}
