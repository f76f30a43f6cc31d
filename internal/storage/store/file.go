package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

const temporaryPrefix = ".nuvola-tmp-"

func parseTemporaryName(name string) (uint64, bool) {
	suffix, found := strings.CutPrefix(name, temporaryPrefix)
	if !found {
		return 0, false
	}
	number, err := strconv.ParseUint(suffix, 10, 64)
	return number, err == nil
}

func isTemporaryName(name string) bool {
	_, isTemporary := parseTemporaryName(name)
	return isTemporary
}

// allocateTemporaryPath returns an unused path in directory. It requires writeLock.
func (s *Store) allocateTemporaryPath(directory string) string {
	s.temporaryCount++
	return getTemporaryPath(directory, s.temporaryCount)
}

func getTemporaryPath(directory string, number uint64) string {
	return filepath.Join(directory, temporaryPrefix+strconv.FormatUint(number, 10))
}

// readFile returns the verified payload of the file at path.
func (s *Store) readFile(path string, id content.ID) ([]byte, error) {
	if s.closed.Load() {
		return nil, ErrClosed
	}
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	payload, err := readPayload(file, id)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return payload, nil
}

// removeFile succeeds if path does not exist afterwards.
func (s *Store) removeFile(path string) error {
	return ignoreNotExist(s.fileSystem.Remove(path))
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// isDamage reports whether err shows that a file's content is lost or unreadable.
func isDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || isMediaError(err)
}

var isMediaError = vfs.IsMediaError
