package store

import (
	"maps"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
)

// The delay between the reads of an unreadable file doubles, because each read of a bad sector can take seconds.
const (
	minRereadDelay = 10 * time.Second
	maxRereadDelay = 6 * time.Hour
)

// fileKey names a pack, or with noPack the own file of record id.
type fileKey struct {
	pack packNumber
	id   content.ID
}

// unindexedFile is a file whose records have left the index although it still exists.
type unindexedFile struct {
	// size is the part of budget.unindexedBytes. It is 0 for a pack.
	size       int64
	rereadTime time.Time
	delay      time.Duration
}

// addUnindexedFile requires stateMutex.
func (c *catalog) addUnindexedFile(key fileKey, size int64) {
	if c.unindexedFiles == nil {
		c.unindexedFiles = make(map[fileKey]unindexedFile)
	}
	c.dropUnindexedFile(key)
	c.unindexedFiles[key] = unindexedFile{size, time.Now().Add(minRereadDelay), minRereadDelay}
	c.budget.unindexedBytes += size
}

// dropUnindexedFile releases the charge of a file that was replaced or indexed, if it has one. It requires stateMutex.
func (c *catalog) dropUnindexedFile(key fileKey) {
	c.budget.unindexedBytes -= c.unindexedFiles[key].size
	delete(c.unindexedFiles, key)
}

// RereadFiles indexes the records of the unreadable files whose retry is due at now
// and that have become readable, and returns their IDs. Call it periodically.
func (s *Store) RereadFiles(now time.Time) (recoveredIDs []content.ID) {
	s.stateMutex.RLock()
	files := maps.Clone(s.unindexedFiles)
	s.stateMutex.RUnlock()
	for key, file := range files {
		if !now.Before(file.rereadTime) {
			recoveredIDs = append(recoveredIDs, s.rereadFile(key, now)...)
		}
	}
	return recoveredIDs
}

func (s *Store) rereadFile(key fileKey, now time.Time) (recoveredIDs []content.ID) {
	s.lockWriter()
	defer s.unlockWriter()
	var file unindexedFile
	var isListed bool
	s.updateState(func() {
		if file, isListed = s.unindexedFiles[key]; isListed {
			file.delay = min(2*file.delay, maxRereadDelay)
			file.rereadTime = now.Add(file.delay)
			s.unindexedFiles[key] = file
		}
	})
	switch {
	case !isListed:
		return nil
	case key.pack == noPack:
		return s.reindexRecordFile(key.id)
	}
	salvaged, err := s.salvagePack(key.pack, s.isAuthentic)
	if err != nil || salvaged.mediaError != nil {
		return nil
	}
	s.updateState(func() { s.dropUnindexedFile(key) })
	return s.reindexPack(key.pack, salvaged)
}

// reindexRecordFile requires writeLock.
func (s *Store) reindexRecordFile(id content.ID) (recoveredIDs []content.ID) {
	path := s.getRecordPath(id)
	info, err := s.fileSystem.Stat(path)
	if err != nil || s.Has(id) {
		return nil
	}
	decoded, err := s.readFileHeader(path, id, info)
	if err == nil {
		_, err = s.readFile(path, id)
	}
	if err != nil {
		return nil
	}
	s.namespaceMutex.Lock()
	defer s.namespaceMutex.Unlock()
	s.updateState(func() {
		s.setEntry(indexEntry{id: id, tag: decoded.tag, size: uint32(s.blockSize.computeCharge(info))}, info.ApparentSize)
	})
	return []content.ID{id}
}
