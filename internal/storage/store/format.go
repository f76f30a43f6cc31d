package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

const (
	// MaxDataSize limits a record or metadata blob. It exceeds the largest block:
	// a body and receipts of 32 MiB each, with a header and a proof.
	MaxDataSize = 128 << 20

	fileMagic = "NVS\x01"

	// Field offsets of the file header; see the package comment.
	idOffset              = 4
	tagOffset             = 36
	lengthOffset          = 44
	payloadChecksumOffset = 48
	headerChecksumOffset  = 52
	headerSize            = 56
)

// header is a decoded file header.
type header struct {
	id              content.ID
	tag             uint64
	payloadLength   uint32
	payloadChecksum uint32
}

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

func checkDataSize(data []byte) error {
	if len(data) > MaxDataSize {
		return fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrTooLarge, len(data), MaxDataSize)
	}
	return nil
}

// getLength returns the length of the record with its header.
func (r Record) getLength() int64 { return int64(headerSize + len(r.Data)) }

func sumLengths(records []Record) (total int64) {
	for _, record := range records {
		total += record.getLength()
	}
	return total
}

func encodeHeader(record Record) []byte {
	encoded := append(make([]byte, 0, headerSize), fileMagic...)
	encoded = append(encoded, record.ID[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, record.Tag)
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(record.Data)))
	encoded = binary.BigEndian.AppendUint32(encoded, computeChecksum(record.Data))
	return binary.BigEndian.AppendUint32(encoded, computeChecksum(encoded))
}

// writeFile sets the final length of a new file before write fills it. XFS allocates beyond
// the end of a file for each write that extends it, and that space would exceed the file's charge.
func writeFile(file vfs.File, length int64, write func(io.Writer) error) error {
	if err := file.Truncate(length); err != nil {
		return err
	}
	return write(file)
}

func writeRecord(writer io.Writer, record Record) error {
	if _, err := writer.Write(encodeHeader(record)); err != nil {
		return err
	}
	_, err := writer.Write(record.Data)
	return err
}

// fillBuffer reports an early end of file as ErrCorrupt and other errors unchanged.
func fillBuffer(reader io.Reader, buffer []byte) error {
	length, err := io.ReadFull(reader, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: read %d bytes, expected %d", ErrCorrupt, length, len(buffer))
	}
	return err
}

// readHeader reads a header and verifies that it belongs to id.
func readHeader(reader io.Reader, id content.ID) (header, error) {
	decoded, err := readAnyHeader(reader)
	if err == nil && decoded.id != id {
		return header{}, fmt.Errorf("%w: header has ID %v, expected %v", ErrCorrupt, decoded.id, id)
	}
	return decoded, err
}

func readAnyHeader(reader io.Reader) (header, error) {
	encoded := make([]byte, headerSize)
	if err := fillBuffer(reader, encoded); err != nil {
		return header{}, err
	}
	decoded := header{
		id:              content.ID(encoded[idOffset:tagOffset]),
		tag:             binary.BigEndian.Uint64(encoded[tagOffset:]),
		payloadLength:   binary.BigEndian.Uint32(encoded[lengthOffset:]),
		payloadChecksum: binary.BigEndian.Uint32(encoded[payloadChecksumOffset:]),
	}
	switch {
	case binary.BigEndian.Uint32(encoded[headerChecksumOffset:]) != computeChecksum(encoded[:headerChecksumOffset]):
		return header{}, fmt.Errorf("%w: header checksum mismatch", ErrCorrupt)
	case string(encoded[:idOffset]) != fileMagic:
		return header{}, fmt.Errorf("%w: magic is %q, expected %q", ErrCorrupt, encoded[:idOffset], fileMagic)
	case decoded.payloadLength > MaxDataSize:
		return header{}, fmt.Errorf("%w: payload length %d exceeds %d", ErrCorrupt, decoded.payloadLength, MaxDataSize)
	}
	return decoded, nil
}

// readCheckedPayload reads and verifies the payload that follows the header decoded.
func readCheckedPayload(reader io.Reader, decoded header) ([]byte, error) {
	payload := make([]byte, decoded.payloadLength)
	if err := fillBuffer(reader, payload); err != nil {
		return nil, err
	}
	if computeChecksum(payload) != decoded.payloadChecksum {
		return nil, fmt.Errorf("%w: payload checksum mismatch", ErrCorrupt)
	}
	return payload, nil
}

// readPayload reads and verifies a whole file.
func readPayload(reader io.Reader, id content.ID) ([]byte, error) {
	decoded, err := readHeader(reader, id)
	if err != nil {
		return nil, err
	}
	payload, err := readCheckedPayload(reader, decoded)
	if err != nil {
		return nil, err
	}
	if length, _ := reader.Read(make([]byte, 1)); length > 0 {
		return nil, fmt.Errorf("%w: trailing data after %d payload bytes", ErrCorrupt, len(payload))
	}
	return payload, nil
}
