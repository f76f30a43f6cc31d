package store

import (
	"cmp"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
)

const (
	// maxGroupCount bounds the file descriptors that one group commit holds.
	maxGroupCount = 64
	// maxGroupBytes ends a group, to bound the wait of other writers. At this
	// size the directory fsync is a negligible part of the commit.
	maxGroupBytes = 16 << 20
)

// group is the staged files of one commit.
type group struct {
	files []*stagedFile
	// openPack is the file that takes further small records, or nil.
	openPack *stagedFile
	ids      map[content.ID]bool
	// vacatedPacks hold the previous versions of records that move to their own files.
	vacatedPacks []packNumber
	stagedBytes  int64
	growth       int64 // the expected increase of the allocated size
	// budget is the one to which growth is added. It precedes the first record's lookup, because a
	// removal does not wait for writeLock, and frees nothing if the group replaces that record.
	budget budget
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
	current := s.stageGroup()
	if len(current.files) == 0 {
		return
	}
	for _, staged := range current.files {
		s.syncStagedFile(staged)
	}
	s.commitGroup(current.files)
	s.purgePacks(current.vacatedPacks...)
	for _, staged := range current.files {
		for _, request := range staged.requests {
			request.err = staged.err
			close(request.done)
		}
	}
}

// stageGroup writes queued records to temporary files. It completes the requests
// that fail before they are in a file.
func (s *Store) stageGroup() *group {
	current := &group{ids: make(map[content.ID]bool)}
	for len(current.files) < maxGroupCount && current.stagedBytes < maxGroupBytes {
		request := s.queue.peekRequest()
		if request == nil || s.conflictsWithGroup(current, request.record.ID) {
			break
		}
		if len(current.files) == 0 {
			current.budget = s.getBudget()
		}
		err := s.stageRecord(current, request)
		if err != nil && len(current.files) > 0 {
			break // The commit releases space and file descriptors; retry request in the next group.
		}
		s.queue.popRequest()
		if err != nil {
			request.err = err
			close(request.done)
		}
	}
	return current
}

// conflictsWithGroup reports whether current already writes record id or its pack.
func (s *Store) conflictsWithGroup(current *group, id content.ID) bool {
	previous, _ := s.getEntry(id)
	return current.ids[id] || previous.pack != noPack && current.hasPack(previous.pack)
}

// stageRecord returns an error only if it wrote nothing. It stores a write error
// in the staged file. A record never moves between packs or into one, so when Open
// finds two versions, the one in its own file is the newer.
func (s *Store) stageRecord(current *group, request *putRequest) error {
	record, length := request.record, request.record.getLength()
	previous, isReplacement := s.getEntry(record.ID)
	packLength := s.getPack(previous.pack).length
	newPackLength := packLength - int64(previous.size) + length
	isPacked := length <= maxPackedLength && (!isReplacement || previous.pack != noPack && newPackLength <= maxPackLength)

	// Replacements omit the worst-case extent blocks, so that an equal length is no growth.
	growth := s.blockSize.estimateAllocation(length)
	switch {
	case !isReplacement:
		growth += s.computeProofCharge(record.Tag, length, isPacked)
	case isPacked:
		growth = s.blockSize.roundUp(newPackLength) - s.blockSize.roundUp(packLength)
	case previous.pack != noPack:
		growth = s.blockSize.roundUp(length) + s.blockSize.roundUp(newPackLength-length) - s.blockSize.roundUp(packLength)
	default:
		growth = s.blockSize.roundUp(length) - int64(previous.size)
	}
	if err := s.admitRecord(record, isReplacement); err != nil {
		return err
	}
	if !current.budget.canGrowRecords(current.growth+growth, isReplacement) {
		return ErrFull
	}

	var staged *stagedFile
	var err error
	switch {
	case !isPacked:
		staged, err = s.createStagedFile(noPack, length)
	case isReplacement:
		staged, err = s.stageExistingPack(previous.pack, &record.ID)
		if isMediaError(err) && !s.Has(record.ID) {
			return s.stageRecord(current, request) // Its pack is unreadable, so it is a new record now.
		}
	default:
		staged, err = s.stageOpenPack(current)
	}
	if err != nil {
		return err
	}
	current.addRequest(staged, request, growth)
	if !isPacked && previous.pack != noPack {
		current.vacatedPacks = append(current.vacatedPacks, previous.pack)
	}
	return nil
}

