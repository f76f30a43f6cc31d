package rpcproxy

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/gorilla/websocket"

	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
)

// writeSizedReply answers a call with a string of as many megabytes as its parameter says.
func writeSizedReply(output io.Writer, request []byte) {
	call, _, _ := parseMessage(request)
	var megabyteCounts [1]int
	_ = json.Unmarshal(call.Params, &megabyteCounts)
	_, err := fmt.Fprintf(output, `{"jsonrpc":"2.0","id":%s,"result":"`, call.ID)
	for megabyte := bytes.Repeat([]byte("x"), 1_000_000); err == nil && megabyteCounts[0] > 0; megabyteCounts[0]-- {
		_, err = output.Write(megabyte)
	}
	fmt.Fprint(output, `"}`)
}

// startDualUpstream returns the address, with credentials, of a server for writeSizedReply over HTTP and serveMessage over WebSocket.
func startDualUpstream(t *testing.T, serveMessage func(*websocket.Conn, []byte)) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, password, _ := request.BasicAuth(); password != "secret" {
			writer.WriteHeader(http.StatusUnauthorized)
		} else if !websocket.IsWebSocketUpgrade(request) {
			body, _ := io.ReadAll(request.Body)
			writeSizedReply(writer, body)
		} else if connection, err := new(websocket.Upgrader).Upgrade(writer, request, nil); err == nil {
			defer connection.Close()
			for _, body, err := connection.ReadMessage(); err == nil; _, body, err = connection.ReadMessage() {
				serveMessage(connection, body)
			}
		}
	}))
	t.Cleanup(server.Close)
	return "user:secret@" + server.Listener.Addr().String()
}

func TestOversizedReplyFailsOnlyItsCall(t *testing.T) {
	address := startDualUpstream(t, func(connection *websocket.Conn, body []byte) {
		if frames, err := connection.NextWriter(websocket.TextMessage); err == nil {
			writeSizedReply(frames, body)
			_ = frames.Close()
		}
	})
	for _, scheme := range []string{"http://", "ws://"} {
		url := startEndpoint(t, nil, Options{URL: scheme + address}, rpc.Options{})
		var calls sync.WaitGroup
		for size := range 4 {
			calls.Go(func() {
				for range 5 {
					if reply := postCall(t, url, "eth_call", "%d", size); strings.Count(reply, "x") != size*1_000_000 {
						t.Errorf("%s: got %.200s, expected %d MB", scheme, reply, size)
					}
				}
			})
		}
		assertContains(t, postCall(t, url, "eth_call", "400"), "exceeds the limit of 100000000 bytes")
		calls.Wait()
	}
}

func TestRepliesOfOneBatchShareSizeLimit(t *testing.T) {
	url := startEndpoint(t, nil, Options{URL: "http://" + startDualUpstream(t, nil)}, rpc.Options{})
	reply := rpctest.PostRequest(t, url, "["+strings.Repeat(rpctest.FormatCall("eth_call", "20")+",", 15)+rpctest.FormatCall("eth_call", "0")+"]")
	if assertContains(t, reply, `"code":-32005`, `"result":""`); len(reply) > 101_000_000 {
		t.Errorf("the reply has %d bytes", len(reply))
	}
}

func TestReplyToOtherCallIsRefused(t *testing.T) {
	address := startDualUpstream(t, func(connection *websocket.Conn, _ []byte) {
		_ = connection.WriteMessage(websocket.TextMessage, []byte(`{"jsonrpc":"2.0","id":999,"result":"0x1"}`))
	})
	assertContains(t, postCall(t, startEndpoint(t, nil, Options{URL: "ws://" + address}, rpc.Options{}), "eth_gasPrice", ""), "its reply has ID")
}

func TestSlowSubscriberIsDisconnected(t *testing.T) {
	const eventCount = 100
	sent := make(chan struct{})
	address := startDualUpstream(t, func(connection *websocket.Conn, body []byte) {
		call, _, _ := parseMessage(body)
		_ = connection.WriteMessage(websocket.TextMessage, fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%s,"result":"0x1"}`, call.ID))
		if call.Method == "eth_subscribe" {
			defer close(sent)
			event := fmt.Appendf(nil, `{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":"0x1","result":%q}}`, strings.Repeat("x", 1_000_000))
			for range eventCount {
				_ = connection.WriteMessage(websocket.TextMessage, event)
			}
		}
	})
	socket := rpctest.DialSocket(t, startEndpoint(t, nil, Options{URL: "ws://" + address}, rpc.Options{}))
	assertContains(t, socket.SendRequest(t, rpctest.FormatCall("eth_subscribe", `"logs"`)), `"result":"0x`)
	<-sent
	for range eventCount {
		if _, err := socket.ReadText(); websocket.IsUnexpectedCloseError(err) {
			return
		}
	}
	t.Errorf("the endpoint queued %d MB of notifications, expected a disconnect", eventCount)
}
