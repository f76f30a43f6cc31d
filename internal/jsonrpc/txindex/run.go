package txindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// prefixSize gives a false candidate in 1 of 70,000 lookups among 4 billion transactions.
	prefixSize = 6
	numberSize = 5
	entrySize  = prefixSize + numberSize

	pageSize       = 4096
	pageHeaderSize = crc32.Size + 2
	pageCapacity   = (pageSize - pageHeaderSize) / entrySize
	// meanPageLoad leaves 4% of a page free, so that few entries overflow into the next one.
	meanPageLoad = 356

	runNameFormat = "%d-%d-%d.run"
	// maxGeneration bounds the search for an unused name.
	maxGeneration = 16
)

var errDamaged = errors.New("the transaction index is damaged")

// openFile is a variable so that tests can inject the errors of a damaged disk.
var openFile = os.Open

type entry [entrySize]byte

func encodeEntry(hash ledger.Hash, number uint64) (e entry) {
	binary.BigEndian.PutUint64(e[entrySize-8:], number)
	copy(e[:prefixSize], hash[:])
	return e
}

func (e entry) getNumber() uint64 {
	return binary.BigEndian.Uint64(e[entrySize-8:]) & (1<<(8*numberSize) - 1)
}

// getPrefix returns the hash prefix in the high bits.
func (e entry) getPrefix() uint64 {
	return binary.BigEndian.Uint64(e[:]) &^ (1<<(64-8*prefixSize) - 1)
}

func appendEntries(entries []entry, encoded []byte) []entry {
	for part := range slices.Chunk(encoded, entrySize) {
		entries = append(entries, entry(part))
	}
	return entries
}

// run is an immutable file with the entries of the blocks from first to end-1.
type run struct {
	directory              string
	first, end, entryCount uint64
	// generation distinguishes the name from that of a damaged file that cannot be deleted.
	generation int
	// damage is set once a read has found the file damaged.
	damage atomic.Pointer[error]
}

func (r *run) formatName() string {
	name := fmt.Sprintf(runNameFormat, r.first, r.end, r.entryCount)
	if r.generation > 0 {
		return fmt.Sprintf("%s.%d", name, r.generation)
	}
	return name
}

func (r *run) getPath() string { return filepath.Join(r.directory, r.formatName()) }

// parseRunName returns nil unless name is that of a run.
func parseRunName(directory, name string) *run {
	r := &run{directory: directory}
	if count, _ := fmt.Sscanf(name, runNameFormat+".%d", &r.first, &r.end, &r.entryCount, &r.generation); count == 0 || r.first >= r.end || r.formatName() != name {
		return nil
	}
	return r
}

// computeHomePage returns the index of the first page that can hold prefix.
func (r *run) computeHomePage(prefix uint64) uint64 {
	rank, _ := bits.Mul64(prefix, r.entryCount)
	return rank / meanPageLoad
}

// computeChecksum covers the page's position too, which detects a misplaced page and a renamed file.
func (r *run) computeChecksum(pageIndex uint64, page []byte) uint32 {
	var position []byte
	for _, field := range []uint64{r.first, r.end, r.entryCount, pageIndex} {
		position = binary.BigEndian.AppendUint64(position, field)
	}
	return crc32.Update(crc32.ChecksumIEEE(position), crc32.IEEETable, page[crc32.Size:])
}

// writeRun sorts entries and stores them durably.
func writeRun(directory string, first, end uint64, entries []entry) (*run, error) {
	r := &run{directory: directory, first: first, end: end, entryCount: uint64(len(entries))}
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a[:], b[:]) })
	data := make([]byte, 0, (len(entries)/meanPageLoad+2)*pageSize)
	for pageIndex, isLast := uint64(0), false; !isLast; pageIndex++ {
		page, count := make([]byte, pageHeaderSize, pageSize), 0
		for ; count < min(pageCapacity, len(entries)) && r.computeHomePage(entries[count].getPrefix()) <= pageIndex; count++ {
			page = append(page, entries[count][:]...)
		}
		entries = entries[count:]
		if isLast = pageIndex >= r.entryCount/meanPageLoad && count < pageCapacity; !isLast {
			page = page[:pageSize]
		}
		binary.BigEndian.PutUint16(page[crc32.Size:], uint16(count))
		binary.BigEndian.PutUint32(page, r.computeChecksum(pageIndex, page))
		data = append(data, page...)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil { // It may have been removed since Open.
		return nil, err
	}
	for ; r.generation < maxGeneration; r.generation++ {
		if _, err := os.Lstat(r.getPath()); errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return r, atomicfile.Write(r.getPath(), data, 0o600)
}

// readPages passes the entries of each page from pageIndex on to visit, until that returns false.
func (r *run) readPages(pageIndex uint64, visit func(pageIndex uint64, entries []entry) bool) error {
	file, err := openFile(r.getPath())
	if errors.Is(err, fs.ErrNotExist) || vfs.IsMediaError(err) {
		return r.markDamaged(err)
	} else if err != nil { // For example, the process has too many open files.
		return err
	}
	defer file.Close()
	var page [pageSize]byte
	for entries := make([]entry, 0, pageCapacity); ; pageIndex++ {
		size, err := file.ReadAt(page[:], int64(pageIndex*pageSize))
		if err != nil && !errors.Is(err, io.EOF) {
			return r.markDamaged(err)
		}
		usedSize := pageHeaderSize + entrySize*int(binary.BigEndian.Uint16(page[crc32.Size:]))
		if size < usedSize || binary.BigEndian.Uint32(page[:]) != r.computeChecksum(pageIndex, page[:size]) {
			return r.markDamaged(fmt.Errorf("page %d of %s is truncated or has a wrong checksum", pageIndex, r.formatName()))
		}
		if !visit(pageIndex, appendEntries(entries, page[pageHeaderSize:usedSize])) {
			return nil
		}
	}
}

func (r *run) markDamaged(cause error) error {
	err := fmt.Errorf("%w: %w", errDamaged, cause)
	r.damage.Store(&err)
	return err
}

// findNumbers returns the block numbers of the entries with prefix.
func (r *run) findNumbers(prefix uint64) (numbers []uint64, err error) {
	err = r.readPages(r.computeHomePage(prefix), func(_ uint64, entries []entry) bool {
		for _, e := range entries {
			if e.getPrefix() == prefix {
				numbers = append(numbers, e.getNumber())
			}
		}
		return len(entries) == pageCapacity && entries[pageCapacity-1].getPrefix() <= prefix
	})
	return numbers, err
}

// visitEntries verifies every page, and passes its entries to visit.
func (r *run) visitEntries(visit func([]entry)) error {
	return r.readPages(0, func(pageIndex uint64, entries []entry) bool {
		visit(entries)
		return len(entries) == pageCapacity || pageIndex < r.entryCount/meanPageLoad
	})
}
