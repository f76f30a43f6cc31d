package rpc

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// pipeListener accepts unbuffered connections, and counts the bytes that the server has read from them.
type pipeListener struct {
	connections chan net.Conn
	readSize    atomic.Int64
}

type countingConnection struct {
	net.Conn
	readSize *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.readSize.Add(int64(count))
	return count, err
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, ok := <-l.connections; ok {
		return countingConnection{connection, &l.readSize}, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error   { return nil }
func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func startPipeServer(t *testing.T, fetcher Fetcher) *pipeListener {
	listener, server := &pipeListener{connections: make(chan net.Conn)}, &http.Server{Handler: createHandler(t, fetcher, Options{})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { close(listener.connections) })
	return listener
}

func (l *pipeListener) dialSocket(t *testing.T) rpctest.Socket {
	dialer := websocket.Dialer{WriteBufferSize: 64 << 10, NetDial: func(_, _ string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		l.connections <- serverEnd
		return clientEnd, nil
	}}
	connection, response, err := dialer.Dial("ws://localhost", nil)
	testmesh.RequireNoError(t, err)
	defer response.Body.Close()
	t.Cleanup(func() { _ = connection.Close() })
	return rpctest.Socket{Conn: connection}
}

func formatPaddedCall(size int) []byte {
	return []byte(rpctest.FormatCall("eth_getBlockByNumber", `"0x1",false`) + strings.Repeat(" ", size))
}

func TestPipelinedMessagesWaitForMemory(t *testing.T) {
	const socketCount, messageCount = 4, 8
	synctest.Test(t, func(t *testing.T) {
		fetcher, resumed, message := createFetcher(t), make(chan struct{}), formatPaddedCall(5_000_000)
		fetcher.InterceptFetch = func(context.Context, content.Kind, content.Reference) error {
			<-resumed
			return nil
		}
		listener := startPipeServer(t, fetcher)
		var clients sync.WaitGroup
		for range socketCount {
			socket := listener.dialSocket(t)
			clients.Go(func() {
				for range messageCount {
					_ = socket.WriteMessage(websocket.TextMessage, message) // The reader reports a missing reply.
				}
			})
			clients.Go(func() {
				for range messageCount {
					if reply, err := socket.ReadText(); !strings.Contains(reply, `"number":"0x1"`) {
						t.Errorf("got %.200s, %v, expected block 1", reply, err)
					}
				}
			})
		}
		synctest.Wait()
		if size := listener.readSize.Load(); size > budgetSize/2 {
			t.Errorf("the endpoint holds %d bytes of unanswered messages", size)
		}
		close(resumed)
		clients.Wait()
	})
}

func TestIncompleteMessagesAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, message := startPipeServer(t, createFetcher(t)), formatPaddedCall(5_000_000)
		idle := listener.dialSocket(t)
		var openCount atomic.Int64
		for range 200 {
			socket := listener.dialSocket(t)
			openCount.Add(1)
			go func() {
				defer openCount.Add(-1)
				frames, _ := socket.NextWriter(websocket.TextMessage)
				_, _ = frames.Write(message)
				_, _ = socket.ReadText()
			}()
		}
		synctest.Wait()
		if size := listener.readSize.Load(); size > budgetSize/2 {
			t.Errorf("the endpoint holds %d bytes of incomplete messages", size)
		}
		start, call := time.Now(), string(formatPaddedCall(0))
		if reply := idle.SendRequest(t, "["+call+","+call+"]"); strings.Count(reply, `"number":"0x1"`) != 2 || time.Since(start) > 0 {
			t.Errorf("a complete batch got %.200s after %v", reply, time.Since(start))
		}
		time.Sleep(31 * time.Second)
		if count := openCount.Load(); count > 0 {
			t.Errorf("%d connections with an incomplete message are open after 31 s", count)
		}
		time.Sleep(time.Hour)
		if reply := idle.SendRequest(t, string(message)); !strings.Contains(reply, `"number":"0x1"`) {
			t.Errorf("an idle connection got %.200s", reply)
		}
	})
}

func TestSmallMessagesOfAllConnectionsAreBounded(t *testing.T) {
	const socketCount = 100
	synctest.Test(t, func(t *testing.T) {
		fetcher, fetchCount := createFetcher(t), new(atomic.Int64)
		fetcher.InterceptFetch = func(context.Context, content.Kind, content.Reference) error {
			fetchCount.Add(1)
			<-t.Context().Done()
			return nil
		}
		listener := startPipeServer(t, fetcher)
		for range socketCount {
			socket := listener.dialSocket(t)
			go func() {
				for range maxConcurrentMessages {
					_ = socket.WriteMessage(websocket.TextMessage, []byte(rpctest.FormatCall("eth_blockNumber", "")))
				}
			}()
		}
		synctest.Wait()
		reply := listener.dialSocket(t).SendRequest(t, rpctest.FormatCall("eth_syncing", ""))
		if count := fetchCount.Load(); count > 1024+socketCount || !strings.Contains(reply, "false") {
			t.Errorf("%d calls run at once, and a new connection got %s", count, reply)
		}
	})
}

func TestRequestWithTooManyValuesIsRefused(t *testing.T) {
	request := createRequest(rpctest.FormatCall("eth_getLogs", `{"address":[%s{}]}`, strings.Repeat("{},", 1_000_000)))
	if response := serveRequest(createHandler(t, nil, Options{}), request); response.Code != http.StatusRequestEntityTooLarge {
		t.Errorf("status = %d, expected 413", response.Code)
	}
}

func TestStalledUploadsDoNotBlockCompleteRequests(t *testing.T) {
	for size, maxDelay := range map[int]time.Duration{21_000: 0, 4_000_000: 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			listener := startPipeServer(t, createFetcher(t))
			for range 6 {
				frames, err := listener.dialSocket(t).NextWriter(websocket.TextMessage)
				testmesh.RequireNoError(t, err)
				go func() { _, _ = frames.Write(formatPaddedCall(4_000_000)) }()
				synctest.Wait()
			}
			start := time.Now()
			if reply := listener.dialSocket(t).SendRequest(t, string(formatPaddedCall(size))); !strings.Contains(reply, `"number":"0x1"`) || time.Since(start) > maxDelay {
				t.Errorf("a complete request of %d bytes got %.100s after %v, expected at most %v", size, reply, time.Since(start), maxDelay)
			}
		})
	}
}

func TestSmallRequestWithManyValuesIsReserved(t *testing.T) {
	const valueCount = 5000
	memory := new(endpointMemory)
	ctx, releaseAll := memory.budget.openAccount(t.Context())
	defer releaseAll()
	_, err := memory.readRequest(ctx, strings.NewReader(rpctest.FormatCall("eth_getLogs", "%s0", strings.Repeat("0,", valueCount))), nil)
	testmesh.RequireNoError(t, err)
	if memory.budget.usedSize < valueCount*decodedValueSize {
		t.Errorf("%d values reserved %d bytes, expected %d for each", valueCount, memory.budget.usedSize, decodedValueSize)
	}
}
