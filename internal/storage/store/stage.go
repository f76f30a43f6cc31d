package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

// errDamagedInode fails the write of one record, and starts no write fault.
var errDamagedInode = errors.New("a file with a damaged inode has the record's name; run fsck")

// stagedFile is a temporary file that is counted in stagedBytes. It becomes a
// pack or the file of one record.
type stagedFile struct {
	pack          // the content so far
	number        packNumber
	requests      []*putRequest
	records       []Record // written by writeContent
	trailer       []byte   // follows the records; see encodeUnverified
	isWritten     bool
	isShrinking   bool // replaces a pack with a part of its content
	file          vfs.File
	path          string // the temporary path; the final path once renamed
	renamed       bool
	estimatedSize int64
	err           error // the first failure
}

// createStagedFile creates a file for at most maxLength bytes. It requires writeLock.
func (s *Store) createStagedFile(number packNumber, maxLength int64) (*stagedFile, error) {
	size := s.blockSize.estimateAllocation(maxLength)
	if err := cmp.Or(s.pinned.CheckPaths(), s.ensureFreeSpace(size)); err != nil {
		return nil, err
	}
	return s.createChargedFile(number, size)
}

// createChargedFile creates a file and charges size bytes for it, without a check of the cap. It requires writeLock.
func (s *Store) createChargedFile(number packNumber, size int64) (*stagedFile, error) {
	path := s.allocateTemporaryPath(s.recordsDirectory)
	file, err := s.fileSystem.Create(path)
	if err != nil {
		return nil, err
	}
	s.updateState(func() { s.budget.stagedBytes += size })
	return &stagedFile{number: number, file: file, path: path, estimatedSize: size}, nil
}

// stagePack starts the next version of a pack with the records that it keeps.
func (s *Store) stagePack(number packNumber, kept packContent) (*stagedFile, error) {
	trailer := encodeUnverified(kept.unverified)
	staged, err := s.createStagedFile(number, max(maxPackLength, sumLengths(kept.records))+int64(len(trailer)))
	if err != nil {
		return nil, err
	}
	staged.setContent(kept.records, trailer)
	return staged, nil
}

// stageShrunkPack is stagePack for a version that gains no record. Only such a rewrite can
// release the space that foreign files have taken, so it requires only that the store's own files fit the cap.
func (s *Store) stageShrunkPack(number packNumber, kept packContent) (*stagedFile, error) {
	trailer := encodeUnverified(kept.unverified)
	size := s.blockSize.estimateAllocation(sumLengths(kept.records) + int64(len(trailer)))
	err := s.ensureFreeSpace(size)
	if errors.Is(err, ErrFull) {
		err = s.ensureFreeSpace(size - s.getBudget().root.foreignBytes)
	}
	if err != nil {
		return nil, err
	}
	staged, err := s.createChargedFile(number, size)
	if err != nil {
		return nil, err
	}
	staged.isShrinking = true
	staged.setContent(kept.records, trailer)
	return staged, nil
}

func (f *stagedFile) setContent(records []Record, trailer []byte) {
	for _, record := range records {
		f.appendRecord(record)
	}
	f.trailer = trailer
}

func (f *stagedFile) appendRecord(record Record) {
	f.recordCount++
	f.length += record.getLength()
	f.records = append(f.records, record)
}

// writeContent writes the file once its content is complete. Later calls do nothing.
func (f *stagedFile) writeContent() {
	if f.isWritten {
		return
	}
	f.isWritten = true
	f.err = writeFile(f.file, f.length+int64(len(f.trailer)), func(writer io.Writer) (err error) {
		for _, record := range f.records {
			if err := writeRecord(writer, record); err != nil {
				return err
			}
		}
		if len(f.trailer) > 0 {
			_, err = writer.Write(f.trailer)
		}
		return err
	})
	f.records = nil
	f.file.StartWriteback()
}

// syncStagedFile makes the file's content durable, closes it and measures it.
func (s *Store) syncStagedFile(staged *stagedFile) {
	if staged.writeContent(); staged.err == nil {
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
	if !staged.isShrinking {
		// A record in a detached directory must not be confirmed, because the next Open would not find it.
		if staged.err = cmp.Or(s.pinned.CheckPaths(), s.checkFreeSpace(0)); staged.err != nil {
			return
		}
	}
	if staged.err = s.fileSystem.Rename(staged.path, path); staged.err == nil {
		staged.path, staged.renamed, s.recordsDirty = path, true, true
	} else if _, err := s.fileSystem.Stat(path); isMediaError(err) && !s.replacesFile(staged) {
		staged.err = fmt.Errorf("%w: %w", errDamagedInode, staged.err)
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
			s.setEntry(entry, request.record.getLength())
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
