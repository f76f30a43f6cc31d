// Package datadir gives one process exclusive use of a data directory and binds
// the directory to a format version, a role and a network.
//
// It owns two files: "lock", which the operating system releases when the
// process ends, and "directory.json":
//
//	{"version": 1, "role": "node", "network_id": "0x..."}
package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gofrs/flock"

	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
)

const firstVersion = 1

// latestVersions has the roles whose format has changed. Version 2 of a node's
// directory may contain packs and segmented records.
var latestVersions = map[string]int{"node": 2}

// The files of this package in a data directory.
const (
	LockFileName     = "lock"
	MetadataFileName = "directory.json"
)

// ErrLocked reports that the directory is already open.
var ErrLocked = errors.New("locked by another process")

// Directory is a locked data directory. Keep it reachable until Close: garbage
// collection would release the lock.
type Directory struct {
	path     string
	lock     *flock.Flock
	metadata metadata
}

type metadata struct {
	Version   int         `json:"version"`
	Role      string      `json:"role"`
	NetworkID common.Hash `json:"network_id"`
}

// Open creates directory if necessary, locks it, checks that it belongs to role
// and networkID, and deletes the temporary files of interrupted atomic writes.
func Open(directory, role string, networkID common.Hash) (*Directory, error) {
	if directory == "" {
		return nil, errors.New("data directory path is empty")
	}
	d := &Directory{path: directory, lock: flock.New(filepath.Join(directory, LockFileName))}
	if err := d.acquireLock(metadata{Version: firstVersion, Role: role, NetworkID: networkID}); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", directory, errors.Join(err, d.lock.Close()))
	}
	return d, nil
}

func (d *Directory) acquireLock(expected metadata) error {
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	locked, err := d.lock.TryLock()
	if err != nil {
		return err
	}
	if !locked {
		return ErrLocked
	}
	if err := d.checkMetadata(expected); err != nil {
		return err
	}
	_ = atomicfile.RemoveTemporaryFiles(d.path) // A read-only directory must still open. The next Open retries.
	return nil
}

// CheckLock returns an error unless the path of the lock file still names the file that Open has locked.
func (d *Directory) CheckLock() error {
	locked, lockedError := d.lock.Stat()
	current, currentError := os.Stat(d.lock.Path())
	if err := errors.Join(lockedError, currentError); err != nil || os.SameFile(locked, current) {
		return err
	}
	return fmt.Errorf("data directory %s was replaced after it was locked", d.path)
}

func (d *Directory) checkMetadata(expected metadata) error {
	data, err := os.ReadFile(d.JoinPath(MetadataFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return d.writeMetadata(expected)
	}
	if err != nil {
		return err
	}
	var actual metadata
	if err := json.Unmarshal(data, &actual); err != nil {
		// Rewriting it unasked could bind the data to another role or network.
		expected.Version = expected.getLatestVersion()
		content, _ := json.Marshal(expected) // Every field can be encoded.
		return fmt.Errorf("%s is corrupt: %w; if the directory belongs to this role and network, replace the file's content with %s", MetadataFileName, err, content)
	}
	switch {
	case actual.Version < firstVersion || actual.Version > actual.getLatestVersion():
		return fmt.Errorf("has format version %d, this program supports version %d", actual.Version, actual.getLatestVersion())
	case actual.Role != expected.Role:
		return fmt.Errorf("belongs to role %q, expected %q", actual.Role, expected.Role)
	case actual.NetworkID != expected.NetworkID:
		return fmt.Errorf("belongs to network %s, but the network file is for %s", actual.NetworkID, expected.NetworkID)
	}
	d.metadata = actual
	return nil
}

func (d *Directory) writeMetadata(content metadata) error {
	data, err := json.Marshal(content)
	if err != nil {
		return err
	}
	if err := atomicfile.Write(d.JoinPath(MetadataFileName), append(data, '\n'), 0o644); err != nil {
		return err
	}
	d.metadata = content
	return nil
}

func (m metadata) getLatestVersion() int { return max(firstVersion, latestVersions[m.Role]) }

// RaiseVersion makes programs that do not know the role's latest format refuse the directory.
func (d *Directory) RaiseVersion() error {
	raised := d.metadata
	if raised.Version = raised.getLatestVersion(); raised == d.metadata {
		return nil
	}
	return d.writeMetadata(raised)
}

// JoinPath returns the path of name inside the directory.
func (d *Directory) JoinPath(name string) string { return filepath.Join(d.path, name) }

// Close releases the lock. If root has used another user's directory, that user gets the new files.
func (d *Directory) Close() error { return errors.Join(d.restoreOwner(), d.lock.Close()) }
