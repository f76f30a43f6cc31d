package era

import (
	"fmt"
	"os"
	"path/filepath"
)

// ListFiles returns the paths of the archives in directory, sorted by name.
func ListFiles(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("list archives: %w", err)
	}
	var paths []string
	for _, entry := range entries {
		if _, ok := DetectFormat(entry.Name()); ok {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, nil
}
