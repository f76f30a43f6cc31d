package reachability_test

import (
	"log/slog"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/reachability"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestFailedDialBacksAreInconclusiveWhileOtherWitnessesAreSilent(t *testing.T) {
	for silentCount, expected := range map[int]reachability.State{2: reachability.Unreachable, 3: reachability.Unknown} {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			var witnesses []wire.Contact
			for index := range 8 {
				witnesses = append(witnesses, mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
					if index >= silentCount {
						request.Reply(new(wire.DialBackResult))
					}
				}}).Contact)
			}
			monitor := &reachability.Monitor{
				Self: mesh.Requester.Contact, Endpoint: mesh.Requester.Endpoint, Table: mesh.NewTable(witnesses...), Logger: slog.New(slog.DiscardHandler),
			}
			monitor.Check(t.Context())
			testmesh.RequireEqual(t, "state", monitor.GetState(), expected)
		})
	}
}

// descheduledSocket has a reader that runs only at the multiples of a period.
type descheduledSocket struct {
	transport.Socket
	period *atomic.Int64
}

func (s descheduledSocket) ReadSegments(buffer []byte) (int, int, netip.AddrPort, error) {
	length, segmentSize, from, err := s.Socket.ReadSegments(buffer)
	if period := s.period.Load(); period > 0 && err == nil {
		time.Sleep(time.Duration((period - time.Now().UnixNano()%period) % period))
	}
	return length, segmentSize, from, err
}

func TestNodeWithoutCPUDoesNotCallItselfUnreachable(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.StartNodes(8, nil)
		var period atomic.Int64
		var log strings.Builder
		mesh.StartNodes(1, func(config *node.Config) {
			wrapSocket := config.WrapSocket
			config.Logger = slog.New(slog.NewTextHandler(&log, nil))
			config.WrapSocket = func(replaced transport.Socket) transport.Socket {
				return descheduledSocket{wrapSocket(replaced), &period}
			}
		})
		period.Store(int64(1875 * time.Millisecond)) // It divides the intervals, so each check starts just after the reader has run.
		time.Sleep(5 * time.Minute)
		mesh.Nodes[8].Stop()
		testmesh.RequireEqual(t, "reports of being unreachable", strings.Count(log.String(), "the node is unreachable"), 0)
	})
}
