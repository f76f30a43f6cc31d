package gateway

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"math/big"
	"sync"
	"time"
)

// A certificate is served for certificatePeriod, and is also valid for
// clockSkewMargin before and after. Browsers accept at most 14 days in total.
const (
	certificatePeriod = 10 * 24 * time.Hour
	clockSkewMargin   = 24 * time.Hour
	periodSeconds     = int64(certificatePeriod / time.Second)
)

// serialNumberSize makes collisions negligible, within the 20 bytes of RFC 5280.
const serialNumberSize = 16

// certificateCache holds the certificates of one period and of the next. They
// are a function of the seed and the period, so a restart does not change them.
type certificateCache struct {
	seed []byte

	mutex        sync.Mutex
	period       int64
	certificates []tls.Certificate
}

// getCertificates returns the current and the next certificate.
func (c *certificateCache) getCertificates(now time.Time) ([]tls.Certificate, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if period := now.Unix() / periodSeconds; period != c.period {
		c.period, c.certificates = period, nil
	}
	for len(c.certificates) < 2 {
		certificate, err := deriveCertificate(c.seed, c.period+int64(len(c.certificates)))
		if err != nil {
			return nil, fmt.Errorf("derive WebTransport certificate: %w", err)
		}
		c.certificates = append(c.certificates, certificate)
	}
	return c.certificates, nil
}

func deriveCertificate(seed []byte, period int64) (tls.Certificate, error) {
	scalar, err := hkdf.Key(sha256.New, seed, nil, fmt.Sprintf("nuvola webtransport certificate %d", period), sha256.Size)
	if err != nil {
		return tls.Certificate{}, err
	}
	scalar[0] &= 0x7f // The scalar must be below the group order.
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
	if err != nil {
		return tls.Certificate{}, err
	}
	publicKey, err := key.PublicKey.Bytes()
	if err != nil {
		return tls.Certificate{}, err
	}
	// Firefox refuses a certificate with the issuer and serial number of another one.
	keyHash := sha256.Sum256(publicKey)
	start := time.Unix(period*periodSeconds, 0)
	template := &x509.Certificate{
		SerialNumber: new(big.Int).SetBytes(keyHash[:serialNumberSize]),
		Subject:      pkix.Name{CommonName: "nuvola"},
		NotBefore:    start.Add(-clockSkewMargin),
		NotAfter:     start.Add(certificatePeriod + clockSkewMargin),
		KeyUsage:     x509.KeyUsageDigitalSignature, // Chrome rejects a certificate without extensions.
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), deterministicSigner{key})
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
}

// deterministicSigner signs according to RFC 6979.
type deterministicSigner struct{ *ecdsa.PrivateKey }

func (s deterministicSigner) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return s.PrivateKey.Sign(nil, digest, options)
}

// GetCertificateHashes returns SHA-256 of the certificate that is served at now
// and of the next one, for wire.Pong.
func (g *Gateway) GetCertificateHashes(now time.Time) (hashes [][32]byte) {
	certificates, _ := g.certificates.getCertificates(now) // A handshake reports the same error.
	for _, certificate := range certificates {
		hashes = append(hashes, sha256.Sum256(certificate.Certificate[0]))
	}
	return hashes
}
