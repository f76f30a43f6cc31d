package replication_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestSmallIncompleteOffersDoNotEndLargeTransfer(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const subnetCount, streamsPerSubnet = 4, 17
		holder, history := mesh.StartNodes(2, nil)[0], testmesh.NewLedger(t, mesh.Signers, 1, 1, 3*replication.MaxBatchSize/2)
		partialState := make([]byte, replication.MaxBatchSize-1)
		binary.BigEndian.PutUint32(partialState, wire.MaxStateSize)
		for range subnetCount {
			peer := mesh.StartPeer(testmesh.Script{})
			for range streamsPerSubnet {
				stream, err := peer.Streams.Open(t.Context(), holder.Contact, &wire.Offer{Version: wire.NewVersion(history.State.Version())})
				testmesh.RequireNoError(t, err)
				defer stream.Close()
				_, err = stream.Write(partialState)
				testmesh.RequireNoError(t, err)
			}
		}
		time.Sleep(100 * time.Millisecond)
		holder.StoreRecords(history.State, history.Records...)
	})
}
