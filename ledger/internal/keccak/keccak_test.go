package keccak

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
)

func checkDigests(t *testing.T, hasher *Hasher, messages []Message) {
	t.Helper()
	digests := hasher.HashMessages(messages)
	for index, message := range messages {
		if expected := crypto.Keccak256Hash(message.Prefix, message.Suffix); digests[index] != expected {
			t.Fatalf("message %d of %d (%d + %d bytes) has digest %s, expected %s",
				index, len(messages), len(message.Prefix), len(message.Suffix), digests[index], expected)
		}
	}
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestEverySizeAndSplitMatchesGoEthereum(t *testing.T) {
	hasher, data := NewHasher(), generateBytes(840)
	for size := range len(data) / 2 {
		var messages []Message
		for split := range size + 1 {
			messages = append(messages, Message{data[split:][:split], data[split:][split:size]})
		}
		checkDigests(t, hasher, messages)
	}
}

// FuzzMixedSizes makes lanes finish and restart at different permutations.
func FuzzMixedSizes(f *testing.F) {
	hasher, data := NewHasher(), generateBytes(4096)
	for count := range 40 {
		f.Add(data[100*count:][:2*count])
	}
	f.Fuzz(func(t *testing.T, sizes []byte) {
		var messages []Message
		for ; len(sizes) >= 2; sizes = sizes[2:] {
			messages = append(messages, Message{data[sizes[1]:][:sizes[0]], data[sizes[0]:][:7*int(sizes[1])]})
		}
		checkDigests(t, hasher, messages)
	})
}

func BenchmarkHashMessages(b *testing.B) {
	for _, test := range []struct{ count, size int }{{1, 13599}, {8, 13599}, {800, 32}} {
		b.Run(fmt.Sprintf("%dx%dB", test.count, test.size), func(b *testing.B) {
			hasher, messages := NewHasher(), slices.Repeat([]Message{{Suffix: generateBytes(test.size)}}, test.count)
			b.SetBytes(int64(test.count * test.size))
			for b.Loop() {
				hasher.HashMessages(messages)
			}
		})
	}
}
