package reachability_test

import (
	"bytes"
	"context"
	"log/slog"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/reachability"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestNodePausesOnlyForStaleTranslations(t *testing.T) {
	for name, isStale := range map[string]bool{"stale translation": true, "outage of 1 minute": false} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			self, peer := mesh.Requester, mesh.StartPeerAt(netip.MustParseAddr("198.18.0.1"), testmesh.NewReplyScript(new(wire.Pong))).Contact
			monitor := &reachability.Monitor{Endpoint: self.Endpoint, Table: mesh.NewTable(peer), Logger: slog.New(slog.DiscardHandler)}
			monitor.OpenEndpoint = func() (*transport.Endpoint, error) {
				return transport.NewEndpoint(mesh.OpenSocket(self.Address.Addr()), mesh.Config.ID, new(transport.Counters)), nil
			}
			monitor.Table.RecordFailure(peer, time.Now())
			var endTime atomic.Pointer[time.Time]
			endTime.Store(new(time.Now().Add(time.Minute)))
			mesh.SetFilter(func(datagram testmesh.Datagram) bool {
				isDropped := time.Now().Before(*endTime.Load()) && (!isStale || datagram.From == self.Address)
				if isDropped && isStale {
					endTime.Store(new(time.Now().Add(3 * time.Minute)))
				}
				return !isDropped
			})
			go monitor.Run(t.Context())
			deadline := time.Now().Add(65 * time.Second)
			if isStale {
				deadline = time.Now().Add(4 * time.Minute)
			}
			for self.Endpoint.Exchange(t.Context(), peer, new(wire.Ping), new(wire.Pong)) != nil {
				if time.Now().After(deadline) {
					t.Fatal("the peer has not answered by the deadline")
				}
			}
		})
	}
}

func TestRequestOfAnotherProtocolVersionIsLoggedOnce(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var log bytes.Buffer
		monitor := &reachability.Monitor{Endpoint: mesh.Requester.Endpoint, Table: mesh.NewTable(testmesh.GenerateContacts(1)...), Logger: slog.New(slog.NewTextHandler(&log, nil))}
		request := append([]byte{3 << 1}, mesh.Config.ID[:]...)
		testmesh.RequireNoError(t, mesh.OpenSocket(mesh.AllocateHost()).WriteSegments(request, len(request), mesh.Requester.Address))
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		monitor.Run(ctx)
		testmesh.RequireEqual(t, "warning count", strings.Count(log.String(), " version=3 own_version=2"), 1)
	})
}
