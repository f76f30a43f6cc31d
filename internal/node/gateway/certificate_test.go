package gateway

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/x509"
	"slices"
	"testing"
	"time"
)

func createGateway(seed byte) *Gateway {
	return New(Config{PrivateKey: ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize))})
}

func TestCertificatesRotateAndSurviveRestarts(t *testing.T) {
	running, start := createGateway(1), time.Unix(1_800_000_000, 0)
	for now := start; now.Sub(start) < 3*certificatePeriod; now = now.Add(17 * time.Hour) {
		hashes := running.GetCertificateHashes(now)
		if !slices.Equal(hashes, createGateway(1).GetCertificateHashes(now)) || hashes[0] == createGateway(2).GetCertificateHashes(now)[0] {
			t.Fatalf("%v: the hashes are not a function of the node key", now)
		}
		if hashes[1] == hashes[0] || hashes[1] != createGateway(1).GetCertificateHashes(now.Add(certificatePeriod))[0] {
			t.Fatalf("%v: the second hash is not that of the next period", now)
		}
		certificate, err := x509.ParseCertificate(running.certificates.certificates[0].Certificate[0])
		if err != nil {
			t.Fatal(err)
		}
		if certificate.PublicKey.(*ecdsa.PublicKey).Curve != elliptic.P256() || certificate.NotAfter.Sub(certificate.NotBefore) >= 14*24*time.Hour ||
			len(certificate.Extensions) == 0 || min(now.Sub(certificate.NotBefore), certificate.NotAfter.Sub(now)) < clockSkewMargin {
			t.Fatalf("%v: a browser would refuse the certificate valid from %v to %v", now, certificate.NotBefore, certificate.NotAfter)
		}
	}
}

func TestSerialNumbersDifferAmongNodesAndPeriods(t *testing.T) {
	isUsed := map[string]bool{}
	for seed := range byte(20) {
		certificates, _ := createGateway(seed).certificates.getCertificates(time.Unix(1_800_000_000, 0))
		for _, certificate := range certificates {
			parsed, err := x509.ParseCertificate(certificate.Certificate[0])
			if err != nil {
				t.Fatal(err)
			}
			isUsed[parsed.SerialNumber.String()] = true
		}
	}
	if len(isUsed) != 40 {
		t.Errorf("40 certificates have %d serial numbers", len(isUsed))
	}
}

func BenchmarkNewGateway(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		createGateway(1)
	}
}

func BenchmarkDeriveCertificates(b *testing.B) {
	for b.Loop() {
		createGateway(1).GetCertificateHashes(time.Now())
	}
}
