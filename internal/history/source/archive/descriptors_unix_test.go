//go:build unix

package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"syscall"
	"testing"

	"github.com/klauspost/compress/snappy"

	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// writeSingleBlockArchive writes an ere file that need not start an epoch,
// which era.Writer does not support.
func writeSingleBlockArchive(directory string, number int, block ledger.Block, compressor *snappy.Writer) error {
	var data []byte
	appendEntry := func(entryType uint16, value []byte) {
		data = append(binary.LittleEndian.AppendUint64(data, uint64(entryType)|uint64(len(value))<<16), value...)
	}
	appendEntry(0x3265, nil)
	var offsets []int64
	for i, piece := range [][]byte{block.Header, block.Body, block.Receipts} {
		var compressed bytes.Buffer
		compressor.Reset(&compressed)
		if err := errors.Join(compressor.EncodeBuffer(piece), compressor.Close()); err != nil {
			return err
		}
		offsets = append(offsets, int64(len(data)))
		appendEntry([]uint16{0x03, 0x04, 0x0a}[i], compressed.Bytes())
	}
	end := int64(len(data))
	index, err := binary.Append(nil, binary.LittleEndian, []int64{int64(number), offsets[0] - end, offsets[1] - end, offsets[2] - end, 3, 1})
	appendEntry(0x3267, index)
	return errors.Join(err, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%d.ere", number)), data, 0o644))
}

func TestManyArchivesWithinDescriptorLimit(t *testing.T) {
	blocks, directory := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 2000}), t.TempDir()
	compressor := snappy.NewBufferedWriter(nil)
	for number, block := range blocks {
		if err := writeSingleBlockArchive(directory, number, block, compressor); err != nil {
			t.Fatal(err)
		}
	}
	limitDescriptors(t)
	opened := openSource(t, directory)
	var readers sync.WaitGroup
	for number, expected := range blocks {
		readers.Go(func() {
			if block, err := opened.ReadBlock(t.Context(), uint64(number)); err != nil || !reflect.DeepEqual(block, expected) {
				t.Errorf("block %d differs, error = %v", number, err)
			}
		})
	}
	readers.Wait()
	if _, hashes, err := opened.ReadHashes(t.Context(), 0, len(blocks)); err != nil || len(hashes) != len(blocks) {
		t.Errorf("ReadHashes = %d hashes, %v", len(hashes), err)
	}
}

func limitDescriptors(t *testing.T) {
	var original syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original); err != nil {
		t.Fatal(err)
	}
	setLimit := func(limit syscall.Rlimit) {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
			t.Fatal(err)
		}
	}
	setLimit(syscall.Rlimit{Cur: 2 * maxOpenFiles, Max: original.Max})
	t.Cleanup(func() { setLimit(original) })
}
