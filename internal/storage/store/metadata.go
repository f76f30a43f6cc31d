package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"strings"
	"time"
)

// TilesBlobName is the metadata blob that has its own reservation.
const TilesBlobName = "tiles"

const (
	radiusFileName = "radius"
	radiusSize     = 8
	metadataSuffix = ".metadata"

	// A metadata name must be a distinct, valid file name on every platform.
	metadataNameAlphabet  = "abcdefghijklmnopqrstuvwxyz0123456789-_"
	maxMetadataNameLength = 64
)

func checkMetadataName(name string) error {
	if name == "" || len(name) > maxMetadataNameLength || strings.Trim(name, metadataNameAlphabet) != "" {
		return fmt.Errorf("metadata name %q must have 1 to %d characters of a-z, 0-9, - and _", name, maxMetadataNameLength)
	}
	return nil
}

// WriteMetadata atomically and durably replaces the blob name. Space for it is
// reserved in a full store (see docs/storage.md). A blob that exceeds both its
// reservation and the free space gives ErrFull, keeps its previous version and
// lowers RecordCapacity until it fits.
func (s *Store) WriteMetadata(name string, data []byte) error {
	if err := errors.Join(checkMetadataName(name), checkDataSize(data)); err != nil {
		return err
	}
	s.lockWriter()
	defer s.unlockWriter()
	if s.closed.Load() {
		return ErrClosed
	}
	// Whatever the previous version does not release must remain free for removals.
	previousSize, _ := s.measureFile(s.getRootPath(name + metadataSuffix))
	requiredLength := int64(headerSize+len(data)) + max(0, s.getBudget().computeRemovalHeadroom()-previousSize)
	err := s.writeBlob(name, data, requiredLength)
	if errors.Is(err, ErrFull) {
		s.updateState(func() { s.budget.refusedBlobBytes = max(s.budget.refusedBlobBytes, s.EstimateSize(len(data))) })
	}
	if err != nil { // ErrFull is a fault too: no record can be stored without the state.
		s.updateState(func() { s.breaker.recordFailure(err, requiredLength, time.Now()) })
	}
	return err
}

// OverwriteMetadata durably replaces an existing blob of a few bytes in place, which needs
// no free block on most file systems. A crash during the call can leave the blob corrupt.
func (s *Store) OverwriteMetadata(name string, data []byte) error {
	if err := checkMetadataName(name); err != nil {
		return err
	}
	if headerSize+len(data) > sectorSize {
		return fmt.Errorf("metadata %q has %d bytes, and at most %d can be overwritten", name, len(data), sectorSize-headerSize)
	}
	s.lockWriter()
	defer s.unlockWriter()
	if s.closed.Load() {
		return ErrClosed
	}
	name += metadataSuffix
	return s.pinned.Overwrite(s.getRootPath(name), append(encodeHeader(Record{ID: sha256.Sum256([]byte(name)), Data: data}), data...))
}

func (s *Store) writeBlob(name string, data []byte, requiredLength int64) error {
	if err := s.measureRoot(); err != nil {
		return err
	}
	if err := s.ensureBlobSpace(requiredLength); err != nil {
		return err
	}
	return s.writeRootFile(name+metadataSuffix, data)
}

func (s *Store) ensureBlobSpace(length int64) error {
	if err := s.ensureFreeSpace(s.blockSize.estimateAllocation(length)); err != nil {
		return fmt.Errorf("allocate %d bytes for metadata: %w", length, err)
	}
	return nil
}

// GetTilesBlobLimit returns the length up to which the blob TilesBlobName leaves the other blobs their
// reservations. It is lower while the records exceed their capacity, as after an earlier release has filled the store.
func (s *Store) GetTilesBlobLimit() int64 {
	current := s.getBudget()
	freeBytes := current.computeRecordCapacity() + current.proofBytes - current.recordBytes
	excessBytes := max(0, -freeBytes-current.blockSize.countBytes(replacementBlocks))
	return min(current.computeBlobMargin()+max(0, current.computeTilesReservation()-excessBytes), minBlobReservation)
}

// ReadMetadata returns the blob name. It returns ErrNotFound if there is none and
// ErrCorrupt if verification fails; in both cases WriteMetadata can replace it.
func (s *Store) ReadMetadata(name string) ([]byte, error) {
	if err := checkMetadataName(name); err != nil {
		return nil, err
	}
	data, err := s.readRootFile(name + metadataSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("metadata %q: %w", name, ErrNotFound)
	}
	return data, err
}

// SetRadius makes radius durable and then applies it. It succeeds in a full store.
// After an error the previous radius stays in effect, and a restart finds either.
func (s *Store) SetRadius(radius uint64) error {
	s.lockWriter()
	defer s.unlockWriter()
	if s.closed.Load() {
		return ErrClosed
	}
	// The slack covers one temporary file, so leftovers must be removed first.
	if err := s.measureRoot(); err != nil {
		return s.observeWrite(err)
	}
	if err := s.writeRootFile(radiusFileName, encodeRadius(radius)); err != nil {
		return s.observeWrite(err)
	}
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	s.radius.Store(radius)
	return nil
}

// LimitRadius lowers the radius until the next SetRadius or Open, and writes nothing. It lets a node
// evict records from a file system that has no space for SetRadius.
func (s *Store) LimitRadius(radius uint64) {
	s.lockWriter()
	defer s.unlockWriter()
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	s.radius.Store(min(radius, s.Radius()))
}

func encodeRadius(radius uint64) []byte { return binary.BigEndian.AppendUint64(nil, radius) }

// loadRadius treats a missing or damaged radius as the maximum, at which no
// record can be evicted. It reports whether the file is valid.
func (s *Store) loadRadius() (bool, error) {
	data, err := s.readRootFile(radiusFileName)
	if err != nil && !isDamage(err) {
		return false, err
	}
	if len(data) != radiusSize {
		s.radius.Store(math.MaxUint64)
		return false, nil
	}
	s.radius.Store(binary.BigEndian.Uint64(data))
	return true, nil
}

func (s *Store) readRootFile(name string) ([]byte, error) {
	data, err := s.readFile(s.getRootPath(name), sha256.Sum256([]byte(name)))
	if errors.Is(err, ErrCorrupt) {
		s.corruptCount.Add(1)
	}
	return data, err
}

// writeRootFile atomically and durably replaces the file name. It requires
// writeLock and free space for the file.
func (s *Store) writeRootFile(name string, data []byte) error {
	defer func() { _ = s.measureRoot() }()
	path, err := s.writeTemporaryFile(int64(headerSize+len(data)), func(file io.Writer) error {
		return writeRecord(file, Record{ID: sha256.Sum256([]byte(name)), Data: data})
	})
	if err != nil {
		return err
	}
	if err := s.fileSystem.Rename(path, s.getRootPath(name)); err != nil {
		return err
	}
	return s.fileSystem.SyncDirectory(s.directory)
}

// writeTemporaryFile creates and syncs a file of length bytes outside the records
// directory. It requires writeLock. The file and its charge remain, also after an
// error, until measureRoot succeeds.
func (s *Store) writeTemporaryFile(length int64, write func(io.Writer) error) (string, error) {
	path := s.allocateTemporaryPath(s.directory)
	file, err := s.fileSystem.Create(path)
	if err != nil {
		return "", err
	}
	s.updateState(func() { s.budget.rootWriteBytes += s.blockSize.estimateAllocation(length) })
	if err = writeFile(file, length, write); err == nil {
		err = file.Sync()
	}
	return path, errors.Join(err, file.Close())
}
