package era

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// Summary describes the verified header chain of one archive.
type Summary struct {
	// FirstNumber is the number of the first block.
	FirstNumber uint64
	// ParentHash is the parent hash of the first block.
	ParentHash ledger.Hash
	// Hashes holds the hash of each block.
	Hashes []ledger.Hash
	// TotalDifficulty includes the last block. It is nil for an ere archive
	// without proof-of-work blocks or without total difficulties.
	TotalDifficulty *big.Int
	// Accumulator is the accumulator root. It is zero if TotalDifficulty is nil.
	Accumulator ledger.Hash
}

// LastNumber returns the number of the last block.
func (s *Summary) LastNumber() uint64 { return s.FirstNumber + uint64(len(s.Hashes)) - 1 }

// LastHash returns the hash of the last block.
func (s *Summary) LastHash() ledger.Hash { return s.Hashes[len(s.Hashes)-1] }

// headerChain checks consecutive headers and derives their Summary. Reader and
// Writer share it, so they agree on what a valid archive is.
type headerChain struct {
	summary Summary
	// totalDifficulties holds each block's total difficulty as it is stored.
	totalDifficulties [][wordSize]byte
	// proofOfWorkCount is the number of blocks up to the last one that has a
	// non-zero difficulty.
	proofOfWorkCount int
}

func newHeaderChain(firstNumber uint64, parentTotalDifficulty *big.Int) *headerChain {
	return &headerChain{summary: Summary{FirstNumber: firstNumber, TotalDifficulty: parentTotalDifficulty}}
}

func (c *headerChain) appendHeader(header ledger.HeaderLink, hash ledger.Hash) error {
	if err := checkNumber(header.Number, c.summary.FirstNumber+uint64(len(c.summary.Hashes))); err != nil {
		return err
	}
	if len(c.summary.Hashes) == 0 {
		c.summary.ParentHash = header.ParentHash
	} else if header.ParentHash != c.summary.LastHash() {
		return fmt.Errorf("broken parent link: parent hash is %s, but the previous block's hash is %s", header.ParentHash, c.summary.LastHash())
	}
	total := new(big.Int).Add(c.summary.TotalDifficulty, header.Difficulty)
	if total.BitLen() > 8*wordSize {
		return fmt.Errorf("total difficulty has %d bits, above the limit of %d", total.BitLen(), 8*wordSize)
	}
	var word [wordSize]byte
	slices.Reverse(total.FillBytes(word[:]))
	c.totalDifficulties = append(c.totalDifficulties, word)
	c.summary.TotalDifficulty = total
	c.summary.Hashes = append(c.summary.Hashes, hash)
	if header.Difficulty.Sign() > 0 {
		c.proofOfWorkCount = len(c.summary.Hashes)
	}
	return nil
}

// hasProofOfWork ignores the difficulty of the genesis block of a network that starts with proof of stake, such as Hoodi.
func (c *headerChain) hasProofOfWork() bool {
	isGenesisOnly := c.summary.FirstNumber == 0 && c.proofOfWorkCount == 1 && len(c.summary.Hashes) > 1
	return c.proofOfWorkCount > 0 && !isGenesisOnly
}

func (c *headerChain) buildSummary(format Format, hasTotalDifficulty bool) *Summary {
	summary := c.summary
	recordCount := len(summary.Hashes)
	if format == FormatEre {
		recordCount = c.proofOfWorkCount
	}
	if recordCount == 0 || !hasTotalDifficulty {
		summary.TotalDifficulty = nil
	} else {
		summary.Accumulator = computeAccumulator(summary.Hashes[:recordCount], c.totalDifficulties)
	}
	return &summary
}

func checkNumber(number, expected uint64) error {
	if number != expected {
		return fmt.Errorf("header has number %d, expected %d", number, expected)
	}
	return nil
}

// computeAccumulator returns the SSZ hash tree root of a non-empty list of
// (block hash, total difficulty) records with capacity EpochSize.
func computeAccumulator(hashes []ledger.Hash, totalDifficulties [][wordSize]byte) ledger.Hash {
	level := make([][wordSize]byte, len(hashes))
	for i, hash := range hashes {
		level[i] = hashPair(hash, totalDifficulties[i])
	}
	var emptySubtree [wordSize]byte
	for width := EpochSize; width > 1; width /= 2 {
		if len(level)%2 == 1 {
			level = append(level, emptySubtree)
		}
		for i := range len(level) / 2 {
			level[i] = hashPair(level[2*i], level[2*i+1])
		}
		level = level[:len(level)/2]
		emptySubtree = hashPair(emptySubtree, emptySubtree)
	}
	var length [wordSize]byte
	binary.LittleEndian.PutUint64(length[:], uint64(len(hashes)))
	return hashPair(level[0], length)
}

func hashPair(left, right [wordSize]byte) [wordSize]byte {
	return sha256.Sum256(append(left[:], right[:]...))
}
