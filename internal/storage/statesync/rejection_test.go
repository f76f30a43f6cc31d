package statesync_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestOnlyStateThatContradictsItsCheckpointBansItsSender(t *testing.T) {
	hashes := commitmenttest.GenerateHashes(1, 100)
	for name, test := range map[string]struct {
		encodeDelta func(*commitmenttest.Signers) []byte
		isForged    bool
	}{
		"newer signer set": {encodeDelta: func(*commitmenttest.Signers) []byte {
			return commitmenttest.NewSigners(2).BuildDelta(hashes, nil).Encode()
		}},
		"newer format": {encodeDelta: func(signers *commitmenttest.Signers) []byte {
			const formatOffset = 2
			return slices.Replace(signers.BuildDelta(hashes, nil).Encode(), formatOffset, formatOffset+1, 0xff)
		}},
		"forged hash": {isForged: true, encodeDelta: func(signers *commitmenttest.Signers) []byte {
			delta := signers.BuildDelta(slices.Clone(hashes), nil)
			delta.Hashes[0][0]++
			return delta.Encode()
		}},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			var streamCount atomic.Int32
			tested, state := mesh.StartNodes(2, nil)[0], &wire.State{Delta: test.encodeDelta(mesh.Signers)}
			status := wire.Status{Flags: wire.FlagLeaving, Version: wire.Version{Size: uint64(len(hashes))}}
			sender := mesh.StartPeer(testmesh.Script{
				OnRequest: func(request *transport.Request) {
					switch request.Message.(type) {
					case *wire.Ping:
						request.Reply(&wire.Pong{Status: status})
					case *wire.FindNodes:
						request.Reply(&wire.Nodes{Status: status})
					case *wire.GetState:
						request.Reply(state)
					}
				},
				OnStream: func(_ wire.Request, stream transport.Stream) {
					if stream.RemoteAddress() == tested.Address {
						streamCount.Add(1)
					}
					_ = wire.WriteMessage(stream, state)
				},
			})
			for range 30 {
				testmesh.RequireNoError(t, sender.Endpoint.Exchange(t.Context(), tested.Contact, &wire.Ping{Sender: &sender.Contact, Status: status}, new(wire.Pong)))
				time.Sleep(10 * time.Second)
			}
			var referral wire.Nodes
			tested.Exchange(&wire.FindNodes{Count: wire.MaxNodeCount}, &referral)
			testmesh.RequireEqual(t, "ban of the sender", !slices.Contains(referral.Contacts, sender.Contact), test.isForged)
			testmesh.RequireEqual(t, "adopted version", referral.Status.Version, wire.Version{})
			testmesh.RequireEqual(t, "stream count", streamCount.Load(), 1)
		})
	}
}
