// Package txindex maps transaction hashes to the numbers of final blocks, in a bbolt file.
//
// An entry is the first 6 bytes of a hash and a 5-byte block number. A lookup
// therefore gives candidates, which the caller checks against the block.
//
// Inserting random keys would rewrite one page per transaction and leave pages
// half empty. Instead, each commit appends a sorted run, and the newest runs are
// merged once. A lookup reads one page of each run. Integers are big-endian:
//
//	bucket "runs-v1":  first block of the run (8) | last entry (11) -> entries | CRC-32 of the entries (4)
//	bucket "state-v1": "state" -> the fields of State (8 each)
//
// Runs and state change in one durable transaction. An Index is safe for
// concurrent use.
package txindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// prefixSize gives a false candidate in 1 of 70,000 lookups among 4 billion transactions.
	prefixSize = 6
	numberSize = 5
	entrySize  = prefixSize + numberSize
	runIDSize  = 8
	// Four values of chunkEntryCount entries fill a page.
	pageSize        = 4096
	chunkEntryCount = 89
	// A merge leaves the pages of its inputs free, so merging at 1/mergeDivisor
	// of all entries bounds the unused part of the file.
	mergeDivisor = 8
	// maxMergeCount bounds the memory of a merge to a few times 44 MiB.
	maxMergeCount = 4 << 20
	// allocationSize replaces bbolt's growth step of 16 MiB, which would dominate a small index.
	allocationSize = 64 << 10
	// lockTimeout turns a second process on the file into an error.
	lockTimeout = time.Second
)

var (
	runsBucket, stateBucket, stateKey = []byte("runs-v1"), []byte("state-v1"), []byte("state")

	errCorrupt = errors.New("the transaction index is corrupt: delete its file to rebuild it")
)

type entry [entrySize]byte

func encodeEntry(hash ledger.Hash, number uint64) (e entry) {
	binary.BigEndian.PutUint64(e[entrySize-8:], number)
	copy(e[:prefixSize], hash[:])
	return e
}

func (e entry) getNumber() uint64 {
	return binary.BigEndian.Uint64(e[entrySize-8:]) & (1<<(8*numberSize) - 1)
}

// State is the progress of an index.
type State struct {
	// BlockCount is the number of indexed blocks, from block 0 and without gaps.
	BlockCount       uint64
	TransactionCount uint64
	// The runs before block MergedBlockCount are never rewritten.
	MergedBlockCount, MergedTransactionCount uint64
}

// Index is an open index file.
type Index struct{ database *bbolt.DB }

// Open opens or creates the index at path.
func Open(path string) (*Index, error) {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{PageSize: pageSize, Timeout: lockTimeout, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return nil, fmt.Errorf("transaction index %s: %w", path, err)
	}
	database.AllocSize = allocationSize
	if err := database.Update(func(tx *bbolt.Tx) error {
		_, runsErr := tx.CreateBucketIfNotExists(runsBucket)
		_, stateErr := tx.CreateBucketIfNotExists(stateBucket)
		return errors.Join(runsErr, stateErr)
	}); err != nil {
		return nil, fmt.Errorf("transaction index %s: %w", path, errors.Join(err, database.Close()))
	}
	return &Index{database}, nil
}

// Close waits for the calls in progress and closes the file.
func (x *Index) Close() error { return x.database.Close() }

// GetState returns the committed progress.
func (x *Index) GetState() (state State, err error) {
	err = x.database.View(func(tx *bbolt.Tx) error { return readState(tx, &state) })
	return state, err
}

func readState(tx *bbolt.Tx, state *State) (err error) {
	if encoded := tx.Bucket(stateBucket).Get(stateKey); encoded != nil {
		_, err = binary.Decode(encoded, binary.BigEndian, state)
	}
	return err
}

// FindCandidates returns the blocks below blockCount that may contain the transaction.
func (x *Index) FindCandidates(hash ledger.Hash) (numbers []uint64, blockCount uint64, err error) {
	var state State
	prefix := hash[:prefixSize]
	err = x.database.View(func(tx *bbolt.Tx) error {
		cursor := tx.Bucket(runsBucket).Cursor()
		for key, _ := cursor.First(); key != nil; {
			var value []byte
			firstNumber := binary.BigEndian.Uint64(key)
			runID := encodeRunID(firstNumber)
			start := slices.Concat(runID, prefix)
			for key, value = cursor.Seek(start); bytes.HasPrefix(key, runID); key, value = cursor.Next() {
				if err := visitChunk(value, func(e entry) {
					if bytes.Equal(e[:prefixSize], prefix) {
						numbers = append(numbers, e.getNumber())
					}
				}); err != nil {
					return err
				}
				if !bytes.HasPrefix(key, start) {
					break
				}
			}
			key, _ = cursor.Seek(encodeRunID(firstNumber + 1))
		}
		return readState(tx, &state)
	})
	return numbers, state.BlockCount, err
}

func encodeRunID(firstNumber uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, runIDSize), firstNumber)
}

func visitChunk(value []byte, visit func(entry)) error {
	size := len(value) - crc32.Size
	if size <= 0 || size%entrySize != 0 || crc32.ChecksumIEEE(value[:size]) != binary.BigEndian.Uint32(value[size:]) {
		return errCorrupt
	}
	for encoded := range slices.Chunk(value[:size], entrySize) {
		visit(entry(encoded))
	}
	return nil
}

// appendRun commits the entries of all blocks from State.BlockCount to blockCount-1.
func (x *Index) appendRun(entries []entry, blockCount uint64) error {
	return x.database.Update(func(tx *bbolt.Tx) (err error) {
		var state State
		if err := readState(tx, &state); err != nil {
			return err
		}
		runs, firstNumber := tx.Bucket(runsBucket), state.BlockCount
		state.BlockCount = blockCount
		state.TransactionCount += uint64(len(entries))
		if state.TransactionCount-state.MergedTransactionCount >= min(state.TransactionCount/mergeDivisor, maxMergeCount) {
			firstNumber = state.MergedBlockCount
			if entries, err = removeRuns(runs, firstNumber, entries); err != nil {
				return err
			}
			state.MergedBlockCount, state.MergedTransactionCount = state.BlockCount, state.TransactionCount
		}
		encoded, err := binary.Append(nil, binary.BigEndian, state)
		return errors.Join(err, writeRun(runs, firstNumber, entries), tx.Bucket(stateBucket).Put(stateKey, encoded))
	})
}

// removeRuns deletes the runs from block firstNumber on, and appends their entries to entries.
func removeRuns(runs *bbolt.Bucket, firstNumber uint64, entries []entry) ([]entry, error) {
	var keys [][]byte
	cursor := runs.Cursor()
	for key, value := cursor.Seek(encodeRunID(firstNumber)); key != nil; key, value = cursor.Next() {
		keys = append(keys, key)
		if err := visitChunk(value, func(e entry) { entries = append(entries, e) }); err != nil {
			return nil, err
		}
	}
	for _, key := range keys {
		if err := runs.Delete(key); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func writeRun(runs *bbolt.Bucket, firstNumber uint64, entries []entry) error {
	runs.FillPercent = 1
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a[:], b[:]) })
	for chunk := range slices.Chunk(entries, chunkEntryCount) {
		value := make([]byte, 0, len(chunk)*entrySize+crc32.Size)
		for _, e := range chunk {
			value = append(value, e[:]...)
		}
		key := append(encodeRunID(firstNumber), chunk[len(chunk)-1][:]...)
		if err := runs.Put(key, binary.BigEndian.AppendUint32(value, crc32.ChecksumIEEE(value))); err != nil {
			return err
		}
	}
	return nil
}
