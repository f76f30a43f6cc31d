package era

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

const (
	// indexFieldSize is the size of each number and offset in an index.
	indexFieldSize = 8
	// An ere index has a header and a body column, and may have receipts, total
	// difficulty and proof columns.
	minColumnCount, maxColumnCount = 2, 5
)

// era1EntryOrder is the order of one block's entries in an era1 archive.
var era1EntryOrder = []entryType{typeHeader, typeBody, typeReceipts, typeTotalDifficulty}

// columnTypes are the entries to which an index can point.
var columnTypes = []entryType{typeHeader, typeBody, typeSlimReceipts, typeTotalDifficulty, typeProof}

// index describes the last entry of an archive: a table of offsets with one row
// per block. The rows stay on disk, so opening an archive takes constant time.
type index struct {
	entries     entryReader
	format      Format
	offset      int64
	firstNumber uint64
	blockCount  uint64
	// columns holds the type of the entries that each column points to.
	columns []entryType
}

func readIndex(entries entryReader, format Format) (*index, error) {
	trailer, err := entries.readBytes(entries.size-2*indexFieldSize, 2*indexFieldSize)
	if err != nil {
		return nil, err
	}
	blockCount := binary.LittleEndian.Uint64(trailer[indexFieldSize:])
	if blockCount == 0 || blockCount > EpochSize {
		return nil, fmt.Errorf("block count is %d, expected 1 to %d", blockCount, EpochSize)
	}
	indexType, columnCount, fixedFieldCount := typeEra1Index, uint64(1), uint64(2)
	if format == FormatEre {
		indexType, columnCount, fixedFieldCount = typeEreIndex, binary.LittleEndian.Uint64(trailer), 3
		if columnCount < minColumnCount || columnCount > maxColumnCount {
			return nil, fmt.Errorf("component count is %d, expected %d to %d", columnCount, minColumnCount, maxColumnCount)
		}
	}
	length := int64(blockCount*columnCount+fixedFieldCount) * indexFieldSize
	offset := entries.size - length - entryHeaderSize
	found, err := entries.readEntry(offset)
	if err != nil {
		return nil, err
	}
	if found.entryType != indexType || found.length != length {
		return nil, fmt.Errorf("entry at offset %d is not an %s index of %d blocks", offset, format, blockCount)
	}
	table := &index{entries: entries, format: format, offset: offset, blockCount: blockCount, columns: make([]entryType, columnCount)}
	if table.firstNumber, err = table.readField(0); err != nil {
		return nil, err
	}
	if table.firstNumber > math.MaxInt64 {
		return nil, fmt.Errorf("first block number %d is out of range", table.firstNumber)
	}
	return table, table.readColumnTypes()
}

// readColumnTypes takes the column types from the first block's entries rather
// than from the profile in the file name, so renamed archives stay readable.
func (t *index) readColumnTypes() error {
	for column := range t.columns {
		offset, err := t.readOffset(t.firstNumber, column)
		if err != nil {
			return err
		}
		found, err := t.entries.readEntry(offset)
		if err != nil {
			return err
		}
		if !slices.Contains(columnTypes, found.entryType) {
			return fmt.Errorf("component %d has entries of the unexpected type %#04x", column, found.entryType)
		}
		t.columns[column] = found.entryType
	}
	return nil
}

func (t *index) readField(fieldIndex int64) (uint64, error) {
	field, err := t.entries.readBytes(t.offset+entryHeaderSize+fieldIndex*indexFieldSize, indexFieldSize)
	if err != nil {
		return 0, err
	}
	return binary.LittleEndian.Uint64(field), nil
}

func (t *index) readOffset(number uint64, column int) (int64, error) {
	relative, err := t.readField(1 + int64(number-t.firstNumber)*int64(len(t.columns)) + int64(column))
	return t.offset + int64(relative), err
}

// findEntry returns the file offset of a block's entry of the given type.
func (t *index) findEntry(number uint64, kind entryType) (int64, error) {
	if number < t.firstNumber || number-t.firstNumber >= t.blockCount {
		return 0, fmt.Errorf("the archive holds only blocks %d-%d", t.firstNumber, t.firstNumber+t.blockCount-1)
	}
	if t.format == FormatEre {
		column := slices.Index(t.columns, kind)
		if column < 0 {
			return 0, fmt.Errorf("the index has no entries of type %#04x", kind)
		}
		return t.readOffset(number, column)
	}
	offset, err := t.readOffset(number, 0)
	if err != nil {
		return 0, err
	}
	for range slices.Index(era1EntryOrder, kind) {
		skipped, err := t.entries.readEntry(offset)
		if err != nil {
			return 0, err
		}
		offset = skipped.endOffset()
	}
	return offset, nil
}

func (t *index) hasTotalDifficulty() bool {
	return t.format == FormatEra1 || slices.Contains(t.columns, typeTotalDifficulty)
}

func (t *index) checkReceiptsPresent() error {
	if t.format == FormatEre && !slices.Contains(t.columns, typeSlimReceipts) {
		return errors.New("the file has no receipts (profile noreceipts); complete blocks are required")
	}
	return nil
}

// writeIndex appends the index. columns holds file offsets by column, then by
// block.
func writeIndex(output *entryWriter, format Format, firstNumber uint64, columns [][]int64) error {
	data := binary.LittleEndian.AppendUint64(nil, firstNumber)
	for row := range columns[0] {
		for _, column := range columns {
			data = binary.LittleEndian.AppendUint64(data, uint64(column[row]-output.size))
		}
	}
	indexType := typeEra1Index
	if format == FormatEre {
		indexType = typeEreIndex
		data = binary.LittleEndian.AppendUint64(data, uint64(len(columns)))
	}
	return output.writeEntry(indexType, binary.LittleEndian.AppendUint64(data, uint64(len(columns[0]))))
}
