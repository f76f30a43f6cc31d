package statesync_test

import (
	"crypto/ed25519"
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// slowReaderHandler delays every write to one peer, as that peer can by reading a large shard slowly.
type slowReaderHandler struct {
	transport.Handler
	slowAddress netip.AddrPort
}

type slowStream struct{ transport.Stream }

const slowWriteTime = 4 * time.Second

func (s slowStream) Write(data []byte) (int, error) {
	time.Sleep(slowWriteTime)
	return s.Stream.Write(data)
}

func (h slowReaderHandler) HandleStream(request wire.Request, stream transport.Stream) {
	if stream.RemoteAddress() == h.slowAddress {
		stream = slowStream{stream}
	}
	h.Handler.HandleStream(request, stream)
}

func TestOnePeerCannotHoldAllShardUploads(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		slowPeer := mesh.StartPeer(testmesh.Script{})
		holder := mesh.StartNodes(2, func(config *node.Config) {
			config.WrapHandler = func(handler transport.Handler, _ ed25519.PrivateKey) transport.Handler {
				return slowReaderHandler{handler, slowPeer.Address}
			}
		})[0]
		holder.StoreRecords(mesh.Signers.BuildState(t, indexedHashes[:oldLedgerSize], nil))
		testmesh.RequireEqual(t, "acceptance of shards", offerShards(t, mesh, holder, indexedHashes[:oldLedgerSize]), true)
		time.Sleep(time.Minute)
		var status wire.ShardStatus
		holder.Exchange(new(wire.GetShards), &status)
		request := &wire.GetShards{Size: status.Size, Shards: status.Held[:1]}
		for range 8 {
			_, err := slowPeer.Streams.Open(t.Context(), holder.Contact, request)
			testmesh.RequireNoError(t, err)
		}
		time.Sleep(time.Second)
		stream, err := mesh.Requester.Streams.Open(t.Context(), holder.Contact, request)
		testmesh.RequireNoError(t, err)
		_, err = wire.ReadFrame(stream, wire.MaxStateSize)
		time.Sleep(time.Minute) // The delayed writes end.
		testmesh.RequireNoError(t, err)
	})
}
