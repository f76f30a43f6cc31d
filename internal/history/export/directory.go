package export

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"

	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
)

// Hidden names, which readers of archives ignore.
const (
	lockFileName         = ".export.lock"
	stagingDirectoryName = ".export.tmp"
)

// outputDirectory is the locked output directory.
type outputDirectory struct {
	path, stagingPath string
	lock              *flock.Flock
	// pathsByEpoch lists the archives from before the run.
	pathsByEpoch map[uint64][]string
}

func openOutputDirectory(path string, format era.Format) (*outputDirectory, error) {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, fmt.Errorf("create output directory: %w", err)
	}
	d := &outputDirectory{
		path:         path,
		stagingPath:  filepath.Join(path, stagingDirectoryName),
		lock:         flock.New(filepath.Join(path, lockFileName)),
		pathsByEpoch: map[uint64][]string{},
	}
	if isLocked, err := d.lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock output directory: %w", err)
	} else if !isLocked {
		return nil, fmt.Errorf("another export is writing to %s", path)
	}
	if err := errors.Join(d.listArchives(format), os.RemoveAll(d.stagingPath), os.Mkdir(d.stagingPath, 0o755)); err != nil {
		return nil, errors.Join(err, d.releaseLock())
	}
	return d, nil
}

func (d *outputDirectory) listArchives(format era.Format) error {
	paths, err := era.ListFiles(d.path)
	if err != nil {
		return err
	}
	pathsByTarget := map[string]string{}
	for _, path := range paths {
		// Deleting one name as a duplicate could remove the other's target. Verification reports a dangling link.
		if target, err := resolvePath(path); err == nil {
			if other, isFound := pathsByTarget[target]; isFound {
				return fmt.Errorf("%s and %s name one file: remove the symbolic link, and rename archives with --name", other, path)
			}
			pathsByTarget[target] = path
		}
		if !strings.EqualFold(filepath.Ext(path), "."+string(format)) {
			return fmt.Errorf("cannot write %s files beside %s: geth refuses mixed formats; use another output directory", format, path)
		}
		epoch, err := era.ParseEpoch(path)
		if err != nil {
			return err
		}
		d.pathsByEpoch[epoch] = append(d.pathsByEpoch[epoch], path)
	}
	return nil
}

func resolvePath(path string) (string, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolutePath)
}

// removeChecksums precedes each change of the archives, so that checksums.txt never describes others.
func (d *outputDirectory) removeChecksums() error {
	if err := os.Remove(filepath.Join(d.path, checksumsFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return atomicfile.SyncDirectory(d.path)
}

func (d *outputDirectory) moveArchive(oldPath, newPath string) error {
	if err := d.removeChecksums(); err != nil {
		return err
	}
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(d.path)
}

func (d *outputDirectory) removeArchive(path string) error {
	if err := d.removeChecksums(); err != nil {
		return err
	}
	return os.Remove(path)
}

func (d *outputDirectory) renameCorruptArchives(paths []string) error {
	for _, path := range paths {
		if err := d.moveArchive(path, path+corruptSuffix); err != nil {
			return err
		}
	}
	return nil
}

// releaseLock deletes the staging directory and unlocks the output directory.
func (d *outputDirectory) releaseLock() error {
	return errors.Join(os.RemoveAll(d.stagingPath), d.lock.Unlock())
}
