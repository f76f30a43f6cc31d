package era_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// removeEntries returns an ere archive with an accumulator, without that entry. Unless keepsDifficulty, the total difficulties go too.
func removeEntries(t *testing.T, data []byte, blockCount int, keepsDifficulty bool) []byte {
	const wordEntrySize, columnCount = 8 + 32, 4
	fields := make([]int64, 3+columnCount*blockCount)
	indexOffset := len(data) - 8*len(fields) - 8
	_, err := binary.Decode(data[indexOffset+8:], binary.LittleEndian, fields)
	testmesh.RequireNoError(t, err)
	removedSize, keptCount := wordEntrySize, columnCount
	if !keepsDifficulty {
		removedSize += blockCount * wordEntrySize
		keptCount--
	}
	kept := []int64{fields[0]}
	for row := range slices.Chunk(fields[1:len(fields)-2], columnCount) {
		for _, offset := range row[:keptCount] {
			kept = append(kept, offset+int64(removedSize))
		}
	}
	kept = append(kept, int64(keptCount), int64(blockCount))
	index, err := binary.Append([]byte{0x67, 0x32, byte(8 * len(kept)), 0, 0, 0, 0, 0}, binary.LittleEndian, kept)
	testmesh.RequireNoError(t, err)
	return slices.Concat(data[:indexOffset-removedSize], index)
}

func TestEreNeedsNeitherAccumulatorNorTotalDifficulty(t *testing.T) {
	for _, first := range []uint64{0, era.EpochSize} {
		blocks := eratest.GenerateBlocks(t, eratest.Chain{FirstNumber: first, BlockCount: 3, MergeNumber: first + 2})
		path, data := encodeArchive(t, era.FormatEre, blocks)
		complete, _ := eratest.ReadArchive(t, path)
		summary, err := verifyData(t, path, removeEntries(t, data, len(blocks), true))
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "summary without an accumulator", summary, complete)

		summary, err = verifyData(t, path, removeEntries(t, data, len(blocks), false))
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "hashes", summary.Hashes, complete.Hashes)
		testmesh.RequireEqual(t, "total difficulty that the file lacks", summary.TotalDifficulty, nil)
	}
}

func TestGenesisOfAProofOfStakeNetworkHasNoTotalDifficulty(t *testing.T) {
	blocks := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 3, MergeNumber: 1})
	path, data := encodeArchive(t, era.FormatEre, blocks)
	testmesh.RequireEqual(t, "component count", binary.LittleEndian.Uint64(data[len(data)-16:]), 3)
	_, actual := eratest.ReadArchive(t, path)
	testmesh.RequireEqual(t, "blocks", actual, blocks)
}

func TestHeaderOfAnUnknownForkAffectsOnlyItsBlock(t *testing.T) {
	blocks := testmesh.NewForkedChain(t)
	path, _ := encodeArchive(t, era.FormatEre, blocks)
	reader, err := era.Open(path)
	testmesh.RequireNoError(t, err)
	defer reader.Close()
	summary, err := reader.VerifyHeaders()
	testmesh.RequireNoError(t, err)
	testmesh.RequireEqual(t, "block count", len(summary.Hashes), len(blocks))
	for number := range uint64(len(blocks)) {
		_, err := reader.ReadBlock(number)
		if isSupported := number < testmesh.FirstUnsupportedNumber; isSupported != (err == nil) || !isSupported && !errors.Is(err, ledger.ErrUpgradeRequired) {
			t.Errorf("block %d: error is %v", number, err)
		}
	}
}
