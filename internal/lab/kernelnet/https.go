package kernelnet

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"time"
)

const (
	// certificatePadding brings a certificate to 2.5 kB, the size of a short public chain.
	certificatePadding = 2100
	// idleTimeout is the default of nginx.
	idleTimeout = 75 * time.Second
	// maxConnectionsPerHost is that of browsers. Without it, each request during a slow handshake starts another.
	maxConnectionsPerHost = 6
)

// paddingExtension is under the enterprise number that RFC 5612 reserves for examples.
var paddingExtension = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 1}

// HTTPSServer serves HTTP/2 and HTTP/1.1 over TLS 1.3 with a self-signed certificate.
type HTTPSServer struct {
	io.Closer
	URL         *url.URL
	Certificate *x509.Certificate
}

// StartHTTPSServer serves handler at any port of the host.
func (h *Host) StartHTTPSServer(handler http.Handler) (*HTTPSServer, error) {
	certificate, err := h.createCertificate()
	if err != nil {
		return nil, err
	}
	listener, err := h.Listen()
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler: handler, IdleTimeout: idleTimeout, ReadHeaderTimeout: idleTimeout,
		TLSConfig: &tls.Config{Certificates: []tls.Certificate{certificate}},
		// Clients abandon handshakes whenever a hedge wins.
		ErrorLog: log.New(io.Discard, "", 0),
	}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	return &HTTPSServer{server, &url.URL{Scheme: "https", Host: listener.Addr().String()}, certificate.Leaf}, nil
}

func (h *Host) createCertificate() (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: h.Address.String()}, IPAddresses: []net.IP{h.Address.AsSlice()},
		NotBefore: time.Now().AddDate(0, 0, -1), NotAfter: time.Now().AddDate(0, 1, 0),
		ExtraExtensions: []pkix.Extension{{Id: paddingExtension, Value: make([]byte, certificatePadding)}},
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}

// CollectCertificates returns the roots with which a client trusts servers.
func CollectCertificates(servers ...*HTTPSServer) *x509.CertPool {
	roots := x509.NewCertPool()
	for _, server := range servers {
		roots.AddCert(server.Certificate)
	}
	return roots
}

// NewHTTPClient returns a client that connects from the host, and trusts only roots.
func (h *Host) NewHTTPClient(roots *x509.CertPool) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: h.DialContext, TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true,
		TLSHandshakeTimeout: idleTimeout, IdleConnTimeout: idleTimeout, MaxConnsPerHost: maxConnectionsPerHost,
	}}
}
