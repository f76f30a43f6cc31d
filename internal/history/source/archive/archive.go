// Package archive is the source that reads a directory of era1 and ere files.
//
// Open checks every file's index and the links between files. A file's headers
// and accumulator are verified before its first block is returned, and a body
// and its receipts on every read. Files are opened per read, so the number of
// descriptors does not depend on the number of archives.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sort"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// maxOpenFiles bounds concurrent reads, well below the smallest common
	// descriptor limit (256 on macOS).
	maxOpenFiles = 32
	// cachedFileCount is the number of files whose block hashes (256 kB each)
	// stay in memory. Open verifies that many files at once, so a small
	// directory fails early and a large one still opens quickly.
	cachedFileCount = 16
)

// Source implements source.Source. All of its blocks are final.
type Source struct {
	files      []*archiveFile
	hashCache  *lru.Cache[*archiveFile, []ledger.Hash]
	openTokens *semaphore.Weighted
}

var _ source.Source = (*Source)(nil)

// Open opens the archives in directory. They must hold consecutive blocks. They
// may start above block 0, which is enough to republish a range.
func Open(directory string) (*Source, error) {
	files, err := scanDirectory(directory)
	if err != nil {
		return nil, err
	}
	hashCache, err := lru.New[*archiveFile, []ledger.Hash](cachedFileCount)
	if err != nil {
		return nil, err
	}
	s := &Source{files: files, hashCache: hashCache, openTokens: semaphore.NewWeighted(maxOpenFiles)}
	var group errgroup.Group
	for _, file := range files[:min(len(files), cachedFileCount)] {
		group.Go(func() error { return s.verifyFile(context.Background(), file) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return s, nil
}

// GetExtent implements source.Source.
func (s *Source) GetExtent(context.Context) (source.Extent, error) {
	count := s.files[len(s.files)-1].lastNumber + 1
	return source.Extent{BlockCount: count, FinalCount: count}, nil
}

// ReadHashes implements source.Source.
func (s *Source) ReadHashes(ctx context.Context, first uint64, count int) (parent ledger.Hash, hashes []ledger.Hash, err error) {
	if count < 1 {
		return ledger.Hash{}, nil, fmt.Errorf("hash count is %d, expected at least 1", count)
	}
	for len(hashes) < count {
		number := first + uint64(len(hashes))
		file, err := s.findFile(number)
		if err != nil {
			return ledger.Hash{}, nil, err
		}
		chain, err := s.loadHashChain(ctx, file)
		if err != nil {
			return ledger.Hash{}, nil, err
		}
		chain = chain[number-file.firstNumber:]
		if number == first {
			parent = chain[0]
		}
		hashes = append(hashes, chain[1:1+min(len(chain)-1, count-len(hashes))]...)
	}
	return parent, hashes, nil
}

// ReadBlock implements source.Source.
func (s *Source) ReadBlock(ctx context.Context, number uint64) (block ledger.Block, err error) {
	file, err := s.findFile(number)
	if err != nil {
		return ledger.Block{}, err
	}
	if err := s.verifyFile(ctx, file); err != nil {
		return ledger.Block{}, err
	}
	err = s.readFile(ctx, file, func(reader *era.Reader) (err error) {
		block, err = reader.ReadBlock(number)
		return err
	})
	return block, err
}

// ReadBlockTime implements source.Source.
func (s *Source) ReadBlockTime(ctx context.Context, number uint64, _ ledger.Hash) (time.Time, error) {
	file, err := s.findFile(number)
	if err == nil {
		err = s.verifyFile(ctx, file)
	}
	if err != nil {
		return time.Time{}, err
	}
	var header ledger.HeaderLink
	err = s.readFile(ctx, file, func(reader *era.Reader) (err error) {
		header, _, err = reader.ReadHeader(number)
		return err
	})
	return time.Unix(int64(header.Time), 0), err
}

// Close implements source.Source. No file is open between reads.
func (s *Source) Close() error {
	s.hashCache.Purge()
	return nil
}

func (s *Source) findFile(number uint64) (*archiveFile, error) {
	if first := s.files[0]; number < first.firstNumber {
		return nil, fmt.Errorf("block %d is missing: the first archive, %s, starts at block %d (%w)", number, first.path, first.firstNumber, source.ErrPruned)
	}
	if last := s.files[len(s.files)-1]; number > last.lastNumber {
		return nil, fmt.Errorf("block %d is missing: the last archive, %s, ends at block %d", number, last.path, last.lastNumber)
	}
	return s.files[sort.Search(len(s.files), func(i int) bool { return s.files[i].lastNumber >= number })], nil
}

func (s *Source) verifyFile(ctx context.Context, file *archiveFile) error {
	if file.isVerified.Load() {
		return nil
	}
	_, err := s.loadHashChain(ctx, file)
	return err
}

// loadHashChain returns the parent hash of the first block of file, followed by
// the verified hash of each block.
func (s *Source) loadHashChain(ctx context.Context, file *archiveFile) ([]ledger.Hash, error) {
	file.verifyMutex.Lock()
	defer file.verifyMutex.Unlock()
	if chain, ok := s.hashCache.Get(file); ok {
		return chain, nil
	}
	var summary *era.Summary
	err := s.readFile(ctx, file, func(reader *era.Reader) (err error) {
		summary, err = reader.VerifyHeaders()
		if _, isReadError := errors.AsType[*fs.PathError](err); err != nil && !isReadError {
			return fmt.Errorf("%w (%w)", err, source.ErrCorrupt)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if summary.FirstNumber != file.firstNumber || summary.LastHash() != file.lastHash {
		return nil, fmt.Errorf("archive %s changed after its directory was opened", file.path)
	}
	chain := append([]ledger.Hash{summary.ParentHash}, summary.Hashes...)
	s.hashCache.Add(file, chain)
	file.isVerified.Store(true)
	return chain, nil
}

func (s *Source) readFile(ctx context.Context, file *archiveFile, read func(*era.Reader) error) error {
	if err := s.openTokens.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.openTokens.Release(1)
	reader, err := era.Open(file.path)
	if err != nil {
		return err
	}
	defer reader.Close()
	return read(reader)
}
