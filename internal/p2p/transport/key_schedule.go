package transport

import (
	"crypto/sha256"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// This file computes the export of an HPKE context in base mode (RFC 9180, sections 4.1,
// 5.1 and 5.3). The libraries also derive keys that a session does not use, allocate at
// each step, and cannot use an ephemeral key twice. Tests compare it with crypto/hpke.

const (
	handshakeLabel = "nuvola datagram 2"
	// The prefixes are the version label and the suite ID of DHKEM(X25519, HKDF-SHA256),
	// and of that KEM with HKDF-SHA256 and AES-128-GCM.
	kemPrefix   = "HPKE-v1KEM\x00\x20"
	suitePrefix = "HPKE-v1HPKE\x00\x20\x00\x01\x00\x01"
	// Each HKDF-Expand yields one block, so its input starts with the length 32 and ends with the counter 1.
	expandLength, expandCounter = "\x00\x20", "\x01"
)

// computeHMAC returns the HMAC-SHA256 (RFC 2104) of label and parts, without allocating.
func computeHMAC(key [sha256.Size]byte, label string, parts ...[]byte) [sha256.Size]byte {
	const innerPad, outerPad = 0x36, 0x5c
	input := make([]byte, sha256.BlockSize, 3*sha256.BlockSize)
	copy(input, key[:])
	for index := range input {
		input[index] ^= innerPad
	}
	input = append(input, label...)
	for _, part := range parts {
		input = append(input, part...)
	}
	innerDigest := sha256.Sum256(input)
	for index := range sha256.BlockSize {
		input[index] ^= innerPad ^ outerPad
	}
	return sha256.Sum256(append(input[:sha256.BlockSize], innerDigest[:]...))
}

// deriveSessionKeys takes the X25519 result of ephemeral and recipient.
func deriveSessionKeys(sharedPoint, ephemeral, recipient [32]byte, networkID ledger.Hash) sessionKeys {
	const baseMode = 0
	var emptySalt [sha256.Size]byte
	counter := []byte(expandCounter)
	extracted := computeHMAC(emptySalt, kemPrefix+"eae_prk", sharedPoint[:])
	sharedSecret := computeHMAC(extracted, expandLength+kemPrefix+"shared_secret", ephemeral[:], recipient[:], counter)
	pskIDHash := computeHMAC(emptySalt, suitePrefix+"psk_id_hash")
	infoHash := computeHMAC(emptySalt, suitePrefix+"info_hash"+handshakeLabel, networkID[:])
	secret := computeHMAC(sharedSecret, suitePrefix+"secret")
	exporterSecret := computeHMAC(secret, expandLength+suitePrefix+"exp", []byte{baseMode}, pskIDHash[:], infoHash[:], counter)
	exported := computeHMAC(exporterSecret, expandLength+suitePrefix+"sec", counter)
	return sessionKeys{request: trafficKey(exported[:]), reply: trafficKey(exported[trafficKeySize:])}
}
