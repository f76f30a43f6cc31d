package store

import (
	"errors"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/store/vfs"
)

const (
	// maxGroupCount bounds the file descriptors that one group commit holds.
	maxGroupCount = 64
	// maxGroupBytes ends a group, to bound the wait of other writers. At this
	// size the directory fsync is a negligible part of the commit.
	maxGroupBytes = 16 << 20
)

// stagedRecord is a request whose file exists and is counted in stagedBytes.
type stagedRecord struct {
	*putRequest
	file          vfs.File
	path          string // the temporary path; the final path once renamed
	renamed       bool
	estimatedSize int64
	allocatedSize int64
	growth        int64 // the expected change of recordBytes
}

// Put stores records in order and returns one result for each; nil means that
// the record is durable. A new record fails with ErrOutsideRadius or ErrFull. An
// existing record is replaced atomically at any distance, and in a full store
// too if its temporary copy fits under the cap. After an I/O error a replaced
// record has either its old or its new version. Put does not retain Data.
func (s *Store) Put(records []Record) []error {
	requests := make([]*putRequest, len(records))
	for i, record := range records {
		requests[i] = &putRequest{record: record, done: make(chan struct{})}
	}
	s.queue.pushRequests(requests)
	results := make([]error, len(records))
	for i, request := range requests {
		results[i] = s.observeWrite(s.awaitRequest(request))
	}
	return results
}

// awaitRequest commits groups until this or another goroutine completes request.
func (s *Store) awaitRequest(request *putRequest) error {
	for {
		select {
		case <-request.done:
			return request.err
		case s.writeLock <- struct{}{}:
		}
		select {
		case <-request.done:
		default:
			s.writeGroup()
		}
		s.unlockWriter()
	}
}

// writeGroup commits a prefix of the queue with one directory fsync. It requires
// writeLock. journal/store.md compares this order of system calls with others.
func (s *Store) writeGroup() {
	group := s.stageGroup()
	if len(group) == 0 {
		return
	}
	for _, staged := range group {
		if staged.err == nil {
			staged.err = staged.file.Sync()
		}
		staged.err = errors.Join(staged.err, staged.file.Close())
		if staged.err == nil {
			staged.allocatedSize, staged.err = s.measureFile(staged.path)
		}
	}
	s.commitGroup(group)
	for _, staged := range group {
		close(staged.done)
	}
}

// stageGroup writes queued records to temporary files. It completes the requests
// that fail before their file exists.
func (s *Store) stageGroup() []*stagedRecord {
	var group []*stagedRecord
	var groupBytes, groupGrowth int64
	for len(group) < maxGroupCount && groupBytes < maxGroupBytes {
		request := s.queue.peekRequest()
		hasSameID := func(staged *stagedRecord) bool { return staged.record.ID == request.record.ID }
		if request == nil || slices.ContainsFunc(group, hasSameID) {
			break
		}
		staged, err := s.stageRecord(request, groupGrowth)
		if err != nil && len(group) > 0 {
			break // The commit releases space and file descriptors; retry request in the next group.
		}
		s.queue.popRequest()
		if err != nil {
			request.err = err
			close(request.done)
			continue
		}
		group = append(group, staged)
		groupBytes += staged.estimatedSize
		groupGrowth += max(0, staged.growth)
	}
	return group
}

// admitRecord checks record against the radius and the record capacity, of which
// the group already claims groupGrowth. It returns the change of recordBytes.
func (s *Store) admitRecord(record Record, groupGrowth int64) (int64, error) {
	if s.closed.Load() {
		return 0, ErrClosed
	}
	if err := checkDataSize(record.Data); err != nil {
		return 0, err
	}
	growth := s.EstimateSize(len(record.Data))
	previous, isReplacement := s.getEntry(record.ID)
	if isReplacement {
		// Omit the worst-case extent blocks, so that an equal length is no growth.
		growth = s.blockSize.roundUp(int64(headerSize+len(record.Data))) - previous.Size
	} else if !s.isInRadius(record.ID) {
		return 0, ErrOutsideRadius
	}
	if !s.getBudget().canGrowRecords(groupGrowth+growth, isReplacement) {
		return 0, ErrFull
	}
	return growth, nil
}

