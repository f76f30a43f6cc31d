package rpc

import (
	"maps"
	"slices"
	"sync"
)

// scanProgress records which blocks of a log query are complete. The zero value is that of
// a query by hash, which has no range. It is safe for concurrent use.
type scanProgress struct {
	mutex       sync.Mutex
	first, last uint64
	// incomplete has the numbers of the blocks that the query still has to read.
	incomplete map[uint64]bool
}

// startRange starts a query that reads every block from first to last.
func (p *scanProgress) startRange(first, last uint64) {
	numbers := make([]uint64, last-first+1)
	for offset := range numbers {
		numbers[offset] = first + uint64(offset)
	}
	p.startBlocks(first, last, numbers)
}

// startBlocks starts a query that reads only numbers of the blocks from first to last.
func (p *scanProgress) startBlocks(first, last uint64, numbers []uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.first = first
	p.last = last
	p.incomplete = map[uint64]bool{}
	for _, number := range numbers {
		p.incomplete[number] = true
	}
}

func (p *scanProgress) markComplete(number uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.incomplete, number)
}

// findCompletePrefix returns the leading blocks that are complete, or else the first block.
// exists is false unless that is less than the whole range.
func (p *scanProgress) findCompletePrefix() (first, last uint64, exists bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last = p.first
	if len(p.incomplete) > 0 {
		last = max(slices.Min(slices.Collect(maps.Keys(p.incomplete))), p.first+1) - 1
	}
	return p.first, last, last < p.last
}
