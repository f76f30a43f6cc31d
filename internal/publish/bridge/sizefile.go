package bridge

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/nuvola-mesh/nuvola/network"
)

const sizeFileName = "mesh-size.json"

type sizeDocument struct {
	Version   int    `json:"version"`
	NodeCount uint32 `json:"node_count"`
	// Without IsWeighted, NodeCount has every key of each address.
	IsWeighted bool `json:"is_weighted"`
	// AddressWeight and SubnetWeight are meshSize.countLimits.
	AddressWeight uint32 `json:"address_weight"`
	SubnetWeight  uint32 `json:"subnet_weight"`
	// KeyCount is meshSize.keyCount.
	KeyCount uint32 `json:"key_count"`
	// ValidTime is meshSize.validTime.
	ValidTime time.Time `json:"valid_time,omitzero"`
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
	if document.ValidTime.After(time.Now()) {
		document.ValidTime = time.Time{} // The clock was set back, so the age of the size is unknown.
	}
	return &sizeFile{path, document}, nil
}

func (f *sizeFile) getSize() meshSize {
	limits := network.SubnetLimits{PerAddress: int(f.document.AddressWeight), PerSubnet: int(f.document.SubnetWeight)}
	return meshSize{
		knownCount: int(f.document.NodeCount), countsKeys: !f.document.IsWeighted, countLimits: limits,
		keyCount: int(f.document.KeyCount), validTime: f.document.ValidTime,
	}
}

func (f *sizeFile) saveSize(size meshSize) error {
	nodeCount := max(size.knownCount, size.reportedCount)
	document := sizeDocument{
		Version: documentVersion, NodeCount: uint32(nodeCount), IsWeighted: !size.countsKeys,
		AddressWeight: uint32(size.countLimits.PerAddress), SubnetWeight: uint32(size.countLimits.PerSubnet),
		KeyCount: uint32(size.keyCount), ValidTime: size.validTime.UTC(),
	}
	if size.countsKeys || document == f.document {
		return nil
	}
	if err := writeDocument(f.path, document); err != nil {
		return fmt.Errorf("save the mesh size: %w", err)
	}
	f.document = document
	return nil
}
