package client_test

import (
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// maxFailedReadCount ends a read loop without backoff, which would stop the virtual clock.
const maxFailedReadCount = 10_000

// socketFaults injects errors into the sockets of one host.
type socketFaults struct {
	// The reads of the first brokenCount sockets fail.
	brokenCount, openedCount, failedReadCount atomic.Int64
	isOffline                                 atomic.Bool
}

func (f *socketFaults) newWrapper(wrap func(client.Socket) client.Socket) func(client.Socket) client.Socket {
	return func(socket client.Socket) client.Socket {
		return faultySocket{wrap(socket), f, f.openedCount.Add(1) - 1}
	}
}

func (f *socketFaults) newClient(t *testing.T, mesh *testmesh.Mesh) *client.Client {
	reader, err := client.New(mesh.Config, client.Options{WrapSocket: f.newWrapper(mesh.NewSocketWrapper(mesh.AllocateHost()))})
	testmesh.RequireNoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	return reader
}

type faultySocket struct {
	client.Socket
	faults *socketFaults
	index  int64
}

func (s faultySocket) ReadSegments(buffer []byte) (int, int, netip.AddrPort, error) {
	switch {
	case s.index >= s.faults.brokenCount.Load():
		return s.Socket.ReadSegments(buffer)
	case s.faults.failedReadCount.Add(1) > maxFailedReadCount:
		return 0, 0, netip.AddrPort{}, net.ErrClosed
	default:
		return 0, 0, netip.AddrPort{}, syscall.ENOTCONN
	}
}

func (s faultySocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	if s.faults.isOffline.Load() {
		return syscall.ENETUNREACH
	}
	return s.Socket.WriteSegments(data, segmentSize, to)
}

func TestClientReplacesBrokenSocket(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startHolders(t, mesh)
		var faults socketFaults
		faults.brokenCount.Store(1)
		testmesh.RequireNoError(t, fetchHeader(t, faults.newClient(t, mesh), 0))
		testmesh.RequireEqual(t, "socket count", faults.openedCount.Load(), 2)
	})
}

func TestNodeReplacesBrokenSocket(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := startHolders(t, mesh)
		var faults socketFaults
		holder := mesh.Nodes[0]
		time.Sleep(time.Minute) // The connection of the first offer closes.
		holder.Stop()
		holder.Config.WrapSocket = faults.newWrapper(holder.Config.WrapSocket)
		holder.Start()
		holder.WaitUntilReady()
		faults.brokenCount.Store(1)
		holder.FetchStatus() // It completes the read in progress.
		holder.StoreRecords(history.State, history.Records...)
	})
}

func TestNodeLogsPersistentSocketError(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.StartNodes(4, nil)
		var faults socketFaults
		var log strings.Builder
		offline := mesh.StartNodes(1, func(config *node.Config) {
			config.WrapSocket, config.Logger = faults.newWrapper(config.WrapSocket), slog.New(slog.NewTextHandler(&log, nil))
		})[0]
		faults.isOffline.Store(true)
		time.Sleep(65 * time.Second)
		offline.Stop()
		var warningTimes []time.Time
		for line := range strings.Lines(log.String()) {
			if strings.Contains(line, syscall.ENETUNREACH.Error()) {
				warningTime, err := time.Parse("time="+time.RFC3339, strings.Fields(line)[0])
				testmesh.RequireNoError(t, err)
				warningTimes = append(warningTimes, warningTime)
			}
		}
		if count := len(warningTimes); count == 0 || warningTimes[count-1].Sub(warningTimes[0]) < time.Duration(count-1)*time.Minute {
			t.Errorf("the warnings have the times %v, expected at least one, and a minute between them", warningTimes)
		}
	})
}

func TestPersistentSocketErrorIsReportedPromptly(t *testing.T) {
	for _, cause := range []syscall.Errno{syscall.ENOTCONN, syscall.ENETUNREACH} {
		testmesh.RunSubtest(t, cause.Error(), func(t *testing.T, mesh *testmesh.Mesh) {
			startHolders(t, mesh)
			var faults socketFaults
			if cause == syscall.ENOTCONN {
				faults.brokenCount.Store(maxFailedReadCount)
			} else {
				faults.isOffline.Store(true)
			}
			reader, start := faults.newClient(t, mesh), time.Now()
			err := fetchHeader(t, reader, 0)
			for _, expected := range []error{cause, client.ErrUnavailable, client.ErrLocalNetwork} {
				testmesh.RequireError(t, err, expected)
			}
			if elapsed, readCount := time.Since(start), faults.failedReadCount.Load(); elapsed > 2*time.Second || readCount > 200 {
				t.Errorf("the error took %v and %d failed reads", elapsed, readCount)
			}
			faults.brokenCount.Store(0)
			faults.isOffline.Store(false)
			testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
		})
	}
}
