package statesync_test

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestSlowStreamsDoNotStopGossip(t *testing.T) {
	for name, test := range map[string]struct {
		hostFormat                string
		slowPeerCount, finalCount int
		streamDuration            time.Duration
	}{
		"one peer":         {"203.0.113.%d", 1, 100, time.Hour},
		"one subnet":       {"203.0.113.%d", 10, 100, time.Hour},
		"many subnets":     {"203.0.%d.1", 10, 11, time.Hour},
		"repeated streams": {"203.0.%d.1", 10, 11, 10 * time.Second},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			hashes, table := commitmenttest.GenerateHashes(1, test.finalCount), mesh.NewTable()
			keeper := mesh.OpenArchive(store.MinCap, mesh.Signers.BuildState(t, hashes[:10], nil)).Keeper
			syncer := statesync.NewSyncer(keeper, mesh.Requester.Endpoint, mesh.Requester.Streams, table, func(wire.Contact, error) {})
			go syncer.Run(t.Context())
			var slowPeers []wire.Contact
			for index := range test.slowPeerCount {
				peer := mesh.StartPeerAt(netip.MustParseAddr(fmt.Sprintf(test.hostFormat, index+1)), testmesh.Script{OnStream: func(_ wire.Request, stream transport.Stream) {
					_ = stream.SetDeadline(time.Now().Add(test.streamDuration))
					_, err := stream.Write(binary.BigEndian.AppendUint32(nil, wire.MaxStateSize))
					for err == nil && timing.Sleep(t.Context(), time.Second) {
						_, err = stream.Write(make([]byte, 8<<10))
					}
				}})
				slowPeers = append(slowPeers, peer.Contact)
			}
			for range 9 {
				for _, peer := range slowPeers {
					syncer.ObserveStatus(peer, &wire.Status{Version: wire.Version{Size: commitment.MaxSize}})
				}
				time.Sleep(6 * time.Second)
			}

			state := mesh.Signers.BuildState(t, hashes, nil)
			reply := &wire.State{Delta: state.BuildDelta(10).Encode()}
			honest := testmesh.NewReplyScript(reply)
			honest.OnStream = func(_ wire.Request, stream transport.Stream) { _ = wire.WriteMessage(stream, reply) }
			syncer.ObserveStatus(
				mesh.StartPeer(honest).Contact,
				&wire.Status{Version: wire.NewVersion(state.Version())},
			)
			time.Sleep(3 * time.Second)
			testmesh.RequireEqual(t, "version", keeper.GetState().Version(), state.Version())
		})
	}
}