// admitRecord checks record against the size limit and the radius.
func (s *Store) admitRecord(record Record, isReplacement bool) error {
	if s.closed.Load() {
		return ErrClosed
	}
	if err := checkDataSize(record.Data); err != nil {
		return err
	}
	if !isReplacement && !s.isInRadius(record.ID) {
		return ErrOutsideRadius
	}
	return nil
}

func (s *Store) stageExistingPack(number packNumber, omittedID *content.ID) (*stagedFile, error) {
	live, err := s.loadLiveRecords(number, omittedID)
	if err != nil {
		return nil, err
	}
	return s.stagePack(number, live)
}

// stageOpenPack returns a staged pack with room. It prefers refilling a pack to a new one.
func (s *Store) stageOpenPack(current *group) (staged *stagedFile, err error) {
	if current.openPack != nil && current.openPack.hasRoom() {
		return current.openPack, nil
	}
	var number packNumber
	s.updateState(func() { number = s.packs.takeRefillable() })
	if number != noPack && !current.hasPack(number) && s.unverifiedCounts[number] == 0 {
		staged, _ = s.stageExistingPack(number, nil) // An unreadable pack must not fail a new record.
	}
	if staged == nil {
		if number, err = s.findUnusedPackNumber(); err == nil {
			staged, err = s.stagePack(number, packContent{})
		}
	}
	current.openPack = staged
	return staged, err
}

func (g *group) hasPack(number packNumber) bool {
	return slices.ContainsFunc(g.files, func(staged *stagedFile) bool { return staged.number == number })
}

func (g *group) addRequest(staged *stagedFile, request *putRequest, growth int64) {
	if len(staged.requests) == 0 {
		g.files = append(g.files, staged)
		g.stagedBytes += staged.estimatedSize
	}
	g.ids[request.record.ID] = true
	g.growth += max(0, growth)
	staged.requests = append(staged.requests, request)
	staged.appendRecord(request.record)
	if staged != g.openPack || !staged.hasRoom() {
		staged.writeContent()
	}
}

// checkFreeSpace returns ErrFull unless one directory entry and size bytes fit
// under the cap. It first measures the growth that earlier entries caused, and deletes near copies.
func (s *Store) checkFreeSpace(size int64) error {
	if err := s.measureRecordsDirectory(); err != nil {
		return err
	}
	if err := s.releaseNearSpace(size); size > s.getBudget().computeFreeBytes() {
		return cmp.Or(err, ErrFull)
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
func (s *Store) commitGroup(files []*stagedFile) {
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	for _, staged := range files {
		s.renameStagedFile(staged)
	}
	syncError := s.syncRecordsDirectory()
	for _, staged := range files {
		if staged.renamed {
			staged.err = syncError
		}
		// A file that replaced another is the only copy, and one of its versions
		// is durable, so it stays even if the directory fsync failed.
		if staged.renamed && (syncError == nil || s.replacesFile(staged)) {
			s.updateState(func() { s.publishStagedFile(staged) })
		} else {
			s.abortStagedFile(staged)
		}
	}
	_ = s.measureRecordsDirectory() // Only for GetUsage: every write measures again.
}

// replacesFile reports whether the catalog has a file with the final name of staged.
func (s *Store) replacesFile(staged *stagedFile) bool {
	if staged.number != noPack {
		return s.getPack(staged.number).allocatedSize > 0
	}
	previous, found := s.getEntry(staged.requests[0].record.ID)
	return found && previous.pack == noPack
}
