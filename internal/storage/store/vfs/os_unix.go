//go:build unix

package vfs

import (
	"io/fs"
	"syscall"
)

// statBlockSize is the unit of st_blocks, whatever the file system's block size.
const statBlockSize = 512

func getAllocatedSize(info fs.FileInfo) int64 {
	return info.Sys().(*syscall.Stat_t).Blocks * statBlockSize
}
