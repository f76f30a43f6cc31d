// Package store is a node's capped, crash-safe store of opaque records.
//
// # Layout
//
// Beside the files of package datadir, a data directory contains:
//
//	node.key, node.key.backup   two copies of the Ed25519 seed
//	radius                      the radius, 8 bytes big-endian
//	NAME.metadata               one metadata blob
//	records/ID                  one record; ID is 64 lowercase hex digits
//	records/pack-N              up to 32 records of at most 32 KiB, concatenated
//	.nuvola-tmp-N               an unfinished write, in either directory
//	near-copies/ID              one cached record or index page, to which the durability below does not apply
//
// A pack may end with unverifiedMarker and the records that followed a damaged header
// and have not verified yet. They are not in the index.
//
// Each file is immutable, so a change of a pack replaces the whole file. Each
// record and each other file starts with this header (integers are big-endian):
//
//	offset  size  field
//	0       4     "NVS" and the format version, 1
//	4       32    record ID; for other files, SHA-256 of the file name
//	36      8     tag
//	44      4     payload length
//	48      4     CRC-32C of the payload
//	52      4     CRC-32C of bytes 0 to 51
//
// # Invariants
//
// A file gets its final name only after its fsync, and a record enters the index
// only after the fsync of its directory. An upper bound of a file's allocated
// size is charged against the cap before the file is created, and the charge is
// released only after the file is removed.
//
// # Concurrency
//
// All methods are safe for concurrent use. One goroutine writes at a time, and
// commits the records of all waiting callers together. The lock order is
// writeLock, namespaceMutex, stateMutex. No I/O occurs under stateMutex, the only
// lock of GetUsage, Radius, Has, Find and ListFrom.
package store

import (
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/datadir"
	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

// Errors of the store. Match them with errors.Is.
var (
	ErrFull          = errors.New("store is full")
	ErrOutsideRadius = errors.New("record is outside the radius")
	ErrInsideRadius  = errors.New("record is inside the radius")
	ErrNotFound      = errors.New("not found in the store")
	ErrCorrupt       = errors.New("stored file is corrupt")
	ErrTooLarge      = errors.New("data is too large")
	ErrCapTooSmall   = errors.New("cap is too small")
	ErrOverCap       = errors.New("data directory does not fit the cap")
	ErrClosed        = errors.New("store is closed")
)

// FS is the file system of a store.
type FS = vfs.FS

// Record is an argument of Put.
type Record struct {
	ID   content.ID
	Tag  uint64 // opaque; kept in the file header and the index
	Data []byte
}

// Entry describes a stored record.
type Entry struct {
	ID   content.ID
	Size int64 // allocated bytes; for a packed record, its length with the header
	Tag  uint64
}

// Usage is a snapshot of the store's counters.
type Usage struct {
	CapBytes    int64
	UsedBytes   int64 // the whole directory, including writes in progress
	RecordBytes int64 // the sum of Entry.Size
	// RecordCapacity is the value of RecordBytes up to which Put accepts new
	// records. It excludes the proofs that records lack. It decreases as
	// metadata, the directory and the padding of packs grow,
	// so RecordBytes can exceed it.
	// A drain is complete when RecordBytes <= RecordCapacity.
	RecordCapacity   int64
	RecordCount      int
	Reach            uint64 // distance of the farthest record; 0 without records
	CorruptCount     uint64 // corrupt files detected by Open and since
	UnreadableCount  uint64 // records that left the index after EIO since Open
	FailedWriteCount uint64 // failed writes, removals and probes since Open
	// WriteFault is non-nil from a failed write until ProbeWrites succeeds. Writes
	// are still attempted, but callers should not download records for them.
	WriteFault *WriteFault
}

// Store is an open data directory.
type Store struct {
	fileSystem       FS
	pinned           *vfs.Pinned // directory and recordsDirectory
	directory        string
	recordsDirectory string
	directoryLock    *datadir.Directory
	privateKey       ed25519.PrivateKey
	nodeID           content.ID
	blockSize        blockSize
	isAuthentic      func(Record) bool

	radius          atomic.Uint64 // written under writeLock and namespaceMutex
	closed          atomic.Bool   // written under writeLock and namespaceMutex
	corruptCount    atomic.Uint64
	unreadableCount atomic.Uint64
	queue           putQueue

	// writeLock is held by the goroutine that allocates disk space. It is a
	// channel so that Put can wait for either the lock or its result.
	writeLock      chan struct{}
	temporaryCount uint64
	dirtyPacks     []packNumber // had dead or damaged records at Open
	// unverifiedCounts has the number of unverified records of each pack that has any.
	unverifiedCounts map[packNumber]int

	// namespaceMutex is held while record file names and the index disagree.
	namespaceMutex sync.Mutex
	recordsDirty   bool // recordsDirectory has changes that are not yet durable

	stateMutex sync.RWMutex
	catalog
	nearIndex index
	pageIndex index
	breaker   writeBreaker
}

// PrivateKey returns the node's key.
func (s *Store) PrivateKey() ed25519.PrivateKey { return s.privateKey }

// NodeID returns the SHA-256 of the node's public key.
func (s *Store) NodeID() content.ID { return s.nodeID }

// Radius returns the largest distance at which Put accepts a new record.
func (s *Store) Radius() uint64 { return s.radius.Load() }

// Has reports whether the record id is stored durably.
func (s *Store) Has(id content.ID) bool {
	_, found := s.getEntry(id)
	return found
}

// Find returns a record whose ID has the given position.
func (s *Store) Find(position uint64) (Entry, bool) {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	entry, found := s.index.findPosition(position)
	return entry.convertToEntry(), found
}

// GetUsage returns the store's counters in constant time.
func (s *Store) GetUsage() Usage {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	return Usage{
		CapBytes:         s.budget.capBytes,
		UsedBytes:        s.budget.computeUsedBytes(),
		RecordBytes:      s.budget.recordBytes,
		RecordCapacity:   max(0, s.budget.computeRecordCapacity()),
		RecordCount:      s.index.entryCount,
		Reach:            s.index.getReach(),
		CorruptCount:     s.corruptCount.Load(),
		UnreadableCount:  s.unreadableCount.Load(),
		FailedWriteCount: s.breaker.failureCount,
		WriteFault:       s.breaker.fault,
	}
}

// EstimateSize returns the free record capacity that Put requires for a new
// record of dataLength bytes. It is an upper bound of the resulting Entry.Size.
func (s *Store) EstimateSize(dataLength int) int64 {
	return s.blockSize.estimateAllocation(int64(headerSize + dataLength))
}

// Close waits for the write in progress, makes removals durable and unlocks the
// directory. Later reads and writes return ErrClosed. Close is idempotent.
func (s *Store) Close() error {
	s.lockWriter()
	defer s.unlockWriter()
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	if s.closed.Swap(true) {
		return nil
	}
	return errors.Join(s.syncRecordsDirectory(), s.pinned.Close(), s.directoryLock.Close())
}

func (s *Store) lockWriter()   { s.writeLock <- struct{}{} }
func (s *Store) unlockWriter() { <-s.writeLock }

func (s *Store) getRootPath(name string) string { return filepath.Join(s.directory, name) }

func (s *Store) isInRadius(id content.ID) bool {
	return id.Position()^s.nodeID.Position() <= s.Radius()
}

func (s *Store) getEntry(id content.ID) (indexEntry, bool) {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	return s.index.getEntry(id)
}

func (s *Store) getBudget() budget {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	return s.budget
}

// updateState runs update with exclusive access to index and budget.
func (s *Store) updateState(update func()) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	update()
}
