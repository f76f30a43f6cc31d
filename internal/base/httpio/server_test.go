package httpio

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestServerLifecycle(t *testing.T) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "peer_count"}, func() float64 { return 7 }))
	handler := NewStatusHandler(registry, func() any { return map[string]bool{"ready": true} })
	server, err := StartServer("127.0.0.1:0", handler)
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	for path, expected := range map[string]string{"/metrics": "peer_count 7", "/status": `{"ready":true}`} {
		if body, err := fetchBody(server.URL() + path); !strings.Contains(body, expected) {
			t.Errorf("%s returned %q, %v, expected %q", path, body, err, expected)
		}
	}
	if _, err := StartServer(server.address.String(), handler); err == nil || !strings.Contains(err.Error(), server.address.String()) {
		t.Errorf("error for a port in use is %v, expected it to name the address", err)
	}
	if err := server.Close(); err != nil {
		t.Error(err)
	}
	if _, err := fetchBody(server.URL() + "/status"); err == nil {
		t.Error("server responded after Close")
	}
}

func fetchBody(url string) (string, error) {
	response, err := http.Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func TestIdleConnectionsAreBoundedAndLockNobodyOut(t *testing.T) {
	server, err := StartServer("127.0.0.1:0", http.NotFoundHandler())
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	connections := make([]net.Conn, maxServiceConnections)
	for index := range connections {
		if connections[index], err = net.Dial("tcp", server.address.String()); err != nil {
			t.Fatal(err)
		}
		defer connections[index].Close()
	}
	if _, err := fetchBody(server.URL()); err != nil {
		t.Fatal(err)
	}
	_ = connections[0].SetDeadline(time.Now().Add(readHeaderTimeout / 2))
	if _, err := connections[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("read error of the oldest connection is %v, expected EOF", err)
	}
}
