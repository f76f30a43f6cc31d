package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

// Near copies are a cache in the space that records do not use. They have their own
// directory and index, and count in no field of Usage but UsedBytes. Any other write
// deletes as many as it needs, lowest tag first, and then index pages. Only their deletions are made durable.
const (
	nearDirectoryName = "near-copies"
	// Once records and near copies exceed nearMaxPercent of the record capacity, near copies are
	// deleted down to nearTargetPercent. A release that takes them for foreign files is then not nearly full.
	nearMaxPercent    = 86
	nearTargetPercent = 80
)

// NearUsage is a snapshot of the near copies.
type NearUsage struct {
	Count int
	Bytes int64
	// Capacity is the value of Bytes that a deletion for space aims at.
	Capacity int64
	Reach    uint64 // distance of the farthest copy; 0 without copies
}

// computeNearCapacity returns the bytes that records leave of percent of the record capacity.
func (b budget) computeNearCapacity(percent int64) int64 {
	if b.isNearDisabled {
		return 0
	}
	return max(0, b.computeRecordCapacity()*percent/100-b.recordBytes)
}

// GetNearUsage returns the counters of the near copies in constant time.
func (s *Store) GetNearUsage() NearUsage {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	return NearUsage{
		Count:    s.nearIndex.entryCount,
		Bytes:    s.budget.nearBytes - s.budget.pageBytes,
		Capacity: max(0, s.budget.computeNearCapacity(nearTargetPercent)-s.budget.pageBytes),
		Reach:    s.nearIndex.getReach(),
	}
}

// HasNearCopy reports whether the store has a near copy of record id.
func (s *Store) HasNearCopy(id content.ID) bool {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	_, found := s.nearIndex.getEntry(id)
	return found
}

// ListNearCopies returns all near copies, nearest first.
func (s *Store) ListNearCopies() []Entry {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	return s.nearIndex.listEntries(nil, 0, math.MaxInt)
}

func (s *Store) getNearPath(id content.ID) string {
	return filepath.Join(s.directory, nearDirectoryName, id.String())
}

// GetNearCopy returns the verified data of a near copy, or ErrNotFound. It deletes a damaged one.
func (s *Store) GetNearCopy(id content.ID) ([]byte, error) {
	if !s.HasNearCopy(id) {
		return nil, ErrNotFound
	}
	return s.readCopy(id)
}

// readCopy reads a near copy or an index page, and deletes it if it is damaged.
func (s *Store) readCopy(id content.ID) ([]byte, error) {
	data, err := s.readFile(s.getNearPath(id), id)
	if !isDamage(err) {
		return data, err
	}
	s.lockWriter() // The read may have raced with a replacement.
	defer s.unlockWriter()
	if data, err = s.readFile(s.getNearPath(id), id); isDamage(err) {
		err = errors.Join(err, s.removeNearCopies(id))
	}
	return data, err
}

// PutNearCopy stores or replaces a near copy at any distance. It returns ErrFull if the copy
// alone exceeds NearUsage.Capacity. Its errors start no write fault.
func (s *Store) PutNearCopy(record Record) error {
	s.lockWriter()
	defer s.unlockWriter()
	return s.putCopy(record, s.GetNearUsage().Capacity)
}

// putCopy stores a near copy or an index page that takes at most maxSize bytes. It requires writeLock.
func (s *Store) putCopy(record Record, maxSize int64) error {
	if err := s.admitRecord(record, true); err != nil {
		return err
	}
	size := s.EstimateSize(len(record.Data))
	if size > maxSize {
		return ErrFull
	}
	if s.HasNearCopy(record.ID) || s.HasIndexPage(record.ID) {
		if err := s.removeNearCopies(record.ID); err != nil {
			return err
		}
	}
	// The directory and its entry must not use the slack, on which other writes rely.
	if err := s.ensureFreeSpace(size + s.blockSize.countBytes(slackBlocks)); err != nil {
		return err
	}
	err := s.writeNearCopy(record, size)
	s.disableNearCopiesAfter(err)
	return err
}

// writeNearCopy requires writeLock and size free bytes.
func (s *Store) writeNearCopy(record Record, size int64) error {
	directory, path := s.getRootPath(nearDirectoryName), s.getNearPath(record.ID)
	s.updateState(func() { s.budget.nearDirectoryBytes += s.blockSize.countBytes(slackBlocks) })
	defer s.measureNearDirectory()
	if err := s.fileSystem.MakeDirectory(directory); err != nil {
		return err
	}
	if info, err := s.fileSystem.Stat(directory); err != nil || !info.Mode.IsDir() {
		return cmp.Or(err, fmt.Errorf("%s is not a directory", directory))
	}
	file, err := s.fileSystem.Create(path)
	if err != nil {
		return err
	}
	s.updateState(func() { s.budget.nearBytes += size })
	err = errors.Join(writeFile(file, record.getLength(), func(writer io.Writer) error { return writeRecord(writer, record) }), file.Close())
	// The estimate stays charged, because the file system may allocate later.
	measuredSize, _ := s.measureFile(path)
	s.updateState(func() {
		s.budget.nearBytes += max(0, measuredSize-size)
		s.addCopy(indexEntry{id: record.ID, tag: record.Tag, size: uint32(max(size, measuredSize))})
	})
	if err != nil {
		return errors.Join(err, s.removeNearCopies(record.ID))
	}
	return nil
}