// stageRecord returns an error only if it created no file. It stores a write
// error in request.
func (s *Store) stageRecord(request *putRequest, groupGrowth int64) (*stagedRecord, error) {
	growth, err := s.admitRecord(request.record, groupGrowth)
	if err != nil {
		return nil, err
	}
	size := s.EstimateSize(len(request.record.Data))
	if err := s.ensureFreeSpace(size); err != nil {
		return nil, err
	}
	path := s.allocateTemporaryPath(s.recordsDirectory)
	file, err := s.fileSystem.Create(path)
	if err != nil {
		return nil, err
	}
	s.updateState(func() { s.budget.stagedBytes += size })
	request.err = writeRecord(file, request.record)
	file.StartWriteback()
	return &stagedRecord{putRequest: request, file: file, path: path, estimatedSize: size, growth: growth}, nil
}

// checkFreeSpace returns ErrFull unless one directory entry and size bytes fit
// under the cap. It first measures the growth that earlier entries caused.
func (s *Store) checkFreeSpace(size int64) error {
	if err := s.measureRecordsDirectory(); err != nil {
		return err
	}
	if size > s.getBudget().computeFreeBytes() {
		return ErrFull
	}
	return nil
}

// ensureFreeSpace is checkFreeSpace for a new file. If the file needs the space
// of removed records, it first makes those removals durable.
func (s *Store) ensureFreeSpace(size int64) error {
	if err := s.checkFreeSpace(size); err != nil {
		return err
	}
	if current := s.getBudget(); size <= current.computeFreeBytes()-current.removedBytes {
		return nil
	}
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	return s.syncRecordsDirectory()
}

// commitGroup renames the synced files, syncs the directory and updates the index.
func (s *Store) commitGroup(group []*stagedRecord) {
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	for _, staged := range group {
		if staged.err == nil {
			staged.err = s.renameRecord(staged)
		}
	}
	syncError := s.syncRecordsDirectory()
	for _, staged := range group {
		if staged.renamed {
			staged.err = syncError
		}
		// A renamed replacement is the only copy, and one of its versions is
		// durable, so it stays even if the directory fsync failed.
		if staged.renamed && (syncError == nil || s.Has(staged.record.ID)) {
			s.publishRecord(staged)
		} else {
			s.abortRecord(staged)
		}
	}
	_ = s.measureRecordsDirectory() // Only for GetUsage: every write measures again.
}

func (s *Store) renameRecord(staged *stagedRecord) error {
	if !s.isInRadius(staged.record.ID) && !s.Has(staged.record.ID) {
		return ErrOutsideRadius // The previous version was evicted during staging.
	}
	if err := s.checkFreeSpace(0); err != nil {
		return err
	}
	path := s.getRecordPath(staged.record.ID)
	if err := s.fileSystem.Rename(staged.path, path); err != nil {
		return err
	}
	staged.path, staged.renamed, s.recordsDirty = path, true, true
	return nil
}

func (s *Store) publishRecord(staged *stagedRecord) {
	s.updateState(func() {
		previous, _ := s.index.getEntry(staged.record.ID)
		s.index.setEntry(Entry{ID: staged.record.ID, Size: staged.allocatedSize, Tag: staged.record.Tag})
		s.budget.recordBytes += staged.allocatedSize - previous.Size
		s.budget.removedBytes += previous.Size
		s.budget.stagedBytes -= staged.estimatedSize
	})
}

// abortRecord removes a staged file. If that fails, the file counts against the
// cap until the next Open.
func (s *Store) abortRecord(staged *stagedRecord) {
	err := s.removeFile(staged.path)
	s.recordsDirty = true
	s.updateState(func() {
		s.budget.stagedBytes -= staged.estimatedSize
		if err != nil {
			s.budget.unindexedBytes += staged.estimatedSize
		}
	})
}
