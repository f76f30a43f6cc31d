package monitor

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"

	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// A sample can miss a small loss once repair has restored its surroundings, so findings outlive the process.

// storedFinding is one element of the file's JSON array.
type storedFinding struct {
	IsTile     bool         `json:"is_tile,omitzero"`
	Number     uint64       `json:"number"`
	Hash       ledger.Hash  `json:"hash,omitzero"`
	CopyCount  int          `json:"copy_count,omitzero"`
	ClaimCount int          `json:"claim_count,omitzero"`
	Holders    []netip.Addr `json:"holders,omitempty"`
	Proof      proof        `json:"proof,omitzero"`
}

// saveFile does nothing if path is empty.
func (f findings) saveFile(path string) error {
	if path == "" {
		return nil
	}
	stored := make([]storedFinding, 0, len(f))
	for _, found := range f {
		stored = append(stored, storedFinding{
			found.IsTile, found.Number, found.Hash, found.CopyCount, found.claimCount, found.Holders, found.proof,
		})
	}
	data, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, data, 0o644)
}

// loadFile does nothing if path is empty, or names no file.
func (f findings) loadFile(path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var stored []storedFinding
	if err := json.Unmarshal(data, &stored); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	for _, found := range stored {
		loaded := audit.Record{IsTile: found.IsTile, Number: found.Number, Hash: found.Hash}
		f.applyObservation(&observation{
			Record:   loaded,
			Count:    audit.Count{CopyCount: found.CopyCount, Holders: found.Holders},
			position: loaded.GetID().Position(), proof: found.Proof, claimCount: found.ClaimCount,
		})
	}
	return nil
}
