package atomicfile

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func expectEntryCount(t *testing.T, directory string, expected int) {
	t.Helper()
	if entries, err := os.ReadDir(directory); len(entries) != expected {
		t.Errorf("directory has entries %v (error %v), expected %d", entries, err, expected)
	}
}

func TestConcurrentWritesDoNotInterleave(t *testing.T) {
	const fileSize = 100_000
	path := filepath.Join(t.TempDir(), "file")
	var writers sync.WaitGroup
	for value := range byte(8) {
		writers.Go(func() {
			err := Write(path, bytes.Repeat([]byte{value}, fileSize), 0o600)
			if data, _ := os.ReadFile(path); err != nil || bytes.Count(data, data[:1]) != fileSize {
				t.Errorf("file has mixed or partial content (error %v)", err)
			}
		})
	}
	writers.Wait()
	expectEntryCount(t, filepath.Dir(path), 1)
}

func TestCreateKeepsExistingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	firstErr, secondErr := Create(path, []byte("first"), 0o600), Create(path, []byte("second"), 0o600)
	if data, _ := os.ReadFile(path); firstErr != nil || !errors.Is(secondErr, fs.ErrExist) || string(data) != "first" {
		t.Errorf("content is %q, errors are %v and %v", data, firstErr, secondErr)
	}
	expectEntryCount(t, filepath.Dir(path), 1)
}

func TestRemoveTemporaryFiles(t *testing.T) {
	directory := t.TempDir()
	err := errors.Join(os.WriteFile(filepath.Join(directory, "user.tmp"), nil, 0o600),
		writeAndPublish(filepath.Join(directory, "file"), nil, 0o600, func(string, string) error {
			expectEntryCount(t, directory, 2)
			defer expectEntryCount(t, directory, 1)
			return RemoveTemporaryFiles(directory)
		}))
	if err != nil {
		t.Fatal(err)
	}
}
