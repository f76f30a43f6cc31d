//go:build unix

package vfs

import (
	"io/fs"
	"syscall"
)

// nonblockingFlag has no effect on a regular file. Without it, package os sets and clears it in 4 system calls.
const nonblockingFlag = syscall.O_NONBLOCK

// statBlockSize is the unit of st_blocks, whatever the file system's block size.
const statBlockSize = 512

func getAllocatedSize(info fs.FileInfo) int64 {
	return info.Sys().(*syscall.Stat_t).Blocks * statBlockSize
}
