package main

import (
	"encoding/binary"
	"encoding/hex"
	"path/filepath"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
)

// The layout of a stored record, from docs/storage.md and docs/protocol.md.
const (
	fileHeaderSize   = 56
	recordPrefixSize = 14
	tileFormat       = 2
)

// writeCensus writes the decompressed digests of each record of stopped nodes. A truncated record panics.
func writeCensus(dataDirectories []string) error {
	for _, dataDirectory := range dataDirectories {
		paths, err := filepath.Glob(filepath.Join(dataDirectory, "records", "*"))
		for index := 0; index < len(paths) && err == nil; index++ {
			err = disks.ReadRecords(paths[index], func(record disks.Record, data []byte) {
				line := describeRecord(data[fileHeaderSize:])
				line["node"], line["id"] = filepath.Base(dataDirectory), hex.EncodeToString(record.ID[:])
				writeObject(line)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func describeRecord(record []byte) object {
	if record[0] == tileFormat {
		return object{"tile_index": binary.BigEndian.Uint64(record[1:]), "tile": computeDigest(record[recordPrefixSize:])}
	}
	headerStart := recordPrefixSize + 32*int(record[9])
	headerEnd := headerStart + int(binary.BigEndian.Uint32(record[10:]))
	block, err := content.DecodePayload(content.KindBlock, record[headerEnd:])
	if err != nil {
		return object{"error": err.Error()}
	}
	block.Header = record[headerStart:headerEnd]
	return describeBlock(block)
}
