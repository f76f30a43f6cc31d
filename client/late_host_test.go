package client_test

import (
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// lateSocket reports that each datagram has waited for delay inside the host.
type lateSocket struct {
	transport.Socket
	delay *atomic.Int64
}

func (s lateSocket) GetReceiveDelay() time.Duration { return time.Duration(s.delay.Load()) }

func TestClientOnLateHostSendsNoExtraRequests(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var delay, requestCount atomic.Int64
		history := testmesh.NewLedger(t, mesh.Signers, 4, 4, 100)
		for _, holder := range mesh.StartNodes(24, func(config *node.Config) {
			config.WrapHandler = func(inner transport.Handler, _ ed25519.PrivateKey) transport.Handler {
				return queueingHandler{inner, func(request wire.Request) time.Duration {
					if _, isGet := request.(*wire.Get); isGet {
						requestCount.Add(1)
					}
					return time.Duration(delay.Load())
				}}
			}
		}) {
			holder.StoreRecordsBesideRepair(history.State, history.Records...)
		}
		wrapSocket := mesh.NewSocketWrapper(mesh.AllocateHost())
		reader, err := client.New(mesh.Config, client.Options{WrapSocket: func(inner transport.Socket) transport.Socket {
			return lateSocket{wrapSocket(inner), &delay}
		}})
		testmesh.RequireNoError(t, err)
		defer reader.Close()
		countRequests := func() int64 {
			for range 3 {
				testmesh.RequireNoError(t, fetchHeader(t, reader, 3))
			}
			time.Sleep(500 * time.Millisecond)
			return requestCount.Swap(0)
		}
		countRequests()
		usualCount := countRequests()
		delay.Store(int64(400 * time.Millisecond))
		testmesh.RequireNoError(t, fetchHeader(t, reader, 3)) // Its replies show the lateness.
		time.Sleep(20 * time.Millisecond)
		requestCount.Store(0)
		testmesh.RequireEqual(t, "requests of 3 fetches on a late host", countRequests(), usualCount)
	})
}
