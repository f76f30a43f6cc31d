package synthetic

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// stream is a SplitMix64 generator. Unlike math/rand's generators it can be
// split by label at the cost of one output, and its outputs are independent
// computations that the CPU overlaps (journal/synthetic-ledger.md).
type stream uint64

// Labels that separate the uses of one seed. Changing a value changes every hash.
const (
	labelFinal = iota
	labelOrphan
	labelReorg
	labelSize
	labelHeader
	labelBody
	labelReceipts
	labelGas
	labelType
	labelTables
	labelAccounts
	labelParties
	labelRecipients
	labelTokens
)

const streamIncrement = 0x9e3779b97f4a7c15

func mixBits(state stream) uint64 {
	state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
	state = (state ^ state>>27) * 0x94d049bb133111eb
	return uint64(state ^ state>>31)
}

// deriveStream returns an independent stream for label and does not advance s.
func (s stream) deriveStream(label uint64) stream {
	return stream(mixBits(stream(mixBits(s+streamIncrement) + label)))
}

func (s *stream) drawUint64() uint64 {
	*s += streamIncrement
	return mixBits(*s)
}

// drawBelow returns a uniform value in [0, limit).
func (s *stream) drawBelow(limit uint64) uint64 {
	value, _ := bits.Mul64(s.drawUint64(), limit)
	return value
}

// drawLogNormal returns a value of mean 1 whose logarithm has deviation sigma.
func (s *stream) drawLogNormal(sigma float64) float64 {
	uniform := (float64(s.drawUint64()>>32) + 0.5) / (1 << 32)
	return math.Exp(sigma*math.Sqrt2*math.Erfinv(2*uniform-1) - sigma*sigma/2)
}

// drawShare returns the size of the first of count parts that add up to total.
func (s *stream) drawShare(total, count int) int {
	if total <= 0 || count == 1 {
		return max(total, 0)
	}
	return int(s.drawBelow(uint64(2*total+count))) / count
}

func (s *stream) fillBytes(output []byte) {
	local := *s // A local copy stays in a register.
	for ; len(output) >= 8; output = output[8:] {
		binary.LittleEndian.PutUint64(output, local.drawUint64())
	}
	var tail [8]byte
	binary.LittleEndian.PutUint64(tail[:], local.drawUint64())
	copy(output, tail[:])
	*s = local
}
