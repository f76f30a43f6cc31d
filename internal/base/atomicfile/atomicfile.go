// Package atomicfile writes files so that a crash leaves either the old or the
// new content. Concurrent writers of one path are safe: the last rename wins.
package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// temporarySuffix marks the files that RemoveTemporaryFiles may delete.
const temporarySuffix = ".nuvola-tmp"

// Write replaces the file at path with data. The content is durable when Write
// returns. Until then, the old and the new content both occupy disk space.
func Write(path string, data []byte, mode fs.FileMode) error {
	return writeAndPublish(path, data, mode, os.Rename)
}

// WriteTarget is like Write, but replaces the target of a symbolic link at path instead of the link.
func WriteTarget(path string, data []byte, mode fs.FileMode) error {
	target, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		target = path
	} else if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return Write(target, data, mode)
}

// Create is like Write, but fails with fs.ErrExist if path exists.
func Create(path string, data []byte, mode fs.FileMode) error {
	return writeAndPublish(path, data, mode, os.Link)
}

func writeAndPublish(path string, data []byte, mode fs.FileMode, publish func(from, to string) error) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*"+temporarySuffix)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := publish(file.Name(), path); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(directory)
}

// SyncDirectory makes the creations, renames and removals in directory durable.
// It does nothing on Windows, which cannot flush a read-only directory handle.
func SyncDirectory(directory string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// RemoveTemporaryFiles deletes the files that interrupted writes left directly
// in directory. The caller must be the directory's only writer.
func RemoveTemporaryFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), temporarySuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}
