package era

import (
	"fmt"
	"os"
	"path/filepath"
)

// maxConventionalEpoch has 5 digits. A longer number in a file name is a date or a time.
const maxConventionalEpoch = 99_999

// ListFiles returns the paths of the archives in directory, sorted by name.
func ListFiles(directory string) ([]string, error) {
	return listMatches(directory, func(name string) bool {
		_, isArchive := DetectFormat(name)
		return isArchive
	})
}

// CheckNoLaterFile returns an error if directory has a file that ListFiles omits
// but whose name has an epoch above lastEpoch, such as a compressed archive or an
// unfinished download. Ignoring it would silently shorten the ledger.
func CheckNoLaterFile(directory string, lastEpoch uint64) error {
	paths, err := listMatches(directory, func(name string) bool {
		_, isArchive := DetectFormat(name)
		epoch, err := ParseEpoch(name)
		return !isArchive && !isHidden(name) && err == nil && epoch > lastEpoch && epoch <= maxConventionalEpoch
	})
	if len(paths) > 0 {
		return fmt.Errorf("%s is named like the archive of a later epoch, but its extension is not .era1, .ere or .erae: complete, unpack or move it", paths[0])
	}
	return err
}

func listMatches(directory string, isMatch func(name string) bool) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("list archives: %w", err)
	}
	var paths []string
	for _, entry := range entries {
		if isMatch(entry.Name()) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, nil
}
