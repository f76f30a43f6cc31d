package cache

import (
	"bytes"
	"hash/crc32"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

// checksumPageSize bytes of a payload share a checksum, so a read exceeds its range by one such page on average.
const checksumPageSize = 4096

// DiskSource reads the payload of one stored block.
type DiskSource struct {
	// AppendRange appends up to size bytes from offset on, which may be damaged.
	AppendRange func(output []byte, offset, size int) []byte
	// ReadWhole returns the payload, or nil. It lets the store find and remove a damaged record.
	ReadWhole func() []byte
}

// diskPayload is what an entry keeps of a payload that stays on the disk.
type diskPayload struct {
	source DiskSource
	size   int
	// checksums has the CRC-32C of each page of the payload as it verified.
	checksums []uint32
	// pieces has an element for the body, the receipts and the block.
	pieces map[content.Kind]diskPiece
}

// diskPiece is the payload of one kind: manifest, and then the bytes at [start, end) of the block's payload.
type diskPiece struct {
	manifest   []byte
	start, end int
}

// NewDiskEntry returns an entry that serves the verified block from source, and keeps under 1% of its payload in
// memory. It returns nil unless source has the same encoding.
func NewDiskEntry(verified *record.Record, source DiskSource) *Entry {
	disk := &diskPayload{source: source, size: len(verified.Payload)}
	for page := range slices.Chunk(verified.Payload, checksumPageSize) {
		disk.checksums = append(disk.checksums, crc32.Checksum(page, checksumTable))
	}
	if size := min(disk.size, checksumPageSize); !disk.checkPages(source.AppendRange(nil, 0, size), 0, size) {
		return nil
	}
	manifests, _ := verified.SplitPayload(content.KindBlock)
	manifests = bytes.Clone(manifests)
	bodyManifest, bodySegments := verified.SplitPayload(content.KindBody)
	bodyEnd := len(manifests) + len(bodySegments)
	disk.pieces = map[content.Kind]diskPiece{
		content.KindBlock:    {manifests, len(manifests), disk.size},
		content.KindBody:     {manifests[:len(bodyManifest)], len(manifests), bodyEnd},
		content.KindReceipts: {manifests[len(bodyManifest):], bodyEnd, disk.size},
	}
	entry := NewEntry(verified)
	entry.Record = &record.Record{
		Number: verified.Number, TileProof: verified.TileProof, Header: bytes.Clone(verified.Header),
	}
	entry.disk = disk
	return entry
}

func (d *diskPayload) getMemorySize() int {
	return len(d.pieces[content.KindBlock].manifest) + crc32.Size*len(d.checksums)
}

// checkPages reports whether data is the payload at [start, end), which consists of whole pages.
func (d *diskPayload) checkPages(data []byte, start, end int) bool {
	if len(data) != end-start {
		return false
	}
	index := start / checksumPageSize
	for page := range slices.Chunk(data, checksumPageSize) {
		if crc32.Checksum(page, checksumTable) != d.checksums[index] {
			return false
		}
		index++
	}
	return true
}

// appendChecked appends the block's payload at [start, end), or returns nil if the disk no longer has it.
func (d *diskPayload) appendChecked(output []byte, start, end int) []byte {
	pageStart := start - start%checksumPageSize
	pageEnd := min(d.size, (end+checksumPageSize-1)/checksumPageSize*checksumPageSize)
	length := len(output)
	output = d.source.AppendRange(output, pageStart, pageEnd-pageStart)
	pages := output[length:]
	if !d.checkPages(pages, pageStart, pageEnd) {
		// The file is damaged or gone, or the payload has moved because the record has gained its proof.
		whole := d.source.ReadWhole()
		if len(whole) != d.size || !d.checkPages(whole[pageStart:pageEnd], pageStart, pageEnd) {
			return nil
		}
		pages = whole[pageStart:pageEnd]
	}
	return append(output[:length], pages[start-pageStart:end-pageStart]...)
}

// appendRange appends the result of record.Record.GetPayloadRange, or returns nil if the disk no longer has the bytes.
func (d *diskPayload) appendRange(output []byte, kind content.Kind, start, end int) []byte {
	piece := d.pieces[kind]
	manifestSize := len(piece.manifest)
	start = max(start, 0)
	end = min(end, manifestSize+piece.end-piece.start)
	if start >= end {
		return output
	}
	output = append(output, piece.manifest[min(start, manifestSize):min(end, manifestSize)]...)
	if end <= manifestSize {
		return output
	}
	return d.appendChecked(output, piece.start+max(start-manifestSize, 0), piece.start+end-manifestSize)
}
