// Package txindex maps transaction hashes to the numbers of final blocks.
//
// An entry is the first 6 bytes of a hash and a 5-byte block number. A lookup
// therefore gives candidates, which the caller checks against the block.
//
// The index is a directory of runs. A run is an immutable file with the sorted
// entries of a range of blocks, named FIRST-END-ENTRY_COUNT.run. No other file
// describes the runs, so damage loses only the blocks of one, which are then
// indexed again; if the name is still in use, it gets a suffix such as ".1".
// A run is a sequence of 4,096-byte pages, of which the last has
// no padding. Integers are big-endian:
//
//	CRC-32 (4) | entry count (2) | entries (11 each) | zero padding
//
// The CRC covers the three numbers of the name and the page index (8 each), and
// the rest of the page. An entry is in the page that is proportional to its
// prefix, or after it if the pages in between are full. A full page is never
// the last. So a lookup usually reads one page of each run.
//
// An Index is safe for concurrent use. Only one process may open it.
package txindex

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// A merged run has at most 1/mergeDivisor of all entries, which bounds
	// the share that damage loses, and the extra disk space during a merge.
	mergeDivisor = 8
	// minMergeLimit keeps the unused ends of file system blocks a small part of a small index.
	minMergeLimit = 1 << 13
	// maxMergeLimit bounds the memory of a merge to twice 88 MiB.
	maxMergeLimit = 8 << 20
)

// State is the progress of an index.
type State struct {
	// BlockCount is the number of indexed blocks, from block 0 and without gaps.
	BlockCount       uint64
	TransactionCount uint64
}

// Index is an open index.
type Index struct {
	directory string
	// conversionError describes the damage that Open found in a bbolt file or at the start of a run.
	conversionError error

	// mutex is held for reading while the files of runs are read. Only the goroutine
	// of FollowMesh changes runs, so it reads them without the mutex.
	mutex sync.RWMutex
	// runs is sorted by block number and has no overlaps.
	runs []*run
}

// Open opens or creates the index in the directory that is path with the extension
// ".runs". It converts and deletes a bbolt file of an earlier release at path.
func Open(path string) (*Index, error) {
	x := &Index{directory: strings.TrimSuffix(path, filepath.Ext(path)) + ".runs"}
	err := os.MkdirAll(x.directory, 0o700)
	if err == nil {
		err = atomicfile.RemoveTemporaryFiles(x.directory)
	}
	if err == nil {
		err = convertLegacyFile(path, x.directory)
	}
	if errors.Is(err, errDamaged) {
		x.conversionError, err = err, nil
	}
	if err == nil {
		err = x.loadRuns()
	}
	if err != nil {
		return nil, fmt.Errorf("transaction index %s: %w", x.directory, err)
	}
	return x, nil
}

// loadRuns also deletes the inputs of a merge that a crash interrupted.
func (x *Index) loadRuns() error {
	files, err := os.ReadDir(x.directory)
	var found, obsolete []*run
	for _, file := range files {
		r := parseRunName(x.directory, file.Name())
		if r == nil {
			continue
		}
		// A file with a damaged inode cannot be deleted, and must not displace the runs that have replaced it.
		if damage := r.readPages(0, func(uint64, []entry) bool { return false }); errors.Is(damage, errDamaged) {
			x.conversionError = errors.Join(x.conversionError, damage, removeFiles(r))
		} else {
			found = append(found, r)
		}
	}
	slices.SortFunc(found, func(a, b *run) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.end, a.end)) })
	for _, r := range found {
		if len(x.runs) > 0 && r.first < x.runs[len(x.runs)-1].end {
			obsolete = append(obsolete, r)
		} else {
			x.runs = append(x.runs, r)
		}
	}
	return errors.Join(err, removeFiles(obsolete...))
}

func removeFiles(runs ...*run) (err error) {
	for _, r := range runs {
		if removeErr := os.Remove(r.getPath()); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

// Close makes the deletions of merged runs durable. An Index keeps no file open.
func (x *Index) Close() error { return atomicfile.SyncDirectory(x.directory) }

// GetState returns the committed progress. It omits the runs that are known to be damaged, and returns the error of one.
func (x *Index) GetState() (state State, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, r := range x.runs {
		if damage := r.damage.Load(); damage != nil {
			err = *damage
			continue
		}
		if state.TransactionCount += r.entryCount; r.first == state.BlockCount {
			state.BlockCount = r.end
		}
	}
	return state, err
}

// FindCandidates returns blocks that may contain the transaction. No other block below blockCount does.
func (x *Index) FindCandidates(hash ledger.Hash) (numbers []uint64, blockCount uint64, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, r := range x.runs {
		found, err := r.findNumbers(encodeEntry(hash, 0).getPrefix())
		if errors.Is(err, errDamaged) {
			continue
		} else if err != nil {
			return nil, 0, err
		}
		if numbers = append(numbers, found...); r.first == blockCount {
			blockCount = r.end
		}
	}
	return numbers, blockCount, nil
}

// findGap returns the lowest blocks, from first to end-1, that have no run and are not below start.
func (x *Index) findGap(start uint64) (first, end uint64) {
	for _, r := range x.runs {
		if r.first > start {
			return start, r.first
		}
		start = max(start, r.end)
	}
	return start, math.MaxUint64
}

// addRun commits the entries of the blocks from first to end-1, which have no run. It merges
// them with the preceding runs of similar size, so an entry is rewritten O(log n) times.
func (x *Index) addRun(first, end uint64, entries []entry) error {
	state, _ := x.GetState() // Damage does not prevent a commit.
	mergeLimit := min(max(state.TransactionCount/mergeDivisor, minMergeLimit), maxMergeLimit)
	endIndex, _ := slices.BinarySearchFunc(x.runs, first, func(r *run, first uint64) int { return cmp.Compare(r.first, first) })
	startIndex := endIndex
	for ; startIndex > 0; startIndex-- {
		previous, count := x.runs[startIndex-1], uint64(len(entries))
		if previous.end != first || previous.entryCount > 2*count || previous.entryCount+count > mergeLimit {
			break
		}
		merged := slices.Grow(entries, int(previous.entryCount))
		if previous.visitEntries(func(page []entry) { merged = append(merged, page...) }) != nil {
			break
		}
		first, entries = previous.first, merged
	}
	added, err := writeRun(x.directory, first, end, entries)
	if err != nil {
		return err
	}
	return x.replaceRuns(startIndex, endIndex, added)
}

// replaceRuns deletes the runs from startIndex to endIndex-1, and inserts added.
func (x *Index) replaceRuns(startIndex, endIndex int, added ...*run) error {
	obsolete := slices.Clone(x.runs[startIndex:endIndex])
	x.mutex.Lock()
	x.runs = slices.Replace(x.runs, startIndex, endIndex, added...)
	x.mutex.Unlock()
	return removeFiles(obsolete...)
}
