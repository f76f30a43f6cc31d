package archive

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// archiveFile is what the source remembers about one archive.
type archiveFile struct {
	path                    string
	firstNumber, lastNumber uint64
	parentHash, lastHash    ledger.Hash
	// verifyMutex lets concurrent readers share one header verification.
	verifyMutex sync.Mutex
	isVerified  atomic.Bool
}

// scanDirectory returns the archives of directory in block order, after
// checking that they form one chain.
func scanDirectory(directory string) ([]*archiveFile, error) {
	paths, err := era.ListFiles(directory)
	if err != nil {
		return nil, err
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("directory %s contains no .era1 or .ere files", directory)
	}
	files := make([]*archiveFile, len(paths))
	for i, path := range paths {
		if files[i], err = scanFile(path); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(files, func(a, b *archiveFile) int { return cmp.Compare(a.firstNumber, b.firstNumber) })
	for i := 1; i < len(files); i++ {
		if err := checkAdjacency(files[i-1], files[i]); err != nil {
			return nil, err
		}
	}
	return files, era.CheckNoLaterFile(directory, files[len(files)-1].lastNumber/era.EpochSize)
}

func scanFile(path string) (*archiveFile, error) {
	reader, err := era.Open(path)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	file := &archiveFile{path: path, firstNumber: reader.FirstNumber(), lastNumber: reader.LastNumber()}
	firstHeader, _, err := reader.ReadHeader(file.firstNumber)
	if err != nil {
		return nil, err
	}
	file.parentHash = firstHeader.ParentHash
	_, file.lastHash, err = reader.ReadHeader(file.lastNumber)
	return file, err
}

func checkAdjacency(previous, next *archiveFile) error {
	switch {
	case next.firstNumber <= previous.lastNumber:
		return fmt.Errorf("archives %s and %s overlap in blocks %d-%d",
			previous.path, next.path, next.firstNumber, min(previous.lastNumber, next.lastNumber))
	case next.firstNumber > previous.lastNumber+1:
		return fmt.Errorf("gap between archives %s and %s: blocks %d-%d are missing",
			previous.path, next.path, previous.lastNumber+1, next.firstNumber-1)
	case next.parentHash != previous.lastHash:
		return fmt.Errorf("broken parent link: archive %s starts with parent hash %s, but %s ends with hash %s",
			next.path, next.parentHash, previous.path, previous.lastHash)
	}
	return nil
}
