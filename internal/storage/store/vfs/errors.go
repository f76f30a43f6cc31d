package vfs

import (
	"errors"
	"syscall"
)

// IsMediaError reports whether err is what a bad sector or a damaged inode causes.
func IsMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, ErrCorruptMetadata)
}
