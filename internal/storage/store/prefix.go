package store

import (
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
)

// ReadUnverifiedRange returns up to size bytes from offset on of record id or of its near copy, which no checksum has
// covered. It returns none for a packed record or after an error, which Get then handles.
func (s *Store) ReadUnverifiedRange(id content.ID, offset, size int) []byte {
	return s.AppendUnverifiedRange(nil, id, offset, size)
}

// AppendUnverifiedRange appends the result of ReadUnverifiedRange to output.
func (s *Store) AppendUnverifiedRange(output []byte, id content.ID, offset, size int) []byte {
	getPath := s.getRecordPath
	entry, found := s.getEntry(id)
	if !found {
		getPath, found = s.getNearPath, s.HasNearCopy(id)
	}
	if !found || entry.pack != noPack || s.closed.Load() {
		return output
	}
	file, err := s.fileSystem.Open(getPath(id))
	if err != nil {
		return output
	}
	defer file.Close()
	output = slices.Grow(output, size)
	length, _ := file.ReadAt(output[len(output):][:size], int64(headerSize+offset))
	return output[:len(output)+length]
}
