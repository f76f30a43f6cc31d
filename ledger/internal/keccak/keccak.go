// Package keccak computes the Keccak-256 digests of many independent messages.
//
// On amd64 with AVX-512 it hashes 8 messages at once, one in each 64-bit lane of
// the vector registers. On other processors, or with the build tag purego, it
// hashes them one by one with go-ethereum. See journal/verification.md.
package keccak

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// Message is the byte string Prefix followed by Suffix. It has two parts so that
// a caller can frame a long value without copying it.
type Message struct {
	Prefix, Suffix []byte
}

// Size returns the length of the message in bytes.
func (m *Message) Size() int {
	return len(m.Prefix) + len(m.Suffix)
}

// Hasher holds reusable hash state. It is not safe for concurrent use.
type Hasher struct {
	scalar  crypto.KeccakState
	vector  vectorHasher
	digests []common.Hash
}

// NewHasher returns a Hasher.
func NewHasher() *Hasher {
	return &Hasher{scalar: crypto.NewKeccakState()}
}

// HashMessage returns the digest of one message.
func (h *Hasher) HashMessage(message Message) common.Hash {
	return h.HashMessages([]Message{message})[0]
}

// HashMessages returns the digest of each message. The result is valid until the
// next call on h.
func (h *Hasher) HashMessages(messages []Message) []common.Hash {
	h.digests = slices.Grow(h.digests[:0], len(messages))[:len(messages)]
	if h.vector.tryHashMessages(messages, h.digests) {
		return h.digests
	}
	for index, message := range messages {
		h.scalar.Reset()
		// A KeccakState never returns an error.
		_, _ = h.scalar.Write(message.Prefix)
		_, _ = h.scalar.Write(message.Suffix)
		_, _ = h.scalar.Read(h.digests[index][:])
	}
	return h.digests
}
