package store

import (
	"errors"

	"github.com/nuvola-mesh/nuvola/internal/store/vfs"
)

// stagedFile is a temporary file that is counted in stagedBytes. It becomes a
// pack or the file of one record.
type stagedFile struct {
	pack          // the content so far
	number        packNumber
	requests      []*putRequest
	file          vfs.File
	path          string // the temporary path; the final path once renamed
	renamed       bool
	estimatedSize int64
	err           error // the first failure
}

// createStagedFile creates a file for at most maxLength bytes. It requires writeLock.
func (s *Store) createStagedFile(number packNumber, maxLength int64) (*stagedFile, error) {
	size := s.blockSize.estimateAllocation(maxLength)
	if err := s.ensureFreeSpace(size); err != nil {
		return nil, err
	}
	path := s.allocateTemporaryPath(s.recordsDirectory)
	file, err := s.fileSystem.Create(path)
	if err != nil {
		return nil, err
	}
	s.updateState(func() { s.budget.stagedBytes += size })
	return &stagedFile{number: number, file: file, path: path, estimatedSize: size}, nil
}

// stagePack starts the next version of a pack with the records that it keeps.
func (s *Store) stagePack(number packNumber, records []Record) (*stagedFile, error) {
	staged, err := s.createStagedFile(number, max(maxPackLength, sumLengths(records)))
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		staged.appendRecord(record)
	}
	return staged, nil
}

func (f *stagedFile) appendRecord(record Record) {
	f.recordCount++
	f.length += record.getLength()
	if f.err == nil {
		f.err = writeRecord(f.file, record)
	}
}

// syncStagedFile makes the file's content durable, closes it and measures it.
func (s *Store) syncStagedFile(staged *stagedFile) {
	if staged.err == nil {
		staged.err = staged.file.Sync()
	}
	staged.err = errors.Join(staged.err, staged.file.Close())
	if staged.err == nil {
		staged.allocatedSize, staged.err = s.measureFile(staged.path)
	}
}

// renameStagedFile gives a file that has not failed its final name. It requires namespaceMutex.
func (s *Store) renameStagedFile(staged *stagedFile) {
	if staged.err != nil {
		return
	}
	path := s.getPackPath(staged.number)
	if staged.number == noPack {
		id := staged.requests[0].record.ID
		if !s.isInRadius(id) && !s.Has(id) {
			staged.err = ErrOutsideRadius // The previous version was evicted during staging.
			return
		}
		path = s.getRecordPath(id)
	}
	if staged.err = s.checkFreeSpace(0); staged.err != nil {
		return
	}
	if staged.err = s.fileSystem.Rename(staged.path, path); staged.err == nil {
		staged.path, staged.renamed, s.recordsDirty = path, true, true
	}
}

// publishStagedFile moves a renamed file into the index and the budget. If the
// directory fsync failed, its new records stay dead. It requires stateMutex.
func (s *Store) publishStagedFile(staged *stagedFile) {
	for _, request := range staged.requests {
		entry := indexEntry{id: request.record.ID, tag: request.record.Tag, size: uint32(request.record.getLength()), pack: staged.number}
		if staged.number == noPack {
			entry.size = uint32(staged.allocatedSize)
		}
		if _, isReplacement := s.index.getEntry(entry.id); isReplacement || staged.err == nil {
			s.setEntry(entry)
		}
	}
	if staged.number != noPack {
		s.setPackFile(staged.number, staged.allocatedSize)
	}
	s.budget.stagedBytes -= staged.estimatedSize
}

// abortStagedFile removes a staged file. If that fails, the file counts against
// the cap until the next Open. It requires namespaceMutex.
func (s *Store) abortStagedFile(staged *stagedFile) {
	err := s.removeFile(staged.path)
	s.recordsDirty = true
	s.updateState(func() {
		s.budget.stagedBytes -= staged.estimatedSize
		if err != nil {
			s.budget.unindexedBytes += staged.estimatedSize
		}
	})
}
