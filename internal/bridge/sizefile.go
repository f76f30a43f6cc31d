package bridge

import (
	"fmt"
	"path/filepath"
)

const sizeFileName = "mesh-size.json"

type sizeDocument struct {
	Version   int    `json:"version"`
	NodeCount uint32 `json:"node_count"`
}

// sizeFile stores the known size of the mesh, so that a restart does not end a partition.
type sizeFile struct {
	path      string
	nodeCount int
}

func loadSizeFile(directory string) (*sizeFile, error) {
	path := filepath.Join(directory, sizeFileName)
	var document sizeDocument
	if _, err := readDocument(path, &document, &document.Version); err != nil {
		return nil, fmt.Errorf("read %s (delete it to measure the mesh again): %w", path, err)
	}
	return &sizeFile{path, int(document.NodeCount)}, nil
}

func (f *sizeFile) saveNodeCount(nodeCount int) error {
	if nodeCount == f.nodeCount {
		return nil
	}
	if err := writeDocument(f.path, sizeDocument{documentVersion, uint32(nodeCount)}); err != nil {
		return fmt.Errorf("save the mesh size: %w", err)
	}
	f.nodeCount = nodeCount
	return nil
}
