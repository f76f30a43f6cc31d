package cache

import (
	"bytes"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Entry is a verified record that is ready to be served. That of a running fill is
// partial: its payload lacks segments. Bytes that an entry has never change, and it is safe for concurrent use.
type Entry struct {
	*record.Record
	// Checksum identifies the bytes of the payload. It is their CRC-32C, or random if a fill has served them.
	Checksum uint32

	// disk is nil unless the payload is on the disk, and nil in Record.
	disk *diskPayload
	// encoding is nil unless the entry is partial.
	encoding *fetch.Encoding
	mutex    sync.Mutex
	// layouts caches those of each kind, because parsing a manifest hashes it.
	layouts [content.KindCount]wire.PayloadLayout
	// isHeld has an element for each segment of the block.
	isHeld []bool
	// changed is closed when a segment is added. It is nil once none will be.
	changed chan struct{}
}

// NewEntry returns the entry of a record.
func NewEntry(verified *record.Record) *Entry {
	return &Entry{Record: verified, Checksum: crc32.Checksum(verified.Payload, checksumTable)}
}

// newPartialEntry returns the entry of a block without any segment.
func newPartialEntry(encoding *fetch.Encoding) *Entry {
	payload := make([]byte, encoding.Manifest.PayloadSize)
	copy(payload, encoding.EncodedManifest)
	return &Entry{
		Record:   &record.Record{Number: encoding.Evidence.Number, TileProof: encoding.Evidence.TileProof(), Header: encoding.Envelope.Header, Payload: payload},
		Checksum: rand.Uint32(), encoding: encoding, isHeld: make([]bool, len(encoding.Manifest.Segments)), changed: make(chan struct{}),
	}
}

// addSegment ignores a segment of another encoding, and one for which a reader could ban the node.
func (e *Entry) addSegment(segment fetch.Segment) {
	if segment.Encoding != e.encoding || !segment.Manifest.CanRelaySegment(segment.Index, segment.Compressed) {
		return
	}
	copy(e.Payload[segment.Manifest.Segments[segment.Index].Offset:], segment.Compressed)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	close(e.changed)
	e.isHeld[segment.Index], e.changed = true, make(chan struct{})
}

func (e *Entry) endFill() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	close(e.changed)
	e.changed = nil
}

// hasOwnEncoding reports whether the payload of a partial entry is complete, and equals this encoder's for block.
func (e *Entry) hasOwnEncoding(block ledger.Block) bool {
	e.mutex.Lock()
	isComplete := !slices.Contains(e.isHeld, false)
	e.mutex.Unlock()
	return isComplete && bytes.Equal(e.Header, block.Header) && content.HasOwnBoundaries(block, e.encoding.EncodedManifest)
}

// IsPartial reports whether the entry may lack segments.
func (e *Entry) IsPartial() bool { return e.encoding != nil }

// IsOnDisk reports whether the methods that return payload bytes read the disk. They return nil if that fails.
func (e *Entry) IsOnDisk() bool { return e.disk != nil }

// GetSize returns the bytes that the entry keeps in memory.
func (e *Entry) GetSize() int {
	if e.IsOnDisk() {
		return len(e.Header) + e.disk.getMemorySize()
	}
	return e.Record.GetSize()
}

// GetPayload is record.Record.GetPayload, wherever the payload is.
func (e *Entry) GetPayload(kind content.Kind) []byte {
	if e.IsOnDisk() {
		return e.disk.appendRange(nil, kind, 0, e.disk.size)
	}
	return e.Record.GetPayload(kind)
}

// GetPayloadRange is record.Record.GetPayloadRange, wherever the payload is.
func (e *Entry) GetPayloadRange(kind content.Kind, start, end int) []byte {
	if e.IsOnDisk() {
		return e.disk.appendRange(nil, kind, start, end)
	}
	return e.Record.GetPayloadRange(kind, start, end)
}

// GetManifest returns the start of the payload of the given kind, which is always in memory.
func (e *Entry) GetManifest(kind content.Kind) []byte {
	if e.IsOnDisk() {
		return e.disk.pieces[kind].manifest
	}
	manifest, _ := e.SplitPayload(kind)
	return manifest
}

// BuildLayout returns the layout of the payload of the given kind. Its PartSizes must not be modified.
func (e *Entry) BuildLayout(kind content.Kind) wire.PayloadLayout {
	layout, _ := e.WatchLayout(kind)
	return layout
}

// WatchLayout is like BuildLayout. changed is closed when the missing parts may have changed, and is nil if they never will.
func (e *Entry) WatchLayout(kind content.Kind) (layout wire.PayloadLayout, changed <-chan struct{}) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.layouts[kind].PartSizes == nil && kind != content.KindHeader {
		encoded := e.GetManifest(kind)
		if manifest, err := content.ParseManifest(kind, encoded); err == nil { // That of a verified record always parses.
			e.layouts[kind] = wire.NewPayloadLayout(manifest, encoded)
		}
	}
	layout = e.layouts[kind]
	if layout.Checksum = e.Checksum; !e.IsPartial() || len(layout.PartSizes) == 0 {
		return layout, nil
	}
	segmentCount := len(layout.PartSizes) - 1
	isHeld := e.isHeld[:segmentCount]
	if kind == content.KindReceipts {
		isHeld = e.isHeld[len(e.isHeld)-segmentCount:]
	}
	if !slices.Contains(isHeld, false) {
		return layout, nil
	}
	for index := range isHeld {
		if !isHeld[index] {
			layout.MissingParts.AddIndex(1 + index)
		}
	}
	return layout, e.changed
}

// ReadRange returns the reply to request, or nil unless the entry has all requested bytes.
func (e *Entry) ReadRange(request *wire.GetRange) []byte {
	if e.IsOnDisk() {
		return request.BuildReply(func(output []byte, start, end int) []byte {
			return e.disk.appendRange(output, request.Kind, start, end)
		})
	}
	var layout wire.PayloadLayout
	if e.IsPartial() {
		layout = e.BuildLayout(request.Kind)
	}
	return request.JoinSpans(func(start, end int) []byte {
		if layout.CountMissingBytes(start, end) > 0 {
			return nil
		}
		return e.GetPayloadRange(request.Kind, start, end)
	})
}
