package txindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
)

// An earlier release kept the runs in one bbolt file, in which only the entries have checksums:
//
//	bucket "runs-v1":  first block of the run (8) | last entry (11) -> entries | CRC-32 of the entries (4)
//	bucket "state-v1": "state" -> the fields of legacyState (8 each)
const legacyRunIDSize = 8

type legacyState struct{ BlockCount, TransactionCount, MergedBlockCount, _ uint64 }

// convertLegacyFile moves the intact runs of the file at path, if it exists, to directory.
// It returns errDamaged if it succeeded but omitted some. It can be repeated after a crash.
func convertLegacyFile(path, directory string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	converter := &legacyConverter{directory: directory}
	isComplete := converter.convertRuns(boltFile{file})
	if err := errors.Join(converter.err, file.Close(), atomicfile.SyncDirectory(directory), atomicfile.SyncDirectory(filepath.Dir(directory))); err != nil {
		return err
	}
	if err := os.Remove(path); err != nil || isComplete {
		return err
	}
	return fmt.Errorf("%w: a part of %s could not be converted", errDamaged, path)
}

// legacyConverter collects chunks into runs. Damage between two chunks could belong to the run of either, so it omits both.
type legacyConverter struct {
	directory string
	written   []*run
	err       error
	// entryCount is the number of entries in all valid chunks.
	entryCount uint64
	// hasDamage is true after any damage, and followsDamage until the next valid chunk.
	hasDamage, followsDamage bool

	// The current run starts at block first, and its entries are below block end.
	first, end   uint64
	entries      []entry
	isRunDamaged bool
}

func (c *legacyConverter) convertRuns(file boltFile) (isComplete bool) {
	buckets := map[string][]byte{}
	file.visitBucket(file.readRootBucket(), func(name, bucket []byte) { buckets[string(name)] = bucket })
	var state legacyState
	file.visitBucket(buckets["state-v1"], func(_, value []byte) {
		_, _ = binary.Decode(value, binary.BigEndian, &state) // An invalid state fails the comparison below.
	})
	file.visitBucket(buckets["runs-v1"], c.addChunk)
	// The state has no checksum. Without a second copy of the count, the empty blocks at the end are indexed again.
	if state.BlockCount == state.MergedBlockCount && c.entryCount == state.TransactionCount {
		c.end = max(c.end, state.BlockCount)
	}
	c.finishRun(c.end)
	if !c.hasDamage && c.entryCount != state.TransactionCount { // Any run may be incomplete.
		c.err = errors.Join(c.err, removeFiles(c.written...))
	}
	// An empty bucket is reported like an unreadable one.
	return c.entryCount == state.TransactionCount && (!c.hasDamage || c.entryCount == 0 && buckets["runs-v1"] != nil)
}

func (c *legacyConverter) markDamage() {
	c.hasDamage, c.followsDamage, c.isRunDamaged = true, true, true
}

func (c *legacyConverter) addChunk(key, value []byte) {
	size := len(value) - crc32.Size
	if len(key) != legacyRunIDSize+entrySize || size <= 0 || size%entrySize != 0 || crc32.ChecksumIEEE(value[:size]) != binary.BigEndian.Uint32(value[size:]) {
		c.markDamage()
		return
	}
	// The entries confirm the run's first block, and the rest of the key is not needed.
	first, entries := binary.BigEndian.Uint64(key), appendEntries(nil, value[:size])
	if slices.ContainsFunc(entries, func(e entry) bool { return e.getNumber() < first }) || first < c.first {
		c.markDamage()
		return
	}
	if first > c.first {
		if first < c.end {
			c.markDamage()
		}
		c.finishRun(first)
		c.first, c.entries, c.isRunDamaged = first, c.entries[:0], c.followsDamage
	}
	for _, e := range entries {
		c.end = max(c.end, e.getNumber()+1)
	}
	c.entries, c.followsDamage = append(c.entries, entries...), false
	c.entryCount += uint64(len(entries))
}

func (c *legacyConverter) finishRun(end uint64) {
	if !c.isRunDamaged && end > c.first && c.err == nil {
		written, err := writeRun(c.directory, c.first, end, c.entries)
		c.written, c.err = append(c.written, written), err
	}
}
