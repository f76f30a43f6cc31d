package repair_test

import (
	"crypto/ed25519"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// A real collision takes 2^40 hashes, so the second record is written to the store directly.
func TestRecordIsOfferedToHolderOfAnotherAtItsPosition(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var offeredIDs sync.Map
		nodes := mesh.StartNodes(2, func(config *node.Config) {
			config.WrapHandler = func(next transport.Handler, _ ed25519.PrivateKey) transport.Handler {
				return testmesh.Script{OnRequest: next.HandleRequest, OnStream: func(request wire.Request, stream transport.Stream) {
					if offer, isOffer := request.(*wire.Offer); isOffer {
						for _, item := range offer.Items {
							offeredIDs.Store(item.ID, true)
						}
					}
					next.HandleStream(request, stream)
				}}
			}
		})
		history := testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
		for _, holder := range nodes {
			holder.StoreRecords(history.State, history.Records...)
		}
		nodes[0].Stop()
		opened, err := store.Open(store.Options{Directory: nodes[0].Config.DataDirectory, NetworkID: mesh.Config.ID, Cap: testmesh.DefaultCap})
		testmesh.RequireNoError(t, err)
		collidingID := history.Records[0].ID()
		collidingID[len(collidingID)-1]++
		testmesh.RequireNoError(t, opened.Put([]store.Record{{ID: collidingID, Data: history.Records[0].Encode()}})[0])
		testmesh.RequireNoError(t, opened.Close())
		nodes[0].Start()
		testmesh.WaitUntil(t, time.Minute, "the second record is offered", func() bool {
			_, isOffered := offeredIDs.Load(collidingID)
			return isOffered
		})
	})
}
