package quicstream_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/big"
	"net"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const (
	downloadSize     = 1_200_000
	downloadProtocol = "download"
)

// downloadServer sends downloadSize bytes on each connection, and reports its final statistics.
type downloadServer struct{ stats chan quic.ConnectionStats }

func (downloadServer) GetTLSConfig() *tls.Config {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, _ := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	return &tls.Config{
		NextProtos:             []string{downloadProtocol},
		SessionTicketsDisabled: true,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
	}
}

func (s downloadServer) ServeConnection(conn *quic.Conn) {
	quicstream.MarkSoleSender(conn)
	if stream, err := conn.OpenUniStream(); err == nil {
		_, _ = stream.Write(make([]byte, downloadSize))
		_ = stream.Close()
	}
	<-conn.Context().Done()
	s.stats <- conn.ConnectionStats()
}

// measureDownload returns the time after the handshake, and the bytes that the server sent.
func measureDownload(t *testing.T, mesh *testmesh.Mesh, link netsim.Config) (time.Duration, uint64) {
	server := downloadServer{make(chan quic.ConnectionStats, 1)}
	serverHost := mesh.AllocateHost()
	mesh.SetLink(serverHost, link.GetPath())
	peer := mesh.StartPeerAt(serverHost, testmesh.Script{Secondary: server})
	clientHost := mesh.AllocateHost()
	mesh.SetLink(clientHost, link)
	endpoint := transport.NewEndpoint(mesh.OpenSocket(clientHost), mesh.Config.ID, new(transport.Counters))
	dialer := &quic.Transport{Conn: endpoint.OpenQUICConn()}
	defer endpoint.Close()
	defer dialer.Close()
	defer dialer.Conn.Close()
	conn, err := dialer.Dial(t.Context(), net.UDPAddrFromAddrPort(peer.Address),
		&tls.Config{NextProtos: []string{downloadProtocol}, InsecureSkipVerify: true},
		&quic.Config{InitialPacketSize: transport.MaxDatagramSize})
	testmesh.RequireNoError(t, err)
	startTime := time.Now()
	stream, err := conn.AcceptUniStream(t.Context())
	testmesh.RequireNoError(t, err)
	size, err := io.Copy(io.Discard, stream)
	testmesh.RequireNoError(t, err)
	testmesh.RequireEqual(t, "size", size, downloadSize)
	duration := time.Since(startTime)
	testmesh.RequireNoError(t, conn.CloseWithError(0, ""))
	return duration, (<-server.stats).BytesSent
}

func TestBrowserConnectionFillsLossyLink(t *testing.T) {
	const downloadCount = 8
	// Times are in units of the link's own, without headers and round trips. Plain Reno takes 2.7 to 3.1, and 1.8 behind the policer.
	for _, test := range []struct {
		link                       string
		maxTimeRatio, maxByteRatio float64
	}{
		{"weak,rtt=30ms,queue=50ms", 1.45, 1.12},
		{"weak,rtt=30ms,queue=1s", 1.3, 1.08},
		{"cellular,rtt=30ms,queue=50ms", 1.5, 1.08},
		{"wifi,rtt=30ms,downlink=20Mbit,queue=1s", 1.7, 1.05},
		{"rtt=10ms,downlink=8Mbit,queue=15ms", 2.2, 1.2},
	} {
		testmesh.RunSubtest(t, test.link, func(t *testing.T, mesh *testmesh.Mesh) {
			link := netsim.MustParse(test.link)
			var totalDuration time.Duration
			var totalSentBytes uint64
			for range downloadCount {
				duration, sentBytes := measureDownload(t, mesh, link)
				totalDuration += duration
				totalSentBytes += sentBytes
			}
			timeRatio := totalDuration.Seconds() / downloadCount / link.ComputeDownloadTime(downloadSize).Seconds()
			byteRatio := float64(totalSentBytes) / downloadCount / downloadSize
			t.Logf("time ratio %.2f, byte ratio %.3f", timeRatio, byteRatio)
			if timeRatio > test.maxTimeRatio || byteRatio > test.maxByteRatio {
				t.Errorf("expected ratios of at most %g and %g", test.maxTimeRatio, test.maxByteRatio)
			}
		})
	}
}
