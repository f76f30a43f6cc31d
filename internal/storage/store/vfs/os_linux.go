package vfs

import "golang.org/x/sys/unix"

// ErrCorruptMetadata is the error for a file whose file system structures are damaged.
const ErrCorruptMetadata = unix.EUCLEAN

// GetBlockSize implements FS.
func (OS) GetBlockSize(path string) (int64, error) {
	var status unix.Statfs_t
	err := unix.Statfs(path, &status)
	return int64(status.Frsize), err //nolint:unconvert // Frsize is int32 on 32-bit platforms.
}

func (f osFile) StartWriteback() {
	_ = unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
}
