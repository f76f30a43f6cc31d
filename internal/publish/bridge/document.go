package bridge

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"

	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
)

// documentVersion is the format version of the bridge's JSON files.
const documentVersion = 1

// checksumField has the CRC-32 of a file's other fields. Files of earlier releases lack it.
const checksumField = "crc32"

var errChecksum = errors.New("the file is corrupt")

// decodeFields returns the fields of a JSON object, with the checksumField that the others require, and its actual value.
func decodeFields(data []byte) (fields map[string]json.RawMessage, actualChecksum json.RawMessage, err error) {
	if err := json.Unmarshal(data, &fields); err != nil {
		return nil, nil, err
	}
	actualChecksum = fields[checksumField]
	delete(fields, checksumField)
	canonical, err := json.Marshal(fields) // It is compact, and has sorted keys.
	fields[checksumField] = fmt.Append(nil, crc32.ChecksumIEEE(canonical))
	return fields, actualChecksum, err
}

func verifyChecksum(data []byte) error {
	fields, actual, err := decodeFields(data)
	if expected := fields[checksumField]; err == nil && actual != nil && string(actual) != string(expected) {
		return fmt.Errorf("%w: %s is %s, expected %s", errChecksum, checksumField, actual, expected)
	}
	return err
}

// readDocument decodes the file at path, if it exists. version points to that field of document.
func readDocument(path string, document any, version *int) (exists bool, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil {
		err = json.Unmarshal(data, document)
	}
	if err == nil && *version != documentVersion {
		err = fmt.Errorf("format version is %d, expected %d", *version, documentVersion)
	}
	if err == nil {
		err = verifyChecksum(data)
	}
	return true, err
}

func writeDocument(path string, document any) error {
	data, err := json.Marshal(document)
	if err != nil {
		return err
	}
	fields, _, err := decodeFields(data)
	if err == nil {
		data, err = json.Marshal(fields)
	}
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(data, '\n'), 0o644)
}
