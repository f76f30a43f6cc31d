package statesync_test

import (
	"crypto/ed25519"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// slowReaderHandler delays every write to slowPeers, as they can by reading a large shard slowly.
type slowReaderHandler struct {
	transport.Handler
	slowPeers []*testmesh.Peer
}

type slowStream struct{ transport.Stream }

const slowWriteTime = 4 * time.Second

func (s slowStream) Write(data []byte) (int, error) {
	time.Sleep(slowWriteTime)
	return s.Stream.Write(data)
}

func (h slowReaderHandler) HandleStream(request wire.Request, stream transport.Stream) {
	if slices.ContainsFunc(h.slowPeers, func(peer *testmesh.Peer) bool { return peer.Address == stream.RemoteAddress() }) {
		stream = slowStream{stream}
	}
	h.Handler.HandleStream(request, stream)
}

// readShardBesideSlowPeers reads a shard from a node, and stores a record on it, while peers in peerCount subnets read shards slowly.
func readShardBesideSlowPeers(t *testing.T, mesh *testmesh.Mesh, peerCount int) error {
	var slowPeers []*testmesh.Peer
	for range peerCount {
		slowPeers = append(slowPeers, mesh.StartPeer(testmesh.Script{}))
	}
	holder := mesh.StartNodes(2, func(config *node.Config) {
		config.WrapHandler = func(handler transport.Handler, _ ed25519.PrivateKey) transport.Handler {
			return slowReaderHandler{handler, slowPeers}
		}
	})[0]
	state := mesh.Signers.BuildState(t, indexedHashes[:oldLedgerSize], nil)
	holder.StoreRecords(state)
	testmesh.RequireEqual(t, "acceptance of shards", offerShards(t, mesh, holder, indexedHashes[:oldLedgerSize]), true)
	time.Sleep(time.Minute)
	var status wire.ShardStatus
	holder.Exchange(new(wire.GetShards), &status)
	request := &wire.GetShards{Size: status.Size, Shards: status.Held[:1]}
	for _, slowPeer := range slices.Repeat(slowPeers, 8) {
		_, err := slowPeer.Streams.Open(t.Context(), holder.Contact, request)
		testmesh.RequireNoError(t, err)
	}
	time.Sleep(time.Second)
	stream, err := mesh.Requester.Streams.Open(t.Context(), holder.Contact, request)
	testmesh.RequireNoError(t, err)
	_, err = wire.ReadFrame(stream, wire.MaxStateSize)
	holder.StoreRecords(state, record.FromTile(0, indexedHashes[:commitment.TileSize]))
	time.Sleep(time.Minute) // The delayed writes end.
	return err
}

func TestOnePeerCannotHoldAllShardUploads(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		testmesh.RequireNoError(t, readShardBesideSlowPeers(t, mesh, 1))
	})
}

func TestFourSubnetsCannotHoldAllShardUploads(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		err := readShardBesideSlowPeers(t, mesh, 4)
		if err != nil && !errors.Is(err, io.EOF) { // A node without upload capacity closes the stream.
			t.Fatalf("reading the shard gives error %v, expected nil or %v", err, io.EOF)
		}
		knownissue.ExpectFailure(t, "F246", func(t testing.TB) { testmesh.RequireNoError(t, err) })
	})
}
