package synthetic

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// chain stores the links of all blocks. It links the initial blocks when it is
// opened and the others on first use. It is independent of the current time.
type chain struct {
	generator
	config       Config
	initialLinks io.ReaderAt
	// cacheFile backs initialLinks, or is nil if they are in memory.
	cacheFile *os.File
	// liveLinks holds the encoded links of final live blocks. It is append-only,
	// so readers need no lock. appendLock admits one writer.
	liveLinks  atomic.Pointer[[]byte]
	appendLock *semaphore.Weighted
	// orphanLinks maps a block number to the link of its orphan.
	orphanLinks sync.Map
}

func openChain(ctx context.Context, config Config) (*chain, error) {
	c := &chain{generator: generator{config.Seed, newSizeModel(config), config.HasTransfers}, config: config, appendLock: semaphore.NewWeighted(1)}
	c.liveLinks.Store(new([]byte))
	size := int64(config.BlockCount) * linkSize
	if config.HashCacheFile == "" {
		buffer := bytes.NewBuffer(make([]byte, 0, size))
		if err := c.writeLinks(ctx, buffer, ledger.Hash{}, 0, config.BlockCount); err != nil {
			return nil, err
		}
		c.initialLinks = bytes.NewReader(buffer.Bytes())
		return c, nil
	}
	file, err := openCache(ctx, config, c.generator)
	if err != nil {
		return nil, fmt.Errorf("hash cache %s: %w", config.HashCacheFile, err)
	}
	c.cacheFile, c.initialLinks = file, io.NewSectionReader(file, cacheHeaderSize, size)
	return c, nil
}

// readLinks returns the links of blocks [first, end) in the chain whose blocks
// from firstOrphan on are orphans, and the parent hash of block first.
func (c *chain) readLinks(ctx context.Context, first, end, firstOrphan uint64) (ledger.Hash, []link, error) {
	// Start at the parent of first or of firstOrphan, which is always final.
	start := max(min(first, firstOrphan), 1) - 1
	links, err := c.readFinalLinks(ctx, start, min(end, firstOrphan))
	if err != nil {
		return ledger.Hash{}, nil, err
	}
	for number := firstOrphan; number < end; number++ {
		orphan, err := c.getOrphanLink(number, links[len(links)-1].hash)
		if err != nil {
			return ledger.Hash{}, nil, err
		}
		links = append(links, orphan)
	}
	if first == 0 {
		return ledger.Hash{}, links, nil
	}
	return links[first-start-1].hash, links[first-start:], nil
}

func (c *chain) getOrphanLink(number uint64, parent ledger.Hash) (link, error) {
	if cached, found := c.orphanLinks.Load(number); found {
		return cached.(link), nil
	}
	block, err := c.hashBlock(blockID{number: number, isOrphan: true})
	if err != nil {
		return link{}, err
	}
	orphan := block.linkToParent(parent)
	c.orphanLinks.Store(number, orphan)
	return orphan, nil
}

func (c *chain) readFinalLinks(ctx context.Context, first, end uint64) ([]link, error) {
	initialCount := c.config.BlockCount
	encoded := make([]byte, (min(end, initialCount)-min(first, initialCount))*linkSize)
	if len(encoded) > 0 {
		if _, err := c.initialLinks.ReadAt(encoded, int64(first)*linkSize); err != nil {
			return nil, fmt.Errorf("read hash cache at block %d: %w", first, err)
		}
	}
	if end > initialCount {
		liveLinks, err := c.getLiveLinks(ctx, end)
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, liveLinks[(max(first, initialCount)-initialCount)*linkSize:]...)
	}
	links := make([]link, end-first)
	for index := range links {
		links[index] = decodeLink(encoded[index*linkSize:])
	}
	return links, nil
}

// getLiveLinks returns the encoded links of the final live blocks below end.
func (c *chain) getLiveLinks(ctx context.Context, end uint64) ([]byte, error) {
	if c.getLinkedCount() < end {
		if err := c.extendLiveLinks(ctx, end); err != nil {
			return nil, err
		}
	}
	return (*c.liveLinks.Load())[:(end-c.config.BlockCount)*linkSize], nil
}

func (c *chain) getLinkedCount() uint64 {
	return c.config.BlockCount + uint64(len(*c.liveLinks.Load())/linkSize)
}

func (c *chain) extendLiveLinks(ctx context.Context, end uint64) error {
	if err := c.appendLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.appendLock.Release(1)
	first := c.getLinkedCount()
	parent, _, err := c.readLinks(ctx, first, first, noOrphan)
	if err != nil {
		return err
	}
	buffer := bytes.NewBuffer(*c.liveLinks.Load())
	err = c.writeLinks(ctx, buffer, parent, first, end)
	// Completed batches are kept after a cancellation, so that a retry resumes.
	c.liveLinks.Store(new(buffer.Bytes()))
	return err
}
