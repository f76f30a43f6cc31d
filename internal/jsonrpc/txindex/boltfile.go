package txindex

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"
	"io"
)

// This file reads bbolt's format 2 with 4,096-byte pages, on a little-endian machine. The
// library cannot be used, because a damaged file makes it panic, fault or recurse without end.
//
//	page:           ID (8) | flags (2) | element count (2) | overflow page count (4) | elements | keys and values
//	branch element: offset of the key (4) | key size (4) | ID of the child (8)
//	leaf element:   flags (4) | offset of the key (4) | key size (4) | value size (4)
//	bucket value:   ID of the root, or 0 (8) | sequence (8) | the root page, if the ID is 0
const (
	// boltHeaderSize is the size of a page header, of an element and of a bucket header.
	boltHeaderSize = 16
	boltBranchFlag = 1
	boltLeafFlag   = 2
	// These exceed what the largest index has.
	maxBoltOverflowCount = 4
	maxBoltDepth         = 16
)

type boltPageHeader struct {
	ID                  uint64
	Flags, ElementCount uint16
	OverflowCount       uint32
}

// boltMeta follows the header in pages 0 and 1.
type boltMeta struct {
	_                       [16]byte
	RootBucket              [boltHeaderSize]byte
	_                       [16]byte
	TransactionID, Checksum uint64
}

// boltVisitor receives a bucket's pairs in order, and a nil key for each unreadable part.
type boltVisitor func(key, value []byte)

type boltFile struct{ io.ReaderAt }

// readRootBucket returns the root of the newest valid meta page, or nil.
func (f boltFile) readRootBucket() (bucket []byte) {
	var newestID uint64
	for pageID := range int64(2) {
		var meta boltMeta
		data := make([]byte, binary.Size(meta))
		_, _ = f.ReadAt(data, pageID*pageSize+boltHeaderSize) // The checksum detects a failed read.
		_, _ = binary.Decode(data, binary.LittleEndian, &meta)
		checksum := fnv.New64a()
		checksum.Write(data[:len(data)-checksum.Size()])
		if checksum.Sum64() == meta.Checksum && meta.TransactionID >= newestID {
			bucket, newestID = meta.RootBucket[:], meta.TransactionID
		}
	}
	return bucket
}

// readPage returns nil if the page is unreadable or has another ID.
func (f boltFile) readPage(id uint64) []byte {
	var header boltPageHeader
	offset := int64(id * pageSize)
	if offset < 0 || binary.Read(io.NewSectionReader(f, offset, boltHeaderSize), binary.LittleEndian, &header) != nil || header.ID != id || header.OverflowCount > maxBoltOverflowCount {
		return nil
	}
	page := make([]byte, (1+header.OverflowCount)*pageSize)
	size, _ := f.ReadAt(page, offset) // visitPage detects missing bytes.
	return page[:size]
}

func (f boltFile) visitBucket(bucket []byte, visit boltVisitor) {
	if len(bucket) < boltHeaderSize {
		visit(nil, nil)
	} else if rootID := binary.LittleEndian.Uint64(bucket); rootID != 0 {
		f.visitPage(f.readPage(rootID), nil, nil, 0, visit)
	} else {
		f.visitPage(bucket[boltHeaderSize:], nil, nil, 0, visit)
	}
}

type boltElement struct {
	key, value []byte
	childID    uint64
}

// parsePage returns no elements if the page is invalid or its keys do not increase.
func parsePage(page []byte) (elements []boltElement, isLeaf bool) {
	var header boltPageHeader
	if _, err := binary.Decode(page, binary.LittleEndian, &header); err != nil || header.Flags != boltBranchFlag && header.Flags != boltLeafFlag {
		return nil, false
	}
	isLeaf = header.Flags == boltLeafFlag
	// Keys and values follow the elements without gaps, which also confirms the element count.
	keyStart, previousKey := boltHeaderSize*(1+uint64(header.ElementCount)), []byte{}
	for index := range uint64(header.ElementCount) {
		var fields [4]uint32
		offset := boltHeaderSize * (1 + index)
		_, _ = binary.Decode(page[offset:], binary.LittleEndian, &fields) // A truncated element fails the checks below.
		keyOffset, keySize, valueSize := fields[0], fields[1], uint32(0)
		if isLeaf {
			keyOffset, keySize, valueSize = fields[1], fields[2], fields[3]
		}
		keyEnd := keyStart + uint64(keySize)
		valueEnd := keyEnd + uint64(valueSize)
		if offset+uint64(keyOffset) != keyStart || valueEnd > uint64(len(page)) || bytes.Compare(previousKey, page[keyStart:keyEnd]) >= 0 {
			return nil, false
		}
		previousKey, keyStart = page[keyStart:keyEnd], valueEnd
		elements = append(elements, boltElement{previousKey, page[keyEnd:valueEnd], uint64(fields[2]) | uint64(fields[3])<<32})
	}
	return elements, isLeaf
}

// visitPage requires keys that start with firstKey and stay below endKey, unless these
// are nil. That rejects a pointer to another part of the tree, and bounds the traversal.
func (f boltFile) visitPage(page, firstKey, endKey []byte, depth int, visit boltVisitor) {
	elements, isLeaf := parsePage(page)
	if len(elements) == 0 || depth > maxBoltDepth || firstKey != nil && !bytes.Equal(elements[0].key, firstKey) ||
		endKey != nil && bytes.Compare(elements[len(elements)-1].key, endKey) >= 0 {
		visit(nil, nil)
		return
	}
	elements = append(elements, boltElement{key: endKey})
	for index, element := range elements[:len(elements)-1] {
		if isLeaf {
			visit(element.key, element.value)
		} else {
			f.visitPage(f.readPage(element.childID), element.key, elements[index+1].key, depth+1, visit)
		}
	}
}
