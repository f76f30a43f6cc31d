package replication_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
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

// getSubnetHost returns host number index of one public /24.
func getSubnetHost(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 19, 200, byte(1 + index)})
}

// startOffer offers item from sender without sending the record.
func (f *fixture) startOffer(sender *testmesh.Peer, item wire.OfferItem) (transport.Stream, wire.Verdict) {
	stream, err := sender.Streams.Open(f.t.Context(), f.contact, &wire.Offer{Items: []wire.OfferItem{item}})
	testmesh.RequireNoError(f.t, err)
	var reply wire.OfferReply
	testmesh.RequireNoError(f.t, wire.ReadMessage(stream, wire.MaxControlFrameSize, &reply))
	return stream, reply.Verdicts[0]
}

func TestOneSubnetCannotReserveAllIncomingBytes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const senderCount, offersPerSender = 8, 2
		f, grantedCount := newFixture(t, mesh, 1<<30, 1), 0
		for senderIndex := range senderCount {
			sender := mesh.StartPeerAt(getSubnetHost(senderIndex), testmesh.Script{})
			for offerIndex := range offersPerSender {
				item := wire.OfferItem{ID: content.ID{byte(senderIndex), byte(offerIndex)}, Size: replication.MaxBatchSize}
				if _, verdict := f.startOffer(sender, item); verdict == wire.VerdictSend {
					grantedCount++
				}
			}
		}
		f.checkOffer(confirmed)
		testmesh.RequireEqual(t, "granted offers of the subnet", grantedCount, 12)
	})
}

func TestSubnetCannotRenewClaimFromAnotherAddress(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, testmesh.DefaultCap, 2)
		claimRecord := func(hostIndex, recordIndex int) transport.Stream {
			stream, verdict := f.startOffer(mesh.StartPeerAt(getSubnetHost(hostIndex), testmesh.Script{}), wire.OfferItem{ID: f.history.Records[recordIndex].ID(), Size: 1 << 16})
			testmesh.RequireEqual(t, "verdict", verdict, wire.VerdictSend)
			return stream
		}
		first := claimRecord(0, 0)
		claimRecord(1, 1)
		testmesh.RequireNoError(t, first.Close())
		time.Sleep(testmesh.RoundTrip)
		claimRecord(2, 0)
		f.checkOffer(confirmed, confirmed)
	})
}

func TestOfferAndChallengeWaitForDecodeBudget(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, testmesh.DefaultCap, 1)
		for index, checkRequest := range []func(...replication.Outcome){f.checkOffer, f.checkChallenge} {
			start, delay := time.Now(), []time.Duration{3 * time.Second, time.Second}[index]
			// The remainder covers the record's header, but not its decoded size.
			time.AfterFunc(delay, f.receiver.ReserveDecodeBudget(10_000))
			checkRequest(confirmed)
			if elapsed := time.Since(start); elapsed < delay {
				t.Errorf("request %d was answered after %v, before the budget was released at %v", index, elapsed, delay)
			}
		}
	})
}
