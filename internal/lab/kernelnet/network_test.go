package kernelnet

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startNetwork(t *testing.T) *Network {
	testfixture.FindProgram(t, "ip")
	network, err := New(Config{MTU: 1280})
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	requireNoError(t, err)
	t.Cleanup(network.Close)
	return network
}

func newAttachment(text string) Attachment {
	return Attachment{Link: link.New(netsim.MustParse(text), 1)}
}

func TestHTTPSPassesBothLinks(t *testing.T) {
	network, expected := startNetwork(t), bytes.Repeat([]byte("piece"), 40_000)
	server, err := network.AddServer(newAttachment("rtt=40ms")).StartHTTPSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(expected)
	}))
	requireNoError(t, err)
	defer server.Close()
	phone, start := newAttachment("rtt=40ms,downlink=8Mbit,access-loss=2%,mtu=1280"), time.Now()
	response, err := network.AddClient(phone).NewHTTPClient(CollectCertificates(server)).Get(server.URL.String())
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	// TCP, TLS and the request take a round trip each, and the body 200 ms.
	if _, downlink := phone.Link.GetCounters(); !bytes.Equal(body, expected) || time.Since(start) < 320*time.Millisecond || downlink.OfferedBytes < 208_000 {
		t.Errorf("got %d bytes after %s, with the counters %+v", len(body), time.Since(start), downlink)
	}
}

func TestIsolatedClientExchangesDatagramsWithLoopback(t *testing.T) {
	host, err := startNetwork(t).AddIsolatedClient(newAttachment("access-rtt=40ms"))
	requireNoError(t, err)
	defer host.Close()
	node, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.1.0.1:0")))
	requireNoError(t, err)
	defer node.Close()
	var conn net.Conn
	requireNoError(t, host.RunInNamespace(func() (err error) {
		conn, err = net.Dial("udp4", node.LocalAddr().String())
		return err
	}))
	defer conn.Close()
	buffer, start := make([]byte, 100), time.Now()
	_, err = conn.Write([]byte("echo"))
	requireNoError(t, errors.Join(err, node.SetDeadline(start.Add(time.Minute)), conn.SetDeadline(start.Add(time.Minute))))
	length, from, err := node.ReadFrom(buffer)
	requireNoError(t, err)
	_, err = node.WriteTo(append(buffer[:length], '!'), from)
	requireNoError(t, err)
	if length, err = conn.Read(buffer); string(buffer[:length]) != "echo!" || time.Since(start) < 40*time.Millisecond {
		t.Errorf("read %q after %s, error %v", buffer[:length], time.Since(start), err)
	}
}
