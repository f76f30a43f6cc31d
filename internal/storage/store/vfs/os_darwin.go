package vfs

import "golang.org/x/sys/unix"

// ErrCorruptMetadata is the error for a file whose file system structures are damaged.
const ErrCorruptMetadata = unix.EBADMSG

// GetBlockSize implements FS.
func (OS) GetBlockSize(path string) (int64, error) {
	var status unix.Statfs_t
	err := unix.Statfs(path, &status)
	return int64(status.Bsize), err
}

// StartWriteback does nothing: macOS has no equivalent of sync_file_range.
func (osFile) StartWriteback() {}
