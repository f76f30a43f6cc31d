package quicstream_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

var (
	streamReply  = &wire.State{Delta: bytes.Repeat([]byte("state"), 20_000)}
	streamScript = testmesh.Script{OnStream: func(_ wire.Request, stream transport.Stream) { _ = wire.WriteMessage(stream, streamReply) }}
)

func readStreamReply(ctx context.Context, mesh *testmesh.Mesh, peer *testmesh.Peer) error {
	// Unlike an empty GetState, an Offer exceeds the 42 bytes that a packet needs to cause a stateless reset.
	stream, err := mesh.Requester.Streams.Open(ctx, peer.Contact, new(wire.Offer))
	if err != nil {
		return err
	}
	defer stream.Close()
	var reply wire.State
	err = wire.ReadMessage(transport.EnforceProgress(ctx, stream, nil), wire.MaxStateSize, &reply)
	if err == nil && !bytes.Equal(reply.Delta, streamReply.Delta) {
		return errors.New("the reply differs from streamReply")
	}
	return err
}

func TestConnectionOutlastsStreamLimitUnderLoss(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		peer, random := mesh.StartPeer(streamScript), rand.New(rand.NewPCG(1, 1))
		mesh.SetFilter(func(datagram testmesh.Datagram) bool {
			return random.IntN(50) > 0 && len(datagram.Data) <= transport.MaxDatagramSize
		})
		for range 40 {
			testmesh.RequireNoError(t, readStreamReply(t.Context(), mesh, peer))
		}
		time.Sleep(time.Minute)
		testmesh.RequireNoError(t, readStreamReply(t.Context(), mesh, peer))
	})
}

func TestFailedDialIsNotCached(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		peer := mesh.StartPeer(streamScript)
		peer.Stop()
		if readStreamReply(t.Context(), mesh, peer) == nil {
			t.Fatal("a stopped peer answered")
		}
		mesh.StartPeerAt(peer.Address.Addr(), streamScript)
		time.Sleep(time.Millisecond)
		testmesh.RequireNoError(t, readStreamReply(t.Context(), mesh, peer))
	})
}

func TestTricklingStreamTimesOut(t *testing.T) {
	for bytesPerSecond, expected := range map[int]error{1000: os.ErrDeadlineExceeded, 8000: nil} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			peer := mesh.StartPeer(testmesh.Script{OnStream: func(_ wire.Request, stream transport.Stream) {
				var frame bytes.Buffer
				_ = stream.SetDeadline(time.Time{})
				for err := wire.WriteMessage(&frame, streamReply); err == nil; time.Sleep(time.Second) {
					_, err = io.CopyN(stream, &frame, int64(bytesPerSecond))
				}
			}})
			testmesh.RequireError(t, readStreamReply(t.Context(), mesh, peer), expected)
		})
	}
}

func TestRestartedPeerCostsOneFailedStream(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		peer := mesh.StartPeer(streamScript)
		testmesh.RequireNoError(t, readStreamReply(t.Context(), mesh, peer))
		peer.Stop()
		mesh.StartPeerAt(peer.Address.Addr(), streamScript)
		_ = readStreamReply(t.Context(), mesh, peer) // It uses the connection to the previous process.
		time.Sleep(time.Second)
		testmesh.RequireNoError(t, readStreamReply(t.Context(), mesh, peer))
	})
}

func TestCanceledOpenDoesNotFailOthers(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		peer := mesh.StartPeer(streamScript)
		ctx, cancel := context.WithTimeout(t.Context(), testmesh.RoundTrip/2)
		defer cancel()
		firstResult := make(chan error, 1)
		go func() { firstResult <- readStreamReply(ctx, mesh, peer) }()
		synctest.Wait()
		testmesh.RequireNoError(t, readStreamReply(t.Context(), mesh, peer))
		testmesh.RequireError(t, <-firstResult, context.DeadlineExceeded)
	})
}
