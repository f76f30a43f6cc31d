package cache

import (
	"context"
	"sync"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// Holding is the verified segments that a node has of one block. It only grows,
// and is safe for concurrent use.
type Holding struct {
	mutex sync.Mutex
	// head has the manifest as its payload. Its envelope is empty if the holding belongs to an Entry.
	head      content.Reply
	digest    wire.Digest
	segments  [][]byte // nil where missing.
	heldCount int
	// changed is closed and replaced when a segment is added.
	changed chan struct{}
}

// NewHolding returns a holding without a manifest.
func NewHolding() *Holding { return &Holding{changed: make(chan struct{})} }

func (h *Holding) setHead(head content.Reply, segmentCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.head, h.digest, h.segments = head, wire.ComputeDigest(head.Payload), make([][]byte, segmentCount)
}

func (h *Holding) addSegment(index int, compressed []byte) (isComplete bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	close(h.changed)
	h.segments[index], h.heldCount, h.changed = compressed, h.heldCount+1, make(chan struct{})
	return h.heldCount == len(h.segments)
}

// WaitForSegments returns once the holding has minCount segments or is complete, or when ctx ends.
func (h *Holding) WaitForSegments(ctx context.Context, minCount int) {
	for ctx.Err() == nil {
		h.mutex.Lock()
		isReached, changed := h.heldCount >= min(minCount, max(len(h.segments), 1)), h.changed
		h.mutex.Unlock()
		if isReached {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// CountSegments returns the number of held segments.
func (h *Holding) CountSegments() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.heldCount
}

// BuildStatus returns the holding's announcement, without contacts.
func (h *Holding) BuildStatus() *wire.SwarmStatus {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	status := &wire.SwarmStatus{ManifestDigest: h.digest, IsHeld: make([]bool, len(h.segments))}
	for index, compressed := range h.segments {
		status.IsHeld[index] = compressed != nil
	}
	return status
}

// GetSegment returns the head, and the segment that request names or nil. Neither may be modified.
func (h *Holding) GetSegment(request *wire.GetSegment) (head content.Reply, compressed []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if request.ManifestDigest != h.digest || int(request.Index) >= len(h.segments) {
		return h.head, nil
	}
	return h.head, h.segments[request.Index]
}
