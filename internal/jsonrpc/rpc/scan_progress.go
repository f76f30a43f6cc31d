package rpc

import (
	"slices"
	"sync"
)

// scanProgress records which blocks of a log query are complete. The zero value is that of
// a query by hash, which has no range. It is safe for concurrent use.
type scanProgress struct {
	mutex sync.Mutex
	first uint64
	// isComplete is indexed from first.
	isComplete []bool
}

func (p *scanProgress) startRange(first, last uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.first = first
	p.isComplete = make([]bool, last-first+1)
}

func (p *scanProgress) markComplete(number uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.isComplete) > 0 {
		p.isComplete[number-p.first] = true
	}
}

// findCompletePrefix returns the leading blocks that are complete, or else the first block.
// exists is false unless that is less than the whole range.
func (p *scanProgress) findCompletePrefix() (first, last uint64, exists bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := max(slices.Index(p.isComplete, false), 1)
	return p.first, p.first + uint64(count) - 1, count < len(p.isComplete)
}
