package bridge

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/nuvola-mesh/nuvola/internal/atomicfile"
)

// documentVersion is the format version of the bridge's JSON files.
const documentVersion = 1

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
	return true, err
}

func writeDocument(path string, document any) error {
	data, err := json.Marshal(document)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(data, '\n'), 0o644)
}
