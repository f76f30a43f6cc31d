package wire

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
)

// directMessage is a message with a codec that needs no reflection. Its encoding
// is the one that package rlp derives from the struct.
type directMessage interface {
	// estimateSize returns an upper bound of the bytes that appendFields adds.
	estimateSize() int
	appendFields(buffer []byte) []byte
	// decodeFields decodes the content of the message's list, and ignores unknown trailing fields.
	decodeFields(fields []byte) error
}

const (
	stringOffset, listOffset = 0x80, 0xc0
	// maxScalarSize bounds an encoded integer or header.
	maxScalarSize = 9
)

func encodeDirect(message directMessage, prefix []byte) []byte {
	buffer := append(make([]byte, 0, len(prefix)+maxScalarSize+message.estimateSize()), prefix...)
	return closeList(message.appendFields(buffer), len(prefix))
}

func decodeDirect(encoded []byte, message directMessage) error {
	r := fieldReader{rest: encoded}
	r.recordError(message.decodeFields(r.readList().rest))
	if r.hasMore() {
		return rlp.ErrMoreThanOneValue
	}
	return r.err
}

// closeList makes buffer[start:] the content of a list.
func closeList(buffer []byte, start int) []byte {
	var header [maxScalarSize]byte
	return slices.Insert(buffer, start, rlpcodec.AppendPrefix(header[:0], listOffset, len(buffer)-start)...)
}

func appendStrings(buffer []byte, values ...[]byte) []byte {
	for _, value := range values {
		if len(value) != 1 || value[0] >= stringOffset {
			buffer = rlpcodec.AppendPrefix(buffer, stringOffset, len(value))
		}
		buffer = append(buffer, value...)
	}
	return buffer
}

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = rlp.AppendUint64(buffer, value)
	}
	return buffer
}

// appendOptionalIntegers omits trailing zeros, as package rlp does for optional fields.
func appendOptionalIntegers(buffer []byte, values ...uint64) []byte {
	for len(values) > 0 && values[len(values)-1] == 0 {
		values = values[:len(values)-1]
	}
	return appendIntegers(buffer, values...)
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return appendIntegers(buffer, 1)
	}
	return appendIntegers(buffer, 0)
}

// fieldReader reads consecutive RLP values, and keeps the first error.
type fieldReader struct {
	rest []byte
	err  error
}

func (r *fieldReader) recordError(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *fieldReader) hasMore() bool {
	return r.err == nil && len(r.rest) > 0
}

func (r *fieldReader) readList() fieldReader {
	fields, rest, err := rlp.SplitList(r.rest)
	r.rest = rest
	r.recordError(err)
	return fieldReader{rest: fields}
}

// readString returns a subslice of the input.
func (r *fieldReader) readString() []byte {
	value, rest, err := rlp.SplitString(r.rest)
	r.rest = rest
	r.recordError(err)
	return slices.Clip(value)
}

// convertArray converts a result of readString to a hash or a key.
func (r *fieldReader) convertArray(value []byte) (array [32]byte) {
	r.copyArray(array[:], value)
	return array
}

func (r *fieldReader) copyArray(array, value []byte) {
	if len(value) != len(array) {
		r.recordError(fmt.Errorf("field has %d bytes, expected %d", len(value), len(array)))
	}
	copy(array, value)
}

// readItems reads a list, and each of its items with readItem.
func readItems[T any](r *fieldReader, readItem func(*fieldReader, *T)) []T {
	list, items := r.readList(), []T{}
	for list.hasMore() {
		items = append(items, *new(T))
		readItem(&list, &items[len(items)-1])
	}
	r.recordError(list.err)
	return items
}

func (r *fieldReader) readUint64(limit uint64) uint64 {
	value, rest, err := rlp.SplitUint64(r.rest)
	if value > limit {
		err = fmt.Errorf("integer %d exceeds the limit of %d", value, limit)
	}
	r.rest = rest
	r.recordError(err)
	return value
}

type unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

func readInteger[T unsigned](r *fieldReader, field *T) {
	*field = T(r.readUint64(uint64(^T(0))))
}

// readOptionalInteger sets field to 0 at the end of the list.
func readOptionalInteger[T unsigned](r *fieldReader, field *T) {
	if *field = 0; r.hasMore() {
		readInteger(r, field)
	}
}

// readPair reads a list that starts with two integers.
func readPair[A, B unsigned](r *fieldReader, first *A, second *B) {
	list := r.readList()
	readInteger(&list, first)
	readInteger(&list, second)
	r.recordError(list.err)
}
