package wire

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// MaxSpanCount bounds the spans of a GetRange, which must fit one datagram.
const MaxSpanCount = 64

// Span is Size consecutive bytes of a payload.
type Span struct {
	Offset, Size uint32
}

// Digest is the first half of a SHA-256 hash. It resists second preimages, but not collisions.
type Digest [16]byte

// ComputeDigest returns the digest of data.
func ComputeDigest(data []byte) Digest {
	hash := sha256.Sum256(data)
	return Digest(hash[:])
}

// PayloadLayout is a holder's claim about the parts of its payload: the manifest,
// and then each segment. It lets a receiver request all of them at once, and
// binds the holder to a manifest that another holder may send.
type PayloadLayout struct {
	ManifestDigest Digest
	// Checksum identifies the compressed bytes, which a holder may replace between two requests.
	Checksum uint32
	// PartSizes is empty for a header.
	PartSizes []uint32
	// MissingParts are the segments that a holder has yet to receive.
	MissingParts PartSet `rlp:"optional"`
}

// NewPayloadLayout returns the layout of a payload that starts with prefix, from which manifest was parsed.
func NewPayloadLayout(manifest *content.Manifest, prefix []byte) PayloadLayout {
	if manifest.PayloadSize == 0 {
		return PayloadLayout{}
	}
	sizes := append(make([]uint32, 0, 1+len(manifest.Segments)), uint32(manifest.Size))
	for _, segment := range manifest.Segments {
		sizes = append(sizes, uint32(segment.Size))
	}
	return PayloadLayout{ManifestDigest: ComputeDigest(prefix[:manifest.Size]), PartSizes: sizes}
}

// HasSameParts reports whether the parts of two payloads are interchangeable.
func (l PayloadLayout) HasSameParts(other PayloadLayout) bool {
	return l.ManifestDigest == other.ManifestDigest && slices.Equal(l.PartSizes, other.PartSizes)
}

// GetSize returns the size of the payload.
func (l PayloadLayout) GetSize() (size int) {
	for _, partSize := range l.PartSizes {
		size += int(partSize)
	}
	return size
}

// CountMissingBytes returns how many of the payload's bytes at offsets [start, end) lie in MissingParts.
func (l PayloadLayout) CountMissingBytes(start, end int) (count int) {
	offset := 0
	for index, size := range l.PartSizes {
		if l.MissingParts.Contains(index) {
			count += max(0, min(end, offset+int(size))-max(start, offset))
		}
		offset += int(size)
	}
	return count
}

func (l PayloadLayout) checkLimits() error {
	var size uint64
	for index, partSize := range l.PartSizes {
		if size += uint64(partSize); index > 0 && partSize == 0 {
			return errors.New("a segment is empty")
		}
	}
	if size > content.MaxPayloadSize {
		return fmt.Errorf("payload size %d exceeds the limit of %d", size, content.MaxPayloadSize)
	}
	return checkCount("part", len(l.PartSizes), 1+2*ledger.MaxSegmentCount)
}
