package synthetic

import (
	"sort"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// emptyBlockSize is the approximate size of a block without transactions.
	// The rest of a block's size is its payload.
	emptyBlockSize = 555
	// minPayloadSize fits one transaction. A smaller payload becomes 0.
	minPayloadSize = transactionOverhead + receiptOverhead
	// maxPayloadSize keeps a whole block below the limit for one piece.
	maxPayloadSize = ledger.MaxPieceSize * 7 / 8
	// emptyBlockPeriod is the mean distance between empty blocks.
	emptyBlockPeriod = 50
	// initialSigma puts the 99th percentile at 4 times the mean of its height.
	initialSigma = 0.7
	// liveSigma puts the 99th percentile at about twice the mean.
	liveSigma = 0.35
	// maxSizeFactor truncates the tail at 3.2 MB where the mean is 200 kB.
	maxSizeFactor = 16
	// calibrationSampleSize gives the total a standard error of about 0.5%.
	calibrationSampleSize = 1 << 16
)

// sizeModel assigns a payload size to each block.
type sizeModel struct {
	// initialCount omits Config.RecentCount.
	initialCount uint64
	firstEmpty   uint64
	emptyCount   uint64
	// initialScale and liveScale are the payload bytes of a block of weight 1.
	initialScale, liveScale float64
}

// newSizeModel chooses initialScale so that the blocks of this seed have the
// configured mean size, even if they are few or truncated at maxPayloadSize.
func newSizeModel(config Config) sizeModel {
	model := sizeModel{
		initialCount: config.BlockCount - config.RecentCount,
		firstEmpty:   config.BlockCount,
		emptyCount:   config.EmptyCount,
		liveScale:    float64(config.LiveBlockSize - emptyBlockSize),
	}
	weights := make([]float64, min(model.initialCount, calibrationSampleSize))
	for index := range weights {
		id := blockID{number: uint64(index) * model.initialCount / uint64(len(weights))}
		weights[index] = model.computeWeight(id.number, id.deriveKey(config.Seed))
	}
	expectedTotal := int64(len(weights)) * (config.BlockSize - emptyBlockSize)
	model.initialScale = float64(sort.Search(maxSizeFactor*maxPayloadSize, func(scale int) bool {
		var total int64
		for _, weight := range weights {
			total += int64(clampPayloadSize(weight * float64(scale)))
		}
		return total >= expectedTotal
	}))
	return model
}

func (m sizeModel) computePayloadSize(number uint64, key stream) int {
	scale := m.liveScale
	if number < m.initialCount {
		scale = m.initialScale
	} else if number >= m.firstEmpty && number-m.firstEmpty < m.emptyCount {
		return 0
	}
	return clampPayloadSize(m.computeWeight(number, key) * scale)
}

// computeWeight returns the relative payload size of a block. Its mean is 1.
func (m sizeModel) computeWeight(number uint64, key stream) float64 {
	const nonEmptyMean = emptyBlockPeriod / (emptyBlockPeriod - 1.0)
	random := key.deriveStream(labelSize)
	if random.drawBelow(emptyBlockPeriod) == 0 {
		return 0
	}
	if number >= m.initialCount {
		return nonEmptyMean * random.drawLogNormal(liveSigma)
	}
	// The parabola has mean 1 and ends at 8/3, the ratio of 200 kB to 75 kB.
	height := (float64(number) + 0.5) / float64(m.initialCount)
	growth := 1.0/6 + 2.5*height*height
	return nonEmptyMean * growth * min(random.drawLogNormal(initialSigma), maxSizeFactor)
}

func clampPayloadSize(size float64) int {
	if size < minPayloadSize {
		return 0
	}
	return int(min(size, maxPayloadSize))
}
