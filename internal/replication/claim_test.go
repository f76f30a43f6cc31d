package replication_test

import (
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/testmesh"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

func TestSenderCannotRenewUndeliveredClaim(t *testing.T) {
	for name, endClaim := range map[string]func(*testing.T, transport.Stream){
		"closed stream": func(t *testing.T, stream transport.Stream) { testmesh.RequireNoError(t, stream.Close()) },
		"empty frame":   func(t *testing.T, stream transport.Stream) { testmesh.RequireNoError(t, wire.WriteFrame(stream, nil)) },
		"slow transfer": func(t *testing.T, stream transport.Stream) {
			for _, chunk := range [][]byte{{0, 1, 0, 0}, make([]byte, 16<<10)} {
				_, err := stream.Write(chunk)
				testmesh.RequireNoError(t, err)
				time.Sleep(4 * time.Second)
			}
		},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			f, sender := newFixture(t, mesh, testmesh.DefaultCap, 1), mesh.StartPeer(testmesh.Script{})
			startOffer := func() transport.Stream {
				stream, err := sender.Streams.Open(t.Context(), f.contact, &wire.Offer{Items: []wire.OfferItem{{ID: f.history.Records[0].ID(), Size: 1 << 16}}})
				testmesh.RequireNoError(t, err)
				testmesh.RequireNoError(t, wire.ReadMessage(stream, wire.MaxControlFrameSize, new(wire.OfferReply)))
				return stream
			}
			endClaim(t, startOffer())
			time.Sleep(testmesh.RoundTrip)
			startOffer()
			f.checkOffer(confirmed)
		})
	}
}
