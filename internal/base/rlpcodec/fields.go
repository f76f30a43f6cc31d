// Package rlpcodec has what package rlp lacks: length prefixes, and the decoding of structs to
// which a later version may have appended fields.
package rlpcodec

import (
	"reflect"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"
)

// DecodeKnown is rlp.DecodeBytes, except that it ignores the items that
// follow the last known field of a struct, at any depth.
func DecodeKnown(encoded []byte, message any) error {
	// A message of this version needs no trimmed copy.
	if rlp.DecodeBytes(encoded, message) == nil {
		return nil
	}
	trimmed, rest, err := appendKnownFields(nil, encoded, reflect.TypeOf(message))
	if err != nil {
		return err
	}
	return rlp.DecodeBytes(append(trimmed, rest...), message)
}

// appendKnownFields appends the first value of encoded to buffer, without the
// fields that valueType lacks. valueType bounds the recursion depth.
func appendKnownFields(buffer, encoded []byte, valueType reflect.Type) (extended, rest []byte, err error) {
	kind, items, rest, err := rlp.Split(encoded)
	if err != nil {
		return nil, nil, err
	}
	if valueType.Kind() == reflect.Pointer {
		valueType = valueType.Elem()
	}
	start := len(buffer)
	switch {
	case kind == rlp.List && valueType.Kind() == reflect.Struct:
		for index := 0; index < valueType.NumField() && len(items) > 0 && err == nil; index++ {
			if field := valueType.Field(index); field.IsExported() && field.Tag.Get("rlp") != "-" {
				buffer, items, err = appendKnownFields(buffer, items, field.Type)
			}
		}
	case kind == rlp.List && valueType.Kind() == reflect.Slice:
		for len(items) > 0 && err == nil {
			buffer, items, err = appendKnownFields(buffer, items, valueType.Elem())
		}
	default:
		return append(buffer, encoded[:len(encoded)-len(rest)]...), rest, nil
	}
	if err != nil {
		return nil, nil, err
	}
	const listOffset = 0xc0
	return slices.Insert(buffer, start, AppendPrefix(nil, listOffset, len(buffer)-start)...), rest, nil
}
