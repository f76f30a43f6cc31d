package rlpcodec

import "math/bits"

// AppendPrefix appends the prefix of a value with size bytes of content. tag is 0x80
// for a string and 0xc0 for a list.
func AppendPrefix(output []byte, tag byte, size int) []byte {
	const maxShortSize = 55
	if size <= maxShortSize {
		return append(output, tag+byte(size))
	}
	byteCount := (bits.Len(uint(size)) + 7) / 8
	output = append(output, tag+maxShortSize+byte(byteCount))
	for index := byteCount - 1; index >= 0; index-- {
		output = append(output, byte(size>>(8*index)))
	}
	return output
}
