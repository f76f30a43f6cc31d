package headers

import (
	"iter"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// maxHeaderSize is 3 times that of a mainnet header, and bounds the window to 16 MB. Only its owners serve a larger
// one.
const maxHeaderSize = 2048

// entry is one block of the window. header is nil while it is missing.
type entry struct {
	id     content.ID
	header []byte
}

// window has the newest wire.RecentHeaderCount blocks of a state. It does no I/O, and is not safe for concurrent use.
type window struct {
	// entries[i] is block firstNumber+i.
	firstNumber  uint64
	entries      []entry
	missingCount int
	// numbers has the number of each block by the position of its ID.
	numbers map[uint64]uint64
	// finalCount is the number of final blocks of the state.
	finalCount uint64
}

func (w *window) getBlockCount() uint64 { return w.firstNumber + uint64(len(w.entries)) }

// getEntry returns nil if block number is outside the window.
func (w *window) getEntry(number uint64) *entry {
	if number < w.firstNumber || number >= w.getBlockCount() {
		return nil
	}
	return &w.entries[number-w.firstNumber]
}

// matchesState reports whether the window and state have the same block at number.
func (w *window) matchesState(state *commitment.State, number uint64) bool {
	hash, isSigned := state.GetSignedHash(number)
	known := w.getEntry(number)
	return isSigned && known != nil && known.id == content.BlockID(hash)
}

// applyState moves the window to the newest blocks of state, and returns the number from which they are new to it.
func (w *window) applyState(state *commitment.State) (firstNewNumber uint64) {
	blockCount := state.Checkpoint().BlockCount()
	firstNumber := blockCount - min(blockCount, wire.RecentHeaderCount)

	// Final blocks change only if a rotation discards the state of retired signers.
	keptEnd := max(w.firstNumber, firstNumber)
	if w.matchesState(state, w.finalCount-1) {
		keptEnd = max(keptEnd, w.finalCount)
	}
	for w.matchesState(state, keptEnd) {
		keptEnd++
	}
	// A shorter ledger leaves the window short of its oldest blocks, until it has grown again.
	keptStart := max(w.firstNumber, firstNumber)
	if keptEnd == keptStart {
		*w = window{firstNumber: firstNumber, numbers: make(map[uint64]uint64)}
	} else {
		w.forgetEntries(w.entries[keptEnd-w.firstNumber:])
		w.forgetEntries(w.entries[:keptStart-w.firstNumber])
		w.entries = w.entries[keptStart-w.firstNumber : keptEnd-w.firstNumber]
		w.firstNumber = keptStart
	}

	firstNewNumber = w.getBlockCount()
	for number := firstNewNumber; number < blockCount; number++ {
		hash, _ := state.GetSignedHash(number) // A state has the hashes of at least 8,192 blocks.
		id := content.BlockID(hash)
		w.entries = append(w.entries, entry{id: id})
		w.numbers[id.Position()] = number
		w.missingCount++
	}
	w.finalCount = state.Version().Size
	return firstNewNumber
}

func (w *window) forgetEntries(forgotten []entry) {
	for _, old := range forgotten {
		delete(w.numbers, old.id.Position())
		if old.header == nil {
			w.missingCount--
		}
	}
	clear(forgotten)
}

// findHeader returns a nil header if the window lacks that of block id.
func (w *window) findHeader(id content.ID) (number uint64, header []byte) {
	number = w.numbers[id.Position()]
	if found := w.getEntry(number); found != nil && found.id == id {
		return number, found.header
	}
	return 0, nil
}

// addHeader copies an untrusted header if it is the missing one of block number, and reports whether it was.
func (w *window) addHeader(number uint64, header []byte) bool {
	target := w.getEntry(number)
	if target == nil || target.header != nil || len(header) == 0 || len(header) > maxHeaderSize ||
		content.BlockID(ledger.HashHeader(header)) != target.id {
		return false
	}
	target.header = slices.Clone(header)
	w.missingCount--
	return true
}

// walkMissing yields the blocks from firstNumber on that lack their header, newest first.
func (w *window) walkMissing(firstNumber uint64) iter.Seq2[uint64, content.ID] {
	return func(yield func(uint64, content.ID) bool) {
		remainingCount := w.missingCount
		for index := len(w.entries) - 1; index >= 0 && remainingCount > 0; index-- {
			number := w.firstNumber + uint64(index)
			if number < firstNumber {
				return
			}
			if w.entries[index].header != nil {
				continue
			}
			if !yield(number, w.entries[index].id) {
				return
			}
			remainingCount--
		}
	}
}

// buildRequest asks for the missing headers whose depth is in [minDepth, endDepth). The newest block has depth 0.
// It also returns the ID of the newest of them. The request is nil if there is none.
func (w *window) buildRequest(minDepth, endDepth uint64) (request *wire.GetRecentHeaders, newestID content.ID) {
	blockCount := w.getBlockCount()
	for number, id := range w.walkMissing(blockCount - min(blockCount, endDepth)) {
		if blockCount-1-number < minDepth {
			continue
		}
		if request == nil {
			request = &wire.GetRecentHeaders{BlockCount: number + 1}
			newestID = id
		}
		request.Missing.AddIndex(int(request.BlockCount - 1 - number))
	}
	return request, newestID
}

// selectHeaders returns up to maxCount of the headers that request lacks, newest first, with at most maxSize bytes.
func (w *window) selectHeaders(request *wire.GetRecentHeaders, maxCount, maxSize int) []wire.NumberedHeader {
	var selected []wire.NumberedHeader
	// encodingOverhead bounds the list prefix, the number and the string prefix.
	const encodingOverhead = 3 + 9 + 3
	for index := 0; index < 8*len(request.Missing) && len(selected) < maxCount; index++ {
		if !request.Missing.Contains(index) {
			continue
		}
		number := request.BlockCount - 1 - uint64(index)
		if found := w.getEntry(number); found != nil && found.header != nil {
			if maxSize -= len(found.header) + encodingOverhead; maxSize < 0 {
				break
			}
			selected = append(selected, wire.NumberedHeader{Number: number, Header: found.header})
		}
	}
	return selected
}
