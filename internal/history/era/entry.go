package era

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/snappy"
)

// entryType is the first field of an entry.
type entryType uint16

const (
	typeHeader          entryType = 0x03
	typeBody            entryType = 0x04
	typeReceipts        entryType = 0x05
	typeTotalDifficulty entryType = 0x06
	typeAccumulator     entryType = 0x07
	typeSlimReceipts    entryType = 0x0a
	typeProof           entryType = 0x0b
	typeVersion         entryType = 0x3265
	typeEra1Index       entryType = 0x3266
	typeEreIndex        entryType = 0x3267
)

const (
	// entryHeaderSize covers the type, length and reserved fields.
	entryHeaderSize = 8
	// wordSize is the size of a total difficulty and of an accumulator root.
	wordSize = 32
)

// entry locates the data of one entry in a file.
type entry struct {
	entryType  entryType
	dataOffset int64
	length     int64
}

func (e entry) endOffset() int64 { return e.dataOffset + e.length }

// entryReader reads entries with bounds checks.
type entryReader struct {
	input io.ReaderAt
	size  int64
}

func (r entryReader) readBytes(offset, length int64) ([]byte, error) {
	if offset < 0 || length > r.size-offset {
		return nil, fmt.Errorf("%d bytes at offset %d are outside the file of %d bytes", length, offset, r.size)
	}
	data := make([]byte, length)
	if count, err := r.input.ReadAt(data, offset); count < len(data) {
		return nil, fmt.Errorf("read %d bytes at offset %d: %w", length, offset, err)
	}
	return data, nil
}

func (r entryReader) readEntry(offset int64) (entry, error) {
	header, err := r.readBytes(offset, entryHeaderSize)
	if err != nil {
		return entry{}, err
	}
	if reserved := binary.LittleEndian.Uint16(header[6:]); reserved != 0 {
		return entry{}, fmt.Errorf("entry at offset %d has reserved field %#x, expected 0", offset, reserved)
	}
	return entry{
		entryType:  entryType(binary.LittleEndian.Uint16(header)),
		dataOffset: offset + entryHeaderSize,
		length:     int64(binary.LittleEndian.Uint32(header[2:])),
	}, nil
}

// readData returns the data of the entry at offset.
func (r entryReader) readData(offset int64, expectedType entryType, maxLength int64) ([]byte, error) {
	found, err := r.readEntry(offset)
	if err != nil {
		return nil, err
	}
	if found.entryType != expectedType {
		return nil, fmt.Errorf("entry at offset %d has type %#04x, expected %#04x", offset, found.entryType, expectedType)
	}
	if found.length > maxLength {
		return nil, fmt.Errorf("entry at offset %d has %d bytes, above the limit of %d", offset, found.length, maxLength)
	}
	return r.readBytes(found.dataOffset, found.length)
}

func (r entryReader) readWord(offset int64, expectedType entryType) ([wordSize]byte, error) {
	data, err := r.readData(offset, expectedType, wordSize)
	if err != nil {
		return [wordSize]byte{}, err
	}
	if len(data) != wordSize {
		return [wordSize]byte{}, fmt.Errorf("entry at offset %d has %d bytes, expected %d", offset, len(data), wordSize)
	}
	return [wordSize]byte(data), nil
}

// decompressors reuses Snappy readers, each of which owns over 64 kB of buffers.
var decompressors = sync.Pool{New: func() any { return snappy.NewReader(nil) }}

// readCompressed returns the decompressed data of the entry at offset.
func (r entryReader) readCompressed(offset int64, expectedType entryType, maxSize int64) ([]byte, error) {
	// Snappy expands incompressible data by a sixth at most.
	compressed, err := r.readData(offset, expectedType, 2*maxSize)
	if err != nil {
		return nil, err
	}
	decompressor := decompressors.Get().(*snappy.Reader)
	defer decompressors.Put(decompressor)
	decompressor.Reset(bytes.NewReader(compressed))
	data, err := io.ReadAll(io.LimitReader(decompressor, maxSize+1))
	if err != nil {
		return nil, fmt.Errorf("decompress entry at offset %d: %w", offset, err)
	}
	if int64(len(data)) > maxSize {
		return nil, fmt.Errorf("entry at offset %d decompresses to more than the limit of %d bytes", offset, maxSize)
	}
	return data, nil
}

// entryWriter appends entries to a stream and counts its bytes.
type entryWriter struct {
	output io.Writer
	size   int64
}

func (w *entryWriter) writeEntry(kind entryType, data []byte) error {
	encoded := make([]byte, entryHeaderSize, entryHeaderSize+len(data))
	binary.LittleEndian.PutUint16(encoded, uint16(kind))
	binary.LittleEndian.PutUint32(encoded[2:], uint32(len(data)))
	count, err := w.output.Write(append(encoded, data...))
	w.size += int64(count)
	return err
}
