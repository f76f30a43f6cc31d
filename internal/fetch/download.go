package fetch

import (
	"bytes"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// chunkSize is the payload bytes in one datagram.
const chunkSize = transport.FragmentSize

type chunk struct {
	// supplier is the holder that sent the chunk, or nil while it is missing.
	supplier *holder
	// isClaimed is true while a holder that keeps pace is asked for the chunk.
	isClaimed bool
}

func (c chunk) isUnassigned() bool {
	return c.supplier == nil && !c.isClaimed
}

// download assembles one payload from the holders that announced the same
// bytes. It does no I/O. Its buffer grows with the chunks requested, so
// announcing a huge payload costs a liar's victim little.
type download struct {
	hash ledger.Hash
	tag  wire.PayloadTag
	// Until gatherEnd, more holders are expected, so each gets only a share.
	gatherEnd    time.Time
	data         []byte
	chunks       []chunk
	missingCount int
}

func newDownload(hash ledger.Hash, tag wire.PayloadTag, gatherEnd time.Time) *download {
	const initialCapacity = initialWindow * chunkSize
	count := transport.CountFragments(int(tag.Size))
	return &download{
		hash: hash, tag: tag, gatherEnd: gatherEnd,
		data: make([]byte, 0, min(tag.Size, initialCapacity)), chunks: make([]chunk, count), missingCount: count,
	}
}

// getChunkData returns the bytes of a chunk, and extends the buffer to hold them.
func (d *download) getChunkData(index int) []byte {
	end := min((index+1)*chunkSize, int(d.tag.Size))
	if end > len(d.data) {
		d.data = slices.Grow(d.data, end-len(d.data))[:end]
	}
	return d.data[index*chunkSize : end]
}

// addChunk stores a chunk unless it is present. It reports whether data has the right length.
func (d *download) addChunk(index int, data []byte, supplier *holder) bool {
	destination := d.getChunkData(index)
	if len(data) == len(destination) && d.chunks[index].supplier == nil {
		copy(destination, data)
		d.chunks[index].supplier = supplier
		d.missingCount--
	}
	return len(data) == len(destination)
}

// findUnassigned returns the first run of chunks that nobody is asked for, and their total number.
func (d *download) findUnassigned() (first, runLength, totalCount int) {
	for index, current := range d.chunks {
		if !current.isUnassigned() {
			continue
		}
		totalCount++
		if runLength == 0 {
			first = index
		}
		if index == first+runLength {
			runLength++
		}
	}
	return first, runLength, totalCount
}

func (d *download) setClaimed(first, count int, isClaimed bool) {
	for index := range count {
		d.chunks[first+index].isClaimed = isClaimed
	}
}

// listSuppliers returns the distinct suppliers of the chunks that match.
func (d *download) listSuppliers(matches func(index int) bool) []*holder {
	var suppliers []*holder
	for index, current := range d.chunks {
		if !slices.Contains(suppliers, current.supplier) && matches(index) {
			suppliers = append(suppliers, current.supplier)
		}
	}
	return suppliers
}

// copySupplierChunks returns a download that has only the chunks that one holder supplied.
func (d *download) copySupplierChunks(supplier *holder) *download {
	isolated := newDownload(d.hash, d.tag, time.Time{})
	for index, current := range d.chunks {
		if current.supplier == supplier {
			isolated.addChunk(index, d.getChunkData(index), supplier)
		}
	}
	return isolated
}

// findForgers returns the suppliers of the chunks that differ from a verified
// download of the same announced bytes.
func (d *download) findForgers(verified *download) []*holder {
	if d.hash != verified.hash || d.tag != verified.tag {
		return nil
	}
	return d.listSuppliers(func(index int) bool { return !bytes.Equal(d.getChunkData(index), verified.getChunkData(index)) })
}