// measureNearDirectory keeps the previous charge if the size is unknown. It requires writeLock.
func (s *Store) measureNearDirectory() {
	if size, err := s.measureFile(s.getRootPath(nearDirectoryName)); ignoreNotExist(err) == nil {
		s.updateState(func() { s.budget.nearDirectoryBytes = size })
	}
}

// DiscardNearCopies deletes those of the near copies ids that exist.
func (s *Store) DiscardNearCopies(ids ...content.ID) error {
	if len(ids) == 0 {
		return nil
	}
	s.lockWriter()
	defer s.unlockWriter()
	if s.closed.Load() {
		return ErrClosed
	}
	return s.removeNearCopies(ids...)
}

// removeNearCopies releases the charge of a copy once its removal is durable. Until
// then the copy stays in the index, so that a later call retries. It requires writeLock.
func (s *Store) removeNearCopies(ids ...content.ID) (err error) {
	var removed []content.ID
	for _, id := range ids {
		removeError := s.removeFile(s.getNearPath(id))
		if err = cmp.Or(err, removeError); removeError == nil {
			removed = append(removed, id)
		}
	}
	if err := ignoreNotExist(s.fileSystem.SyncDirectory(s.getRootPath(nearDirectoryName))); err != nil {
		return err
	}
	s.updateState(func() {
		for _, id := range removed {
			s.budget.nearBytes -= s.removeCopy(id)
		}
	})
	return err
}

// releaseNearSpace deletes near copies until they are within their share, and size
// bytes are free or no copy remains. It requires writeLock.
func (s *Store) releaseNearSpace(size int64) error {
	current := s.getBudget()
	shortfall := size - current.computeFreeBytes()
	if current.nearBytes+current.nearDirectoryBytes == 0 ||
		shortfall <= 0 && current.nearBytes+current.nearDirectoryBytes <= current.computeNearCapacity(nearMaxPercent) {
		return nil
	}
	excess, entries := max(shortfall, current.nearBytes+current.nearDirectoryBytes-current.computeNearCapacity(nearTargetPercent)), s.ListNearCopies()
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Tag, b.Tag) })
	entries = append(entries, s.listPagesFarthestFirst()...)
	ids, removalCount := make([]content.ID, len(entries)), 0
	for index, entry := range entries {
		if ids[index] = entry.ID; excess > 0 {
			removalCount, excess = removalCount+1, excess-entry.Size
		}
	}
	if s.removeNearCopies(ids[:removalCount]...) != nil {
		return s.removeNearCopies(ids...) // One undeletable file must not fail a record.
	}
	if removalCount < len(ids) {
		return nil
	}
	// An ext4 directory never shrinks. One with foreign files stays.
	err := s.removeFile(s.getRootPath(nearDirectoryName))
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err = cmp.Or(err, s.fileSystem.SyncDirectory(s.directory)); err == nil {
		s.measureNearDirectory()
	}
	return err
}

// disableNearCopiesAfter deletes all near copies, and refuses them until the next Open, if
// result shows that the file system is smaller than the cap. It requires writeLock.
func (s *Store) disableNearCopiesAfter(result error) {
	if errors.Is(result, syscall.ENOSPC) || errors.Is(result, syscall.EDQUOT) {
		s.updateState(func() { s.budget.isNearDisabled = true })
		_ = s.releaseNearSpace(0) // The next write retries.
	}
}

// scanNearCopies indexes the near copies during Open, and returns those with a bad header or length.
func (s *Store) scanNearCopies() (damaged []content.ID, err error) {
	s.nearIndex.origin = s.nodeID.Position()
	s.pageIndex.origin = s.nodeID.Position()
	directory := s.getRootPath(nearDirectoryName)
	info, err := s.fileSystem.Stat(directory)
	if isMediaError(err) {
		return nil, nil // scanRoot has charged it.
	}
	if err != nil || !info.Mode.IsDir() {
		return nil, ignoreNotExist(err)
	}
	s.budget.nearDirectoryBytes = s.blockSize.computeCharge(info)
	err = s.visitDirectory(directory, func(path string, info vfs.Info) error {
		id, isRecord := parseRecordName(filepath.Base(path))
		size := s.blockSize.computeCharge(info)
		if !isRecord || !info.Mode.IsRegular() || size > 2*MaxDataSize {
			return s.addTreeSize(&s.budget.unindexedBytes, path, info)
		}
		decoded, err := s.readFileHeader(path, id, info)
		if err != nil {
			damaged = append(damaged, id)
		}
		size = max(size, s.blockSize.estimateAllocation(info.ApparentSize))
		s.addCopy(indexEntry{id: id, tag: decoded.tag, size: uint32(size)})
		s.budget.nearBytes += size
		return nil
	})
	return damaged, err
}
