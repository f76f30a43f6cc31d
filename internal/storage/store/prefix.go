package store

import "github.com/nuvola-mesh/nuvola/content"

// ReadUnverifiedPrefix returns up to size leading bytes of record id or of its near copy, which no checksum has
// covered. It returns none for a packed record or after an error, which Get then handles.
func (s *Store) ReadUnverifiedPrefix(id content.ID, size int) []byte {
	getPath := s.getRecordPath
	entry, found := s.getEntry(id)
	if !found {
		getPath, found = s.getNearPath, s.HasNearCopy(id)
	}
	if !found || entry.pack != noPack || s.closed.Load() {
		return nil
	}
	file, err := s.fileSystem.Open(getPath(id))
	if err != nil {
		return nil
	}
	defer file.Close()
	buffer := make([]byte, headerSize+size)
	length, _ := file.Read(buffer)
	return buffer[min(headerSize, length):length]
}
