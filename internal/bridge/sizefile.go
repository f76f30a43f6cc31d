package bridge

import (
	"fmt"
	"path/filepath"
)

const sizeFileName = "mesh-size.json"

type sizeDocument struct {
	Version   int    `json:"version"`
	NodeCount uint32 `json:"node_count"`
	// Without IsWeighted, NodeCount has every key of each address.
	IsWeighted bool `json:"is_weighted"`
}

// sizeFile stores the known size of the mesh, so that a restart does not end a partition.
type sizeFile struct {
	path     string
	document sizeDocument
}

func loadSizeFile(directory string) (*sizeFile, error) {
	path := filepath.Join(directory, sizeFileName)
	var document sizeDocument
	if _, err := readDocument(path, &document, &document.Version); err != nil {
		return nil, fmt.Errorf("read %s (delete it to measure the mesh again): %w", path, err)
	}
	return &sizeFile{path, document}, nil
}

func (f *sizeFile) getSize() meshSize {
	return meshSize{knownCount: int(f.document.NodeCount), countsKeys: !f.document.IsWeighted}
}

func (f *sizeFile) saveSize(size meshSize) error {
	document := sizeDocument{documentVersion, uint32(size.knownCount), !size.countsKeys}
	if size.countsKeys || document == f.document {
		return nil
	}
	if err := writeDocument(f.path, document); err != nil {
		return fmt.Errorf("save the mesh size: %w", err)
	}
	f.document = document
	return nil
}
