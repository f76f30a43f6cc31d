package rpctest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
)

// readTimeout ends a test whose reply never arrives.
const readTimeout = 2 * time.Minute

// Socket is a WebSocket connection to a JSON-RPC endpoint.
type Socket struct{ *websocket.Conn }

// DialSocket connects to the endpoint at an HTTP URL until the end of the test.
func DialSocket(t testing.TB, url string) Socket {
	t.Helper()
	connection, response, err := websocket.DefaultDialer.Dial(strings.Replace(url, "http", "ws", 1), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	t.Cleanup(func() { _ = connection.Close() })
	return Socket{connection}
}

// SendRequest returns the next message after it has sent request.
func (s Socket) SendRequest(t testing.TB, request string) string {
	t.Helper()
	if err := s.WriteMessage(websocket.TextMessage, []byte(request)); err != nil {
		t.Fatal(err)
	}
	message, err := s.ReadText()
	if err != nil {
		t.Fatal(err)
	}
	return message
}

// ReadText returns the next message, without surrounding white space.
func (s Socket) ReadText() (string, error) {
	if err := s.SetReadDeadline(time.Now().Add(readTimeout)); err != nil {
		return "", err
	}
	_, message, err := s.ReadMessage()
	return strings.TrimSpace(string(message)), err
}

// BuildTransactionRequests returns every lookup by hash, for an unknown hash and for
// the first two transactions in each of the first testgeth.BlockCount blocks of geth.
func BuildTransactionRequests(t testing.TB, gethURL string) (requests []string) {
	hashes := []string{strings.Trim(unknownHash, `"`)}
	for number := range testgeth.BlockCount {
		block := decodeJSON[struct {
			Result struct {
				Hash         string
				Transactions []string
			}
		}](t, PostRequest(t, gethURL, FormatCall("eth_getBlockByNumber", `"%#x",false`, number))).Result
		hashes = slices.Concat(hashes, block.Transactions[:min(2, len(block.Transactions))])
		requests = append(requests,
			FormatCall("eth_getRawTransactionByBlockNumberAndIndex", `"%#x","0x0"`, number),
			FormatCall("eth_getRawTransactionByBlockHashAndIndex", `%q,"%#x"`, block.Hash, number%4))
	}
	for _, hash := range hashes {
		for _, method := range []string{"eth_getTransactionByHash", "eth_getTransactionReceipt", "eth_getRawTransactionByHash", "debug_getRawTransaction"} {
			requests = append(requests, FormatCall(method, "%q", hash))
		}
	}
	return requests
}

// WaitForIndex waits until the endpoint reports an unknown transaction as absent.
func WaitForIndex(t testing.TB, url string) {
	t.Helper()
	const pollInterval = 20 * time.Millisecond
	for deadline := time.Now().Add(readTimeout); ; time.Sleep(pollInterval) {
		reply := PostRequest(t, url, FormatCall("eth_getTransactionByHash", "%s", unknownHash))
		if strings.Contains(reply, `"result":null`) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the transaction index is incomplete after %s: %s", readTimeout, reply)
		}
	}
}
