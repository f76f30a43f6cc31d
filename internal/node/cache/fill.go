package cache

import (
	"bytes"
	"slices"
	"sync"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

// maxPartialSize bounds the memory that a manifest, whose sizes are claims, makes a fill allocate.
const maxPartialSize = 8 << 20

// Fill is the download of a block whose segments are served as soon as they verify, so the fills
// of one block form a swarm. Its fetch calls AddSegment and Finish, and any goroutine GetEntry.
type Fill struct {
	// started is closed when the first segment has verified, or the fill has ended. Only then may others read partial.
	started  chan struct{}
	starting sync.Once
	// partial is nil if the fill serves no segments.
	partial *Entry
}

// NewFill returns a fill without segments.
func NewFill() *Fill { return &Fill{started: make(chan struct{})} }

// GetEntry returns the partial entry, or nil. Before the first segment, it
// returns a channel that is closed once that has verified or the fill has ended.
func (f *Fill) GetEntry() (_ *Entry, started <-chan struct{}) {
	select {
	case <-f.started:
		return f.partial, nil
	default:
		return nil, f.started
	}
}

// AddSegment is the fetch.Request.OnSegment of a fetch of content.KindBlock.
func (f *Fill) AddSegment(segment fetch.Segment) {
	f.starting.Do(func() {
		if segment.Manifest.PayloadSize <= maxPartialSize &&
			content.CanRelayManifest(content.KindBlock, segment.EncodedManifest) {
			f.partial = newPartialEntry(segment.Encoding)
		}
		close(f.started)
	})
	if f.partial != nil {
		f.partial.addSegment(segment)
	}
}

// Finish ends the fill. It returns the complete entry of result, or nil if that is nil.
func (f *Fill) Finish(result *fetch.Result) *Entry {
	f.starting.Do(func() { close(f.started) })
	if f.partial != nil {
		f.partial.endFill()
	}
	if result == nil {
		return nil
	}
	var complete *record.Record
	if f.partial != nil && f.partial.hasOwnEncoding(result.Block) {
		complete = &record.Record{Number: result.Number, TileProof: result.Evidence.TileProof(), Payload: f.partial.Payload}
	} else {
		complete = result.BuildRecord() // It compresses again, because a payload can carry padding or other boundaries.
	}
	complete.Header = slices.Clone(result.Header)
	entry := NewEntry(complete)
	if f.partial != nil && bytes.Equal(f.partial.Payload, entry.Payload) {
		entry.Checksum = f.partial.Checksum // Its readers may return after their sessions have ended.
	}
	return entry
}
