package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// spoofingSocket sends from source, and so receives no reply.
type spoofingSocket struct {
	transport.Socket
	mesh   *testmesh.Mesh
	source netip.AddrPort
}

func (s spoofingSocket) WriteSegments(data []byte, _ int, to netip.AddrPort) error {
	s.mesh.SendDatagram(testmesh.Datagram{From: s.source, To: to, Data: data})
	return nil
}

// sharedAddress is a holder of one block, and the address of a carrier.
type sharedAddress struct {
	t        *testing.T
	mesh     *testmesh.Mesh
	holder   wire.Contact
	host     netip.Addr
	requests []wire.Request
}

const requestedSize = 100_000

func newSharedAddress(t *testing.T, mesh *testmesh.Mesh) sharedAddress {
	holder, history := mesh.StartNodes(2, nil)[0], testmesh.NewLedger(t, mesh.Signers, 1, 1, 400_000)
	holder.StoreRecords(history.State, history.Records...)
	held := history.Records[0]
	return sharedAddress{t, mesh, holder.Contact, netip.MustParseAddr("203.0.113.1"), []wire.Request{
		&wire.GetRange{Kind: content.KindBlock, ID: held.ID(), Checksum: cache.NewEntry(held).Checksum, Spans: []wire.Span{{Size: requestedSize}}},
		&wire.Get{Kind: content.KindBlock, Credit: requestedSize},
	}}
}

// sendRequest returns the bytes that socket receives within timeout, and closes it.
func (a sharedAddress) sendRequest(socket transport.Socket, sessions *transport.Sessions, request wire.Request, timeout time.Duration) (receivedSize int) {
	endpoint, sizes := transport.NewEndpoint(socket, a.mesh.Config.ID, new(transport.Counters)), make(chan int, requestedSize)
	defer endpoint.Close()
	endpoint.SetSessions(sessions)
	_, err := endpoint.Start(a.holder, request, 0, func(fragment transport.Fragment) { sizes <- len(fragment.Data) })
	testmesh.RequireNoError(a.t, err)
	for time.Sleep(timeout); len(sizes) > 0; {
		receivedSize += <-sizes
	}
	return receivedSize
}

func TestTokenEarnsBoundedBytesTowardSilentPort(t *testing.T) {
	const requestCount, maxReplySize = 50, 150_000 + 50*3*transport.MaxDatagramSize
	for _, name := range []string{"new sessions", "receipts from another port", "expired receipt"} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			shared := newSharedAddress(t, mesh)
			for _, request := range shared.requests {
				own, socket := new(transport.Sessions), mesh.OpenSocket(shared.host)
				shared.sendRequest(socket, own, new(wire.Ping), time.Second)
				victim := socket.LocalAddress()
				if name == "expired receipt" {
					time.Sleep(30 * time.Second)
				}
				captured := mesh.CaptureDatagrams(func() {
					for range requestCount {
						sessions := own
						switch name {
						case "new sessions":
							sessions = new(transport.Sessions)
							sessions.ImportTokens(own.ExportTokens())
						case "receipts from another port":
							victim = netip.AddrPortFrom(shared.host, 1)
							shared.sendRequest(mesh.OpenSocket(shared.host), own, new(wire.Ping), 2*testmesh.RoundTrip)
						}
						shared.sendRequest(spoofingSocket{mesh.OpenSocket(mesh.AllocateHost()), mesh, victim}, sessions, request, 5*testmesh.RoundTrip)
					}
					time.Sleep(time.Minute)
				})
				replySize := testmesh.CountBytesTo(captured, victim)
				if t.Logf("%d of %T earned %d bytes", requestCount, request, replySize); replySize > maxReplySize {
					t.Errorf("expected at most %d bytes", maxReplySize)
				}
			}
		})
	}
}

func TestWalletsBehindOneAddressGetPayloadWithFirstReply(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		shared, first := newSharedAddress(t, mesh), new(transport.Sessions)
		shared.sendRequest(mesh.OpenSocket(shared.host), first, new(wire.Ping), time.Minute)
		sendFromNewSession := func(socket transport.Socket, request wire.Request) int {
			sessions := new(transport.Sessions)
			sessions.ImportTokens(first.ExportTokens())
			return shared.sendRequest(socket, sessions, request, time.Second)
		}
		for index := range 10 {
			if size := sendFromNewSession(mesh.OpenSocket(shared.host), shared.requests[1]); size < requestedSize {
				t.Fatalf("wallet %d received %d bytes for a credit of %d", index, size, requestedSize)
			}
		}
		sendFromNewSession(spoofingSocket{mesh.OpenSocket(shared.host), mesh, netip.AddrPortFrom(shared.host, 1)}, shared.requests[0])
		testmesh.RequireEqual(t, "range size after the allowance is spent", sendFromNewSession(mesh.OpenSocket(shared.host), shared.requests[0]), requestedSize)
	})
}
