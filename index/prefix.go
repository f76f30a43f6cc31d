package index

import (
	"bytes"
	"fmt"
)

const (
	// BlockPrefixLength bits select the bucket of a single-block run. A node that is asked for one learns only which
	// 256th of all hashes and addresses the wallet is interested in.
	BlockPrefixLength = 8
	maxPrefixLength   = 8 * EntrySize
)

// Prefix is the leading bits of an entry, and names the subtree of all entries that start with them. It may extend
// into the block number, which pages through a busy address. The zero value is the root. Prefixes are comparable.
type Prefix struct {
	// bits is zero from bit length on.
	bits   Entry
	length int
}

// NewPrefix returns the first length bits of data, which has at least that many and at most EntrySize bytes.
func NewPrefix(data []byte, length int) (prefix Prefix) {
	var entry Entry
	copy(entry[:], data)
	for prefix.length < length {
		prefix = prefix.appendBit(entry.getBit(prefix.length))
	}
	return prefix
}

// String returns the prefix in the notation of a subnet.
func (p Prefix) String() string { return fmt.Sprintf("%x/%d", p.bits[:(p.length+7)/8], p.length) }

func (e Entry) getBit(depth int) byte { return e[depth/8] >> (7 - depth%8) & 1 }

func (p Prefix) appendBit(bit byte) Prefix {
	p.bits[p.length/8] |= bit << (7 - p.length%8)
	p.length++
	return p
}

// compareEntry returns 0 if entry starts with the prefix, -1 if it sorts before all that do, and else 1.
func (p Prefix) compareEntry(entry Entry) int {
	if byteCount := p.length / 8; byteCount < EntrySize {
		entry[byteCount] &^= 0xff >> (p.length % 8)
		clear(entry[byteCount+1:])
	}
	return compareEntries(entry, p.bits)
}

// Encode returns the prefix's length in bits (1 byte), and the bytes that hold those bits.
func (p Prefix) Encode() []byte { return append([]byte{byte(p.length)}, p.bits[:(p.length+7)/8]...) }

// DecodePrefix is the inverse of Encode. It rejects set bits beyond the length.
func DecodePrefix(encoded []byte) (Prefix, error) {
	if len(encoded) > 0 && encoded[0] <= maxPrefixLength {
		if prefix := NewPrefix(encoded[1:], int(encoded[0])); bytes.Equal(prefix.Encode(), encoded) {
			return prefix, nil
		}
	}
	return Prefix{}, fmt.Errorf("%.32x is not a prefix of at most %d bits", encoded, maxPrefixLength)
}

// Extend returns the longest prefix that starts with p, and continues with the bits of entry.
func (p Prefix) Extend(entry Entry) Prefix {
	for p.length < maxPrefixLength {
		p = p.appendBit(entry.getBit(p.length))
	}
	return p
}

// startsWith reports whether the subtree of p is within that of ancestor, or equals it.
func (p Prefix) startsWith(ancestor Prefix) bool {
	return ancestor.length <= p.length && ancestor.compareEntry(p.bits) == 0
}
