//go:build !purego

package keccak

import (
	"encoding/binary"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sys/cpu"
)

const (
	laneCount = 8
	// blockSize is the rate of Keccak-256: the bytes absorbed per permutation.
	blockSize = 136
)

// vectorHasher runs laneCount sponges in lockstep. A lane that finishes its
// message starts the next one, so messages can have different sizes.
type vectorHasher struct {
	state [25][laneCount]uint64
	// buffers holds the blocks that are padded or span both parts of a message.
	buffers [laneCount][blockSize]byte
}

// absorbBlocks zeroes the state of each lane whose bit in continueMask is 0, XORs
// blocks[lane] into each lane, and applies Keccak-f[1600]. No block may be nil.
//
//go:noescape
func absorbBlocks(state *[25][laneCount]uint64, blocks *[laneCount]*[blockSize]byte, continueMask uint8)

// tryHashMessages fills digests, or returns false if the processor lacks AVX-512.
func (v *vectorHasher) tryHashMessages(messages []Message, digests []common.Hash) bool {
	if !cpu.X86.HasAVX512F {
		return false
	}
	var blocks [laneCount]*[blockSize]byte
	for lane := range blocks {
		blocks[lane] = &v.buffers[lane] // An idle lane absorbs arbitrary bytes.
	}
	var messageIndexes, offsets [laneCount]int
	var activeMask uint8
	for nextIndex := 0; nextIndex < len(messages) || activeMask != 0; {
		continueMask, finalMask := activeMask, uint8(0)
		for lane := range laneCount {
			if activeMask&(1<<lane) == 0 {
				if nextIndex == len(messages) {
					continue
				}
				messageIndexes[lane], offsets[lane] = nextIndex, 0
				activeMask |= 1 << lane
				nextIndex++
			}
			message := &messages[messageIndexes[lane]]
			blocks[lane] = message.getBlock(offsets[lane], &v.buffers[lane])
			offsets[lane] += blockSize
			if offsets[lane] > message.Size() {
				finalMask |= 1 << lane
			}
		}
		absorbBlocks(&v.state, &blocks, continueMask)
		for activeMask &^= finalMask; finalMask != 0; finalMask &= finalMask - 1 {
			lane := bits.TrailingZeros8(finalMask)
			v.readDigest(lane, &digests[messageIndexes[lane]])
		}
	}
	return true
}

func (v *vectorHasher) readDigest(lane int, digest *common.Hash) {
	for word := range len(digest) / 8 {
		binary.LittleEndian.PutUint64(digest[8*word:], v.state[word][lane])
	}
}

// getBlock returns the block of the padded message at offset, which is at most
// m.Size(). It points into m.Suffix if possible, otherwise to buffer.
func (m *Message) getBlock(offset int, buffer *[blockSize]byte) *[blockSize]byte {
	prefix, suffix := m.Prefix[min(offset, len(m.Prefix)):], m.Suffix[max(offset-len(m.Prefix), 0):]
	if len(prefix) == 0 && len(suffix) >= blockSize {
		return (*[blockSize]byte)(suffix)
	}
	*buffer = [blockSize]byte{}
	size := copy(buffer[:], prefix)
	size += copy(buffer[size:], suffix)
	if size < blockSize {
		buffer[size] = 0x01 // The original Keccak padding; SHA-3 uses 0x06.
		buffer[blockSize-1] |= 0x80
	}
	return buffer
}
