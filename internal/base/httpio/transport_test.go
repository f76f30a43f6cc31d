package httpio

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestSilentHTTP2ConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		defer local.Close()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		transport := NewTransport()
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return local, nil }
		if response, err := (&http.Client{Transport: transport, Timeout: 5 * time.Second}).Get("http://127.0.0.1"); err == nil {
			response.Body.Close()
			t.Fatal("the request succeeded without a server")
		}
		time.Sleep(2 * pingTimeout)
		if _, err := local.Write([]byte{0}); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("write error is %v, expected a closed connection", err)
		}
	})
}
