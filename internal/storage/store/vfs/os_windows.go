package vfs

import (
	"io/fs"
	"unsafe"

	"golang.org/x/sys/windows"
)

const nonblockingFlag = 0

var getDiskFreeSpace = windows.NewLazySystemDLL("kernel32.dll").NewProc("GetDiskFreeSpaceW")

// getAllocatedSize returns the length, which the store rounds up to clusters.
func getAllocatedSize(info fs.FileInfo) int64 { return info.Size() }

// ErrCorruptMetadata is the error for a file whose file system structures are damaged.
const ErrCorruptMetadata = windows.ERROR_FILE_CORRUPT

// GetBlockSize implements FS.
func (OS) GetBlockSize(path string) (int64, error) {
	encodedPath, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return 0, err
	}
	var volume [windows.MAX_PATH + 1]uint16
	if err := windows.GetVolumePathName(encodedPath, &volume[0], uint32(len(volume))); err != nil {
		return 0, err
	}
	var sectorsPerCluster, sectorSize, freeClusterCount, clusterCount uint32
	result, _, err := getDiskFreeSpace.Call(uintptr(unsafe.Pointer(&volume[0])),
		uintptr(unsafe.Pointer(&sectorsPerCluster)), uintptr(unsafe.Pointer(&sectorSize)),
		uintptr(unsafe.Pointer(&freeClusterCount)), uintptr(unsafe.Pointer(&clusterCount)))
	if result == 0 {
		return 0, err
	}
	return int64(sectorsPerCluster) * int64(sectorSize), nil
}

// StartWriteback does nothing: Windows has no equivalent of sync_file_range.
func (osFile) StartWriteback() {}
